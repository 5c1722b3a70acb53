export { json } from "./model.ts";
export { type Json, type JsonArray, type JsonObject, type PatchOp, pointer } from "./patch.ts";
