import type { Connection, Server } from "./api.ts";
import type { Credentials } from "./credentials.ts";
import { Backoff, type Environment } from "./environment.ts";
import { Link, type LinkOwner } from "./link.ts";
import { Signal } from "./signal.ts";
import { type Answer, type Denial, isSetback, type Ok, type Request } from "./wire.ts";

/** How long a server that failed is passed over, while there is any other. */
const SHUN_MILLIS = 5_000;
const REDISCOVER_MILLIS = 60_000;
/** Beyond this many links, a hint to open another is ignored. */
const MAX_HINTED_LINKS = 16;
const FETCH_ATTEMPTS = 3;
const FETCH_TIMEOUT_MILLIS = 10_000;

export const CLOSED: Denial = {
  status: "refused",
  reason: "closed",
  message: "the client was closed",
};

export interface FleetSettings {
  readonly servers: readonly string[];
  readonly discover: boolean;
  readonly silenceMs: number;
  readonly patienceMs: number;
}

interface Known {
  server: Server;
  link?: Link;
  shunnedUntil: number;
}

/** The servers, the links to them, and which of them each board's requests go to. */
export class Fleet implements LinkOwner {
  readonly environment: Environment;
  readonly settings: FleetSettings;
  readonly connection: Signal<Connection>;
  closed = false;

  readonly #credentials: Credentials;
  readonly #byUrl = new Map<string, Known>();
  /** Where a board went when its last server let it down. */
  readonly #routes = new Map<string, Known>();
  /** Who would answer sooner. Used only once connected, since a browser may not reach it. */
  readonly #hints = new Map<string, Known>();
  /** Links that only await their last answers. Even the same URL gets a new one meanwhile. */
  readonly #leaving = new Set<Link>();
  #serverMinusLocalMillis: number | undefined;
  #discoveredAt = Number.NEGATIVE_INFINITY;

