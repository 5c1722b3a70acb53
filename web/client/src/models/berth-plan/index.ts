export { mergeLists } from "./merge.ts";
export { berthPlan } from "./model.ts";
export * from "./plan.ts";
