/** The fleet reports of docs/admin-api.md, and the choice of the server to ask for them. */

import { HttpError, jsonOf } from "../shell/http.ts";

export interface FleetStatus {
  readonly gatheredBy: string;
  readonly boards: number;
  readonly servers: readonly ServerStatus[];
  readonly silent: readonly string[];
  /** Servers that answered, but have lately stood still or fallen behind. An older build omits both lists. */
  readonly slow?: readonly string[];
  /** Boards that work, but wait for those servers. */
  readonly slowBoards?: readonly { board: string; servers: readonly string[] }[];
  readonly troubles: readonly Trouble[];
  readonly changes: readonly { kind: string; subject: string; replicasLeft: number }[];
  readonly repairPaused: boolean;
  readonly replacementPaused?: boolean;
  readonly absentees?: readonly string[];
  readonly reserve?: Partial<Record<"withoutServer" | "withoutZone", { keepsUp: boolean }>>;
  readonly moving: number;
  readonly keptCopies: readonly KeptCopy[];
}

/** A read-only board on one server, with edits that its original may lack. */
export interface KeptCopy {
  readonly board: string;
  readonly original: string;
  readonly server: string;
  /** Null until its server has read it through. */
  readonly seq: number | null;
}

export interface ServerStatus {
  readonly name: string;
  readonly address: string;
  readonly zone: string;
  readonly state: "active" | "draining" | "drained" | "removing" | "removed";
  readonly health: "up" | "silent" | "down";
  readonly replicas: number;
  readonly vitals: {
    tokens: number;
    editsPerSecond: number;
    p99Micros: number;
    viewChanges: number;
  } | null;
}

export interface Trouble {
  readonly board: string;
  readonly problem: "no_majority" | "in_doubt" | "short_of_memory" | "no_room" | "supplanted";
  /** Servers, or for a board in doubt, other boards. */
  readonly waitingFor: readonly string[];
  /** A majority of the board that did not answer. The board may be working there, behind a cut. */
  readonly mayWorkOn?: readonly string[];
}

export interface BoardReport {
  readonly entry: { readonly roster: readonly string[]; readonly state?: string };
  readonly view: number;
  readonly sequencer: string | null;
  readonly replicas: readonly {
    server: string;
    status: string;
    seq: number;
    hash: string | null;
  }[];
  readonly silent: readonly string[];
}

export interface SlowEdit {
  readonly time: number;
  readonly board: string;
  readonly confirmed: boolean;
  readonly micros: number;
  readonly waitedFor?: string;
  readonly stageMicros: Readonly<Record<string, number>>;
}

export interface EditTimes {
  readonly server: string;
  readonly slowest: readonly SlowEdit[];
}

/** The board that lists all the others. */
export const DIRECTORY = ".directory";

export const answering = (status: FleetStatus) => status.servers.length - status.silent.length;
export const isMinority = (status: FleetStatus) => 2 * answering(status) <= status.servers.length;

/** How long a server waits for the others, and how much longer the page waits for it. */
const SURVEY_MS = 2000;
const GRACE_MS = 1500;

/**
 * Chooses the server that the page asks for reports. From a minority partition the healthy
 * majority looks dead, so a server that reaches too few others is replaced by one that reaches
 * more, if there is one.
 */
export class ReportSource {
  readonly #urls: readonly string[];
  readonly #token: () => string;
  #url: string;

  constructor(urls: readonly string[], token: () => string) {
    this.#urls = urls;
    this.#token = token;
    this.#url = urls[0] as string;
  }

  readonly status = async (): Promise<FleetStatus> => {
    const heard: { url: string; status: FleetStatus }[] = [];
    const refusals: HttpError[] = [];
    const askFor = async (url: string) => {
      const status = await this.#get<FleetStatus>(url, "/v1/status").catch((failure) => {
        if (failure instanceof HttpError) refusals.push(failure);
        throw failure;
      });
      heard.push({ url, status });
      if (isMinority(status)) throw new Error("a minority");
    };
    const others = this.#urls.filter((url) => url !== this.#url);
    await askFor(this.#url)
      .catch(() => Promise.any(others.map(askFor)))
      .catch(() => {});
    const [best] = heard.sort((a, b) => answering(b.status) - answering(a.status));
    // A refusal of the token says more than a server that is not ready.
    const [refusal] = refusals.sort((a, b) => a.status - b.status);
    if (best === undefined) throw refusal ?? new Error("No server answers.");
    this.#url = best.url;
    return best.status;
  };

  board(id: string): Promise<BoardReport> {
    return this.#get(this.#url, `/v1/boards/${encodeURIComponent(id)}/replicas`);
  }

  /** Asks the servers that the page may reach, and through one of them the others that are named. */
  async editTimes(names: readonly string[]): Promise<EditTimes[]> {
    const path = "/v1/edit-times";
    const answers = async (asked: Promise<EditTimes>[]) =>
      (await Promise.allSettled(asked)).flatMap((it) =>
        it.status === "fulfilled" ? it.value : [],
      );
    const direct = await answers(this.#urls.map((url) => this.#get(url, path)));
    const relayed = await answers(
      names
        .filter((name) => !direct.some(({ server }) => server === name))
        .map((name) => this.#get(this.#url, `/v1/servers/${name}/relay`, `&path=${path}`)),
    );
    // Behind a balancer, several addresses may lead to one server.
    return [...new Map([...direct, ...relayed].map((it) => [it.server, it])).values()];
  }

  #get<T>(url: string, path: string, query = ""): Promise<T> {
    const headers = { authorization: `Bearer ${this.#token()}` };
    const signal = AbortSignal.timeout(SURVEY_MS + GRACE_MS);
    return jsonOf(fetch(`${url}${path}?timeoutMs=${SURVEY_MS}${query}`, { headers, signal }));
  }
}