  constructor(environment: Environment, credentials: Credentials, settings: FleetSettings) {
    if (settings.servers.length === 0) throw new Error("give at least one server's URL");
    this.environment = environment;
    this.settings = settings;
    this.#credentials = credentials;
    for (const url of settings.servers) this.#add(url, url.replace(/\/+$/, ""));
    this.connection = new Signal(environment, () => ({
      servers: this.#known().flatMap((it) => (it.link?.health === "ready" ? [it.server] : [])),
      unauthorized: credentials.trouble,
    }));
    credentials.onChange = () => {
      for (const { link } of this.#known()) link?.renew(credentials.token);
      this.connection.invalidate();
    };
  }

  /** Unix milliseconds by the servers' clock, once any of them has been heard. */
  time(): number | undefined {
    const offset = this.#serverMinusLocalMillis;
    return offset === undefined ? undefined : Math.floor(this.environment.now() + offset);
  }

  /** The server with its name, which may have been learnt since the link was opened. */
  serverOf(link: Link): Server {
    return this.#byUrl.get(link.server.url)?.server ?? link.server;
  }

  linkFor(board: string): Link {
    const hinted = this.#hints.get(board)?.link;
    if (hinted?.health === "ready") return hinted;
    const route = this.#routes.get(board);
    return this.#linkTo(route && !this.#isShunned(route) ? route : this.#best(this.#known()));
  }

  /** One attempt. Its answer steers the board's next one. */
  async ask<Success extends { status: string }>(
    board: string,
    request: Request,
  ): Promise<Answer<Success>> {
    if (this.closed) return CLOSED;
    const link = this.linkFor(board);
    const answer = await link.ask<Success>(request);
    this.heed(board, link, answer);
    return answer;
  }

  /** Attempts until one has an answer worth keeping, or patience runs out. For reads only. */
  async insist<Fields>(board: string, request: Request): Promise<Answer<Ok<Fields>>> {
    const deadline = this.environment.now() + this.settings.patienceMs;
    const backoff = new Backoff(this.environment);
    for (;;) {
      const answer = await this.ask<Ok<Fields>>(board, request);
      if (!isSetback(answer) || this.closed || this.environment.now() > deadline) return answer;
      await backoff.pause(waitBefore(answer));
    }
  }

  heed(board: string, link: Link, answer: Answer<{ status: string }>): void {
    if (this.closed) return;
    if (isSetback(answer)) {
      // No hint is taken here: two servers on a minority side would name each other for ever.
      if (!isBoardsTrouble(answer)) this.moveOn(board, link);
    } else if (answer.try !== undefined) {
      const sooner = this.#known().find((it) => it.server.name === answer.try);
      if (sooner === undefined || this.#isShunned(sooner)) return;
      this.#hints.set(board, sooner);
      if (this.#known().filter((it) => it.link).length < MAX_HINTED_LINKS) this.#linkTo(sooner);
    }
  }

  /** Goes round the ring, so that every server gets its turn. */
  moveOn(board: string, from: Link): void {
    const known = this.#known();
    const next = known.findIndex((it) => it.server.url === from.server.url) + 1;
    const ring = [...known.slice(next), ...known.slice(0, next)];
    this.#hints.delete(board);
    this.#routes.set(board, ring.find((it) => !this.#isShunned(it)) ?? this.#best(ring));
  }

  async fetch(path: string, init: RequestInit = {}): Promise<Response> {
    const untried = this.#known();
    for (let attempt = 1; ; attempt++) {
      const target = this.#best(untried);
      untried.splice(untried.indexOf(target), 1);
      const isLast = attempt === FETCH_ATTEMPTS || untried.length === 0;
      const headers = new Headers(init.headers);
      headers.set("Authorization", `Bearer ${this.#credentials.token}`);
      const signal = init.signal ?? AbortSignal.timeout(FETCH_TIMEOUT_MILLIS);
      try {
        const url = target.server.url + path;
        const response = await this.environment.fetch(url, { ...init, headers, signal });
        if (isLast || response.status < 503) return response;
      } catch (error) {
        if (isLast || init.signal?.aborted) throw error;
      }
    }
  }

  close(): void {
    this.closed = true;
    this.#credentials.close();
    const links = [...this.#known().map((it) => it.link), ...this.#leaving];
    for (const link of links) link?.close(CLOSED.reason, CLOSED.message);
  }

  onHello(link: Link, token: string, answer: Answer): void {
    if (answer.status === "ok") {
      this.#credentials.onAccepted(token, this.time() ?? 0);
      void this.#discover(link);
    } else if (answer.reason === "unauthorized") {
      this.#credentials.onTurnedDown(token, answer.message);
    }
  }

  onTime(serverMillis: number): void {
    this.#serverMinusLocalMillis = serverMillis - this.environment.now();
  }

  onHealth(link: Link): void {
    if (link.health === "leaving") this.#leaving.add(link);
    if (link.health === "closed") this.#leaving.delete(link);
    const known = this.#byUrl.get(link.server.url);
    if (known?.link !== link) return;
    known.shunnedUntil = this.environment.now() + (link.health === "ready" ? 0 : SHUN_MILLIS);
    if (link.health === "closed" || link.health === "leaving") known.link = undefined;
    this.connection.invalidate();
  }

  async #discover(link: Link): Promise<void> {
    const { url, name } = this.serverOf(link);
    const isNamed = !name.includes("://");
    if (isNamed && this.environment.now() < this.#discoveredAt + REDISCOVER_MILLIS) return;
    const answer = await link.ask<Ok<{ server: string; servers: Server[] }>>({ type: "cluster" });
    if (answer.status !== "ok") return;
    this.#discoveredAt = this.environment.now();
    this.#add(answer.server, url);
    // Each client has its own order, so that a dead server's clients spread over the others.
    const { servers } = answer;
    const start = Math.floor(this.environment.random() * servers.length);
    const names = new Set(this.#known().map((it) => it.server.name));
    for (const other of [...servers.slice(start), ...servers.slice(0, start)]) {
      // What was learnt by TLS is used by TLS: a token must not be talked out into the open.
      const safeUrl = url.startsWith("https:") ? other.url.replace(/^http:/, "https:") : other.url;
      const isWanted = this.settings.discover && !names.has(other.name);
      if (isWanted || this.#byUrl.has(safeUrl)) this.#add(other.name, safeUrl);
    }
    this.connection.invalidate();
  }

  #add(name: string, url: string): void {
    const known = this.#byUrl.get(url);
    if (known === undefined) this.#byUrl.set(url, { server: { name, url }, shunnedUntil: -1 });
    else if (known.server.name !== name) known.server = { name, url };
  }

  #known(): Known[] {
    return [...this.#byUrl.values()];
  }

  #isShunned(known: Known): boolean {
    return known.link?.health === "silent" || known.shunnedUntil > this.environment.now();
  }

  /** One that is connected, or else one in good standing, or else the one that failed first. */
  #best(candidates: readonly Known[]): Known {
    const rank = ({ link, shunnedUntil }: Known) => {
      if (link?.health === "ready") return Number.NEGATIVE_INFINITY;
      return link?.health === "silent" ? Number.POSITIVE_INFINITY : shunnedUntil;
    };
    return candidates.reduce((best, it) => (rank(it) < rank(best) ? it : best));
  }

  #linkTo(known: Known): Link {
    const { token } = this.#credentials;
    known.link ??= new Link(this.environment, this, known.server, token, this.settings.silenceMs);
    return known.link;
  }
}

/** Asking around would only add to these. */
function isBoardsTrouble(setback: Denial): boolean {
  return setback.reason === "overloaded" || setback.reason === "in_doubt";
}

/** A server's `retryAfterMs` does not bind a request that goes to another. */
export function waitBefore(setback: Denial): number {
  return isBoardsTrouble(setback) ? (setback.retryAfterMs ?? 0) : 0;
}
