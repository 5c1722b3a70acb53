import type {
  BoardFilter,
  BoardPage,
  BoardSettings,
  Catalog,
  Changes,
  ChangesRequest,
  Labels,
  Matches,
  Search,
} from "./catalog-api.ts";
import type { Fleet } from "./fleet.ts";
import { demand } from "./guards.ts";
import { getWhole, json, pathOf, queryOf } from "./http.ts";
import type { Seen } from "./seen.ts";

/** A longer silence would be taken for a server's failure, so a wait is several requests. */
const MAX_WAIT_MILLIS = 2000;

/** Labels, deletion, the listing, the feed and search. */
export class CatalogRequests implements Catalog {
  readonly #fleet: Fleet;
  readonly #seen: Seen;

  constructor(fleet: Fleet, seen: Seen) {
    this.#fleet = fleet;
    this.#seen = seen;
  }

  async createBoard(board: string, settings: BoardSettings): Promise<void> {
    await this.#ask(pathOf(board, ""), json("PUT", settings));
  }

  async label(board: string, labels: Readonly<Record<string, string | null>>): Promise<Labels> {
    return (await this.#ask(pathOf(board, "/labels"), json("PATCH", labels))).labels;
  }

  async delete(board: string): Promise<void> {
    await this.#ask(pathOf(board, ""), { method: "DELETE" });
    this.#seen.onShown(board);
  }

  async undelete(board: string): Promise<void> {
    await this.#ask(pathOf(board, "/undelete"), { method: "POST" });
    this.#seen.onShown(board);
  }

  async purge(board: string): Promise<void> {
    await this.#ask(pathOf(board, "", { purge: true }), { method: "DELETE" });
    this.#seen.onShown(board);
  }

  /** It always names a glob, since an admin would otherwise be told the boards' servers. */
  boards({ labels = {}, match = "*", ...rest }: BoardFilter = {}): Promise<BoardPage> {
    const label = Object.entries(labels).map(([name, value]) => `${name}:${value}`);
    return this.#ask(`/v1/boards${queryOf({ match, label, ...rest })}`);
  }

  search<Call>(search: Search): Promise<Matches<Call>> {
    // A server that is cut off answers too, with the boards that it cannot reach as unavailable.
    return getWhole<Matches<Call>>(
      this.#fleet,
      () => this.#ask(`/v1/search${queryOf(search)}`),
      (it) => !it.settled && it.unavailable?.length > 0,
    );
  }

  async changes<Op>({ waitMs = 0, cursor, ...feed }: ChangesRequest = {}): Promise<Changes<Op>> {
    const { environment } = this.#fleet;
    const end = environment.now() + waitMs;
    for (;;) {
      const left = Math.ceil(Math.min(Math.max(0, end - environment.now()), MAX_WAIT_MILLIS));
      const page = await this.#ask("/v1/changes", json("POST", { ...feed, cursor, waitMs: left }));
      if (page.events.length > 0 || !(environment.now() < end) || this.#fleet.closed) return page;
      cursor = page.cursor;
    }
  }

  async #ask(path: string, init?: RequestInit) {
    const {
      status: _status,
      try: _try,
      ...answer
    } = await (await demand(this.#fleet, path, init)).json();
    for (const it of answer.events ?? answer.matches ?? answer.boards ?? [])
      this.#seen.onShown(it.board, it.deleted ? undefined : it.seq);
    return answer;
  }
}
