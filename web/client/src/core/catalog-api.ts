import type { Applied } from "./api.ts";

/** The requests about boards as wholes. Each rejects with a `TesseraError` if it fails. */
export interface Catalog {
  /** Makes a board, unless it exists with the same settings. */
  createBoard(board: string, settings: BoardSettings): Promise<void>;
  /** Sets these labels, removes those that are null, and gives all that the board has. */
  label(board: string, labels: Readonly<Record<string, string | null>>): Promise<Labels>;
  /** Deletes a board, so that `undelete` can bring it back until its retention has passed. */
  delete(board: string): Promise<void>;
  undelete(board: string): Promise<void>;
  /** Erases a board and its history for good. It takes an admin. */
  purge(board: string): Promise<void>;
  /** Lists one page of the boards that the user may read, as they were up to five seconds ago. */
  boards(filter?: BoardFilter): Promise<BoardPage>;
  /** Finds up to 200 calls on the boards that the user may read. */
  search<Call = unknown>(search: Search): Promise<Matches<Call>>;
  /**
   * Reads the next page of the feed. A consumer that stores its cursor in one transaction with its
   * events misses and repeats nothing, unless an event says so.
   */
  changes<Op = unknown>(request?: ChangesRequest): Promise<Changes<Op>>;
}

export type Labels = Readonly<Record<string, string>>;

export interface BoardSettings {
  readonly app: string;
  readonly init?: unknown;
  readonly replicas?: number;
  readonly affinity?: string;
  readonly retainDays?: number;
}

export interface BoardFilter {
  /** A glob of ids, in which `*` matches anything. */
  readonly match?: string;
  /** A board must have all of these. */
  readonly labels?: Labels;
  /** Includes the deleted boards. */
  readonly deleted?: boolean;
  /** The `next` of the page before. */
  readonly after?: string | undefined;
  readonly limit?: number;
}

export interface ListedBoard {
  readonly board: string;
  readonly app: string;
  readonly seq: number;
  /** The memory that one replica takes. */
  readonly bytes: number;
  readonly labels: Labels;
  readonly deleted: boolean;
}

export interface BoardPage {
  readonly boards: readonly ListedBoard[];
  readonly next?: string;
  /** The boards in this page's range whose servers did not answer. */
  readonly unavailable: readonly string[];
}

export interface Search {
  /** The first three or more characters of the name, in any case. */
  readonly vessel?: string;
  /** One of the call's own fields and its exact value, such as `IMO:9321483`. */
  readonly field?: string;
  /** A glob of boards. */
  readonly match?: string;
}

export interface Matches<Call> {
  readonly matches: readonly {
    readonly board: string;
    readonly seq: number;
    readonly call: Call;
  }[];
  /** If true, a ship that moved at most once meanwhile is shown once. */
  readonly settled: boolean;
  readonly truncated: boolean;
  readonly unavailable: readonly string[];
}

export interface ChangesRequest {
  /** A glob of ids. */
  readonly boards?: string;
  /** `[3, 16]` selects the boards whose id's hash is 3 modulo 16. */
  readonly part?: readonly [number, number];
  readonly cursor?: string | undefined;
  /** Where boards begin if there is no cursor. The default is their oldest kept state. */
  readonly start?: "oldest" | "now";
  /** How long to wait if there is nothing new. */
  readonly waitMs?: number;
}

export interface Changes<Op> {
  /** Only each board's events are ordered. */
  readonly events: readonly Change<Op>[];
  readonly cursor: string;
  /** How many edits remain. */
  readonly behind: number;
  /** The boards that did not answer, and may have news even if the page is empty. */
  readonly unavailable: readonly string[];
}

interface WholeBoard {
  readonly board: string;
  readonly app: string;
  readonly seq: number;
  readonly hash: string;
  readonly state: unknown;
}

export type Change<Op> =
  | ({ readonly type: "created" } & WholeBoard)
  /** Replaces the consumer's copy. After `gone` and `jump`, edits may be missing. */
  | ({ readonly type: "snapshot"; readonly reason: "start" | "gone" | "jump" } & WholeBoard)
  | ({ readonly type: "edit" } & Applied<Op>)
  | { readonly type: "deleted" | "undeleted" | "purged"; readonly board: string };
