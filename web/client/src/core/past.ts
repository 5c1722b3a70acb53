import type {
  Diff,
  DiffSide,
  HistoryFilter,
  HistoryPage,
  Moment,
  Outcome,
  PastState,
  Revert,
} from "./api.ts";
import type { Fleet } from "./fleet.ts";
import { demand, json, pathOf, send, UNREACHABLE } from "./http.ts";
import { ended } from "./wire.ts";

/** Every attempt at a revert would get such an answer, so none has had an effect. */
const LASTING_REASONS = ["not_possible", "too_large", "malformed", "forbidden", "no_such_route"];

/** The requests about a board's past, and those that compare states. */
export class Past {
  readonly #fleet: Fleet;

  constructor(fleet: Fleet) {
    this.#fleet = fleet;
  }

  async readAt(board: string, moment: Moment): Promise<PastState> {
    return (await demand(this.#fleet, pathOf(board, "", moment))).json();
  }

  async readCsv(board: string, moment?: Moment): Promise<string> {
    return (await demand(this.#fleet, pathOf(board, "", { ...moment, format: "csv" }))).text();
  }

  async findEdits<Op>(board: string, filter: HistoryFilter): Promise<HistoryPage<Op>> {
    const { events, next } = await (
      await demand(this.#fleet, pathOf(board, "/history", filter))
    ).json();
    return next === undefined ? { events } : { events, next };
  }

  async diff<Op>(from: DiffSide, to: DiffSide): Promise<Diff<Op>> {
    const { fromSeq, steps } = await (
      await demand(this.#fleet, "/v1/diffs", json("POST", { from, to }))
    ).json();
    return { fromSeq, steps };
  }

  /** It has a name of its own, and is resent under that for as long as the patience lasts. */
  async revert(board: string, revert: Revert): Promise<Outcome> {
    const now = await this.#fleet.askWithRetries<{ time: number }>(board, { type: "ping" });
    if (now.status !== "ok") return ended("failed", now);
    const client = Array.from({ length: 4 }, () =>
      Math.floor(this.#fleet.environment.random() * 2 ** 32).toString(36),
    ).join("");
    const body = { client, n: 1, at: now.time, ...revert };
    const { answer, isInDoubt } = await send(
      this.#fleet,
      pathOf(board, "/revert"),
      json("POST", body),
    );
    if (!("reason" in answer)) {
      const confirmed = await answer.json().catch(() => undefined);
      return confirmed
        ? { status: "confirmed", seqs: confirmed.seqs }
        : ended("unknown", UNREACHABLE);
    }
    if (answer.status === "rejected") {
      return { status: "rejected", board, reason: answer.reason, message: answer.message, hit: [] };
    }
    const mayBeApplied = isInDoubt && !LASTING_REASONS.includes(answer.reason);
    return ended(mayBeApplied ? "unknown" : "failed", answer);
  }
}
