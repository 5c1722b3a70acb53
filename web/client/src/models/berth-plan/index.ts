export { berthPlan } from "./model.ts";
export * from "./plan.ts";
