import type {
  BoardSide,
  Diff,
  DiffSide,
  HistoryFilter,
  HistoryPage,
  Moment,
  PastState,
} from "./api.ts";
import type { Fleet } from "./fleet.ts";
import { demand } from "./guards.ts";
import { json, pathOf } from "./http.ts";
import { noteEra, type Seen } from "./seen.ts";
import { TesseraError } from "./wire.ts";

/** The requests about a board's past, and those that compare states. */
export class Past {
  readonly #fleet: Fleet;
  readonly #seen: Seen;

  constructor(fleet: Fleet, seen: Seen) {
    this.#fleet = fleet;
    this.#seen = seen;
  }

  async readAt(board: string, moment: Moment): Promise<PastState> {
    const era = await this.#eraOf(board);
    const state: PastState = await (await demand(this.#fleet, pathOf(board, "", moment))).json();
    this.#seen.seeUnlessPast(board, state.seq, era);
    return state;
  }

  async readCsv(board: string, moment?: Moment): Promise<string> {
    return (await demand(this.#fleet, pathOf(board, "", { ...moment, format: "csv" }))).text();
  }

  async findEdits<Op>(board: string, filter: HistoryFilter): Promise<HistoryPage<Op>> {
    const era = this.#seen.eraOfSeq(board, filter.after ?? 0);
    const { events, next } = await (
      await demand(this.#fleet, pathOf(board, "/history", { ...filter, era }))
    ).json();
    if (next === undefined) return { events };
    this.#seen.renew(board, [next]);
    return { events, next };
  }

  async diff<Op>(from: BoardSide, to: DiffSide): Promise<Diff<Op>> {
    const era = await this.#eraOf(from.board);
    const { fromSeq, steps } = await (
      await demand(this.#fleet, "/v1/diffs", json("POST", { from, to }))
    ).json();
    this.#seen.seeUnlessPast(from.board, fromSeq, era);
    if (era === undefined) return { fromSeq, steps };
    if (from.seq === undefined) for (const op of steps.flat()) noteEra(op, era);
    return { fromSeq, steps, era };
  }

  /**
   * The era is asked before a `seq` is, so after a restore in between that counts as the former
   * era's, and matches nothing.
   */
  async #eraOf(board: string): Promise<string | undefined> {
    const request = { type: "retention", board } as const;
    const answer = await this.#fleet.askWithRetries<{ era?: string }>(board, request);
    if (answer.status !== "ok") throw new TesseraError(answer);
    return answer.era;
  }
}
