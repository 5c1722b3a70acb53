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
import { type Denial, ended, isRetryable, TesseraError, type Verdict } from "./wire.ts";

/** Every attempt at a revert would get such an answer, so none has had an effect. */
const LASTING_REASONS = ["not_possible", "too_large", "malformed", "forbidden", "no_such_route"];

type Failure = Denial | Extract<Verdict, { status: "rejected" }>;

/** The requests about a board's past, and those that compare states. */
export class Past {
  readonly #fleet: Fleet;

  constructor(fleet: Fleet) {
    this.#fleet = fleet;
  }

  async readAt(board: string, moment: Moment): Promise<PastState> {
    return (await this.#demand(pathOf(board, "", moment))).json();
  }

  async readCsv(board: string, moment?: Moment): Promise<string> {
    return (await this.#demand(pathOf(board, "", { ...moment, format: "csv" }))).text();
  }

  async findEdits<Op>(board: string, filter: HistoryFilter): Promise<HistoryPage<Op>> {
    const { events, next } = await (await this.#demand(pathOf(board, "/history", filter))).json();
    return next === undefined ? { events } : { events, next };
  }

  async diff<Op>(from: DiffSide, to: DiffSide): Promise<Diff<Op>> {
    const { fromSeq, steps } = await (await this.#demand("/v1/diffs", { from, to })).json();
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
    const { answer, isInDoubt } = await this.#send(pathOf(board, "/revert"), body);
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

  async #demand(path: string, body?: object): Promise<Response> {
    const { answer } = await this.#send(path, body);
    if ("reason" in answer) throw new TesseraError(answer);
    return answer;
  }

  async #send(path: string, body?: object) {
    const fleet = this.#fleet;
    const deadline = fleet.environment.now() + fleet.settings.patienceMs;
    const retries = fleet.retries(deadline);
    const init = body && { method: "POST", body: JSON.stringify(body) };
    let isInDoubt = false;
    const onDoubt = () => {
      isInDoubt = true;
    };
    for (;;) {
      const response = await fleet.fetch(path, init, onDoubt).catch(() => undefined);
      if (response?.ok) return { answer: response, isInDoubt };
      const answer = await failureIn(response);
      if (answer.status === "unknown") onDoubt();
      if (!isRetryable(answer) || fleet.closed || fleet.environment.now() > deadline) {
        return { answer, isInDoubt };
      }
      await retries.pause(answer.retryAfterMs);
    }
  }
}

const UNREACHABLE = {
  status: "unknown",
  reason: "unreachable",
  message: "no server answers",
} as const;

/** A proxy's error page has no reason. */
async function failureIn(response: Response | undefined): Promise<Failure> {
  const body = await response?.json().catch(() => undefined);
  return body?.reason ? body : UNREACHABLE;
}

function pathOf(board: string, rest: string, parameters: object = {}): string {
  const given = Object.entries(parameters).filter(([, value]) => value !== undefined);
  const query = given.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&");
  return `/v1/boards/${encodeURIComponent(board)}${rest}${query && `?${query}`}`;
}
