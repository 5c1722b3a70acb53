import type { Client } from "./core/api.ts";
import { type Options, Session } from "./core/session.ts";
import { environment } from "./platform/environment.ts";

export type * from "./core/api.ts";
export type * from "./core/catalog-api.ts";
export { lastEdits } from "./core/history.ts";
export type * from "./core/model.ts";
export { authorOf } from "./core/names.ts";
export type { Options } from "./core/session.ts";
export { type Home, type Store, type StoredEdit, TakenOver } from "./core/store.ts";
export { TesseraError } from "./core/wire.ts";
export { indexedDbStore } from "./platform/indexed-db.ts";

/** Resolves once it has a token and the stored edits. It does not wait for any server. */
export function connect(options: Options): Promise<Client> {
  return Session.start(environment, options);
}
