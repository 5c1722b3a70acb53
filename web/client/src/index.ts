export type * from "./core/api.ts";
export type * from "./core/model.ts";
