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
    const path = pathOf(board, "", checked(moment));
    const era = await this.#eraOf(board);
    const state: PastState = await (await demand(this.#fleet, path)).json();
    this.#seen.seeUnlessPast(board, state.seq, era);
    return state;
  }

  async readCsv(board: string, moment?: Moment): Promise<string> {
    const query = { ...(moment && checked(moment)), format: "csv" };
    const table = await demand(this.#fleet, pathOf(board, "", query));
    this.#seen.onShown(board, moment && "seq" in moment ? moment.seq : undefined);
    return table.text();
  }

  async findEdits<Op>(board: string, filter: HistoryFilter): Promise<HistoryPage<Op>> {
    const era = this.#seen.eraOfSeq(board, filter.after ?? 0);
    const { events, next } = await (
      await demand(this.#fleet, pathOf(board, "/history", { ...filter, era }))
    ).json();
    this.#seen.onShown(board, events.at(-1)?.seq ?? 0);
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

/** A parameter without a value is left out, and the server would then give the present. */
function checked(moment: Moment): Moment {
  if (Object.values(moment).some((it) => it !== undefined && it !== null)) return moment;
  throw new TesseraError({ reason: "malformed", message: "a moment needs a seq or a time" });
}
