import type { Connection, Server } from "./api.ts";
import type { Credentials } from "./credentials.ts";
import type { Environment } from "./environment.ts";
import { Link, type LinkOwner } from "./link.ts";
import { Backoff, Retries, RetryBudget } from "./retry.ts";
import { Signal } from "./signal.ts";
import type { Home } from "./store.ts";
import {
  type Answer,
  type Cluster,
  type Denial,
  isRetryable,
  isTokenProblem,
  type Ok,
  type Request,
} from "./wire.ts";

/** How long a failed server is avoided, as long as there is an alternative. */
const AVOID_MILLIS = 5_000;
/** How long hints do not lead back to a server that a board left because it was overloaded. */
const AVOID_OVERLOADED_MILLIS = 2_000;
/** How long a server that is slow to listen is avoided. */
const SHUN_MILLIS = 10_000;
/** For how long a server that has said that it is busy is not left for being late. */
const BUSY_MILLIS = 1_000;
/** A request that fails for less than this is probably waiting for an ordinary failover. */
const REDIAL_AFTER_MILLIS = 2_000;
/** The least time between two connections to one URL, if the first one is still open. */
const REDIAL_GAP_MILLIS = 5_000;
const REDISCOVER_MILLIS = 60_000;
/** Beyond this many links, a hint to open another is ignored. */
const MAX_HINTED_LINKS = 16;
/** The slowest uplink that is allowed for has 8 kbit/s. */
export const MAX_MILLIS_PER_BYTE = 1;
/** This machine has slept, or its clock was set, if its two clocks have drifted so far apart. */
const SLEEP_MILLIS = 10_000;

export const CLOSED: Denial = {
  status: "refused",
  reason: "closed",
  message: "the client was closed",
};

export interface FleetSettings {
  readonly servers: readonly string[];
  readonly discover: boolean;
  readonly silenceMs: number | undefined;
  readonly patienceMs: number;
}

interface Known {
  server: Server;
  link?: Link;
  /** A silent link that has been replaced. It stays open, since it may only be slow. */
  former?: Link;
  avoidedUntil: number;
  busyUntil?: number;
  /** Whether the cluster gives this URL for exactly one server. Any other may be a load balancer. */
  isDirect?: boolean;
}

/** Tracks the servers and the links to them, and routes each board's requests to one of them. */
export class Fleet implements LinkOwner, Home {
  readonly environment: Environment;
  readonly settings: FleetSettings;
  readonly credentials: Credentials;
  readonly connection: Signal<Connection>;
  readonly servers: readonly string[];
  cluster: string | undefined;
  /** Whether a server has answered a request for its cluster. An earlier release tells no id. */
  hasAskedForCluster = false;
  /** What the cluster can do. It lists a feature only once all its servers have it. */
  features: readonly string[] = [];
  /** Resolves once the latest connection has told its cluster, or has failed to. */
  discovery: Promise<void> | undefined;
  onClusterKnown = () => {};
  closed = false;

  readonly #byUrl = new Map<string, Known>();
  /** For each board, the server that it failed over to. */
  readonly #routes = new Map<string, Known>();
  /**
   * For each board, a server that should answer faster. It is used only once connected, since a
   * browser may be unable to reach it.
   */
  readonly #hints = new Map<string, Known>();
  /** Links that are waiting for their last answers. New requests to the same URL get a new link. */
  readonly #leaving = new Set<Link>();
  /** The names of servers for whose sake the cluster has been listed again. */
  readonly #sought = new Set<string>();
  readonly #budget: RetryBudget;
  /** Counts the links that have closed since a server last accepted a hello. */
  #reconnects: Backoff;
  #nextDialAt = Number.NEGATIVE_INFINITY;
  #serverMinusLocalMillis: number | undefined;
  #wallMinusLocalMillis = 0;
  #discoveredAt = Number.NEGATIVE_INFINITY;
  #shunsUntil = Number.NEGATIVE_INFINITY;
  #isPresenting = false;

  constructor(environment: Environment, credentials: Credentials, settings: FleetSettings) {
    if (settings.servers.length === 0) throw new Error("give at least one server's URL");
    this.environment = environment;
    this.settings = settings;
    this.credentials = credentials;
    this.#budget = new RetryBudget(environment);
    this.#reconnects = new Backoff(environment);
    for (const url of settings.servers) this.#add(url, url.replace(/\/+$/, ""));
    this.servers = [...this.#byUrl.keys()];
    this.connection = new Signal(environment, () => ({
      servers: this.#known().flatMap((it) => (it.link?.health === "ready" ? [it.server] : [])),
      unauthorized: credentials.problem,
    }));
    credentials.onChange = () => {
      for (const { link } of this.#known()) link?.renew(credentials.token);
      this.connection.invalidate();
      void this.#presentToken();
    };
    void this.#presentToken();
  }

  /** Unix milliseconds by the servers' clock, if any server has answered since this machine slept. */
  time(): number | undefined {
    const offset = this.#serverMinusLocalMillis;
    const hasSlept = Math.abs(this.#wallOffset() - this.#wallMinusLocalMillis) > SLEEP_MILLIS;
    if (offset === undefined || hasSlept) return undefined;
    return Math.floor(this.environment.now() + offset);
  }

  #wallOffset(): number {
    const { environment } = this;
    return environment.wallMillis ? environment.wallMillis() - environment.now() : 0;
  }

  get serverCount(): number {
    return this.#byUrl.size;
  }

  awaitsToken(): boolean {
    return !this.closed && this.credentials.awaitsRenewal();
  }

  /** The server with its name, which may have been learnt since the link was opened. */
  serverOf(link: Link): Server {
    return this.#byUrl.get(link.server.url)?.server ?? link.server;
  }

  linkFor(board: string): Link {
    const hinted = this.#hints.get(board)?.link;
    if (hinted?.health === "ready") return hinted;
    const route = this.#routes.get(board);
    return this.#linkTo(route && !this.#isAvoided(route) ? route : this.#best(this.#known()));
  }

  /** Returns the retry state for one request. */
  retries(deadline?: number): Retries {
    const notBefore = () => (this.#isConnected() ? Number.NEGATIVE_INFINITY : this.#nextDialAt);
    return new Retries(this.environment, this.#budget, notBefore, deadline);
  }

  /**
   * Makes one attempt, and uses the answer to route the board's next request.
   *
   * @param bytes the size of a request that may be large, since a ping waits behind its upload
   */
  ask<Success extends { status: string }>(
    board: string,
    request: Request,
    retries: Retries,
    bytes = 0,
  ): Promise<Answer<Success>> {
    const mayBeLarge = request.type === "read" || request.type === "history";
    const maxGraceMillis = mayBeLarge ? Number.POSITIVE_INFINITY : bytes * MAX_MILLIS_PER_BYTE;
    const graceMillis = Math.min(retries.graceMillis, maxGraceMillis);
    return this.attempt(board, retries, (link) => link.ask<Success>(request, graceMillis));
  }

  /** Does the same for a request of any kind, which `send` gives to the link's server. */
  async attempt<Success extends { status: string }>(
    board: string,
    retries: Retries,
    send: (link: Link) => Promise<Answer<Success>>,
  ): Promise<Answer<Success>> {
    if (this.closed) return CLOSED;
    const link = this.linkFor(board);
    const answer = await send(link);
    if (!isRetryable(answer) || answer.reason !== "unreachable") retries.onHeard();
    else if (answer.status === "unknown") retries.onSilence();
    if (answer.status === "refused" && retries.failures > 0)
      this.#leaveIfOverloaded(board, link, answer as Denial);
    if (retries.failingMillis > REDIAL_AFTER_MILLIS && isRetryable(answer))
      this.#redialIfBalanced(link, answer);
    this.heed(board, link, answer);
    retries.onAnswer(!isRetryable(answer));
    return isRetryable(answer) ? this.finalIfUnauthorized(link, answer) : answer;
  }

  /** A token that is turned down causes a refusal while another may come, and no longer. */
  finalIfUnauthorized(link: Link, why: Denial): Denial {
    const isTurnedDown = why.status === "refused" && isTokenProblem(why);
    if (!isTurnedDown || !this.credentials.isFixed()) return why;
    // The next connection's hello tells whether the token is still of use.
    link.close();
    return this.credentials.isSpent() && !this.#isConnected() ? { ...why, status: "invalid" } : why;
  }

  /** Retries until an answer is final or `patienceMs` has passed. Use it for reads only. */
  askWithRetries<Fields>(board: string, request: Request): Promise<Answer<Ok<Fields>>> {
    return this.repeat((retries) => this.ask<Ok<Fields>>(board, request, retries));
  }

  /** Does the same for any request that is safe to repeat. */
  async repeat<Success extends { status: string }>(
    attempt: (retries: Retries) => Promise<Answer<Success>>,
  ): Promise<Answer<Success>> {
    const deadline = this.environment.now() + this.settings.patienceMs;
    const retries = this.retries(deadline);
    for (;;) {
      const answer = await attempt(retries);
      if (!isRetryable(answer) || this.closed || this.environment.now() > deadline) return answer;
      await retries.pause(answer.retryAfterMs);
    }
  }

  heed(board: string, link: Link, answer: Answer<{ status: string }>): void {
    if (this.closed) return;
    const known = this.#byUrl.get(link.server.url);
    if (known !== undefined && answer.busy) known.busyUntil = this.environment.now() + BUSY_MILLIS;
    if (answer.slow) this.#shun(link);
    if (isRetryable(answer)) {
      // Ignore hints here: two servers in a minority partition would redirect to each other
      // forever.
      if (!isBoardProblem(answer)) this.moveOn(board, link);
    } else if (answer.try !== undefined) {
      const sooner = this.#known().find((it) => it.server.name === answer.try);
      if (sooner === undefined || this.#isAvoided(sooner)) return;
      this.#hints.set(board, sooner);
      if (this.#known().filter((it) => it.link).length < MAX_HINTED_LINKS) this.#linkTo(sooner);
    }
  }

  /** Routes the board to the next server, round-robin, so that every server is tried. */
  moveOn(board: string, from: Link): void {
    const known = this.#known();
    const next = known.findIndex((it) => it.server.url === from.server.url) + 1;
    const ring = [...known.slice(next), ...known.slice(0, next)];
    this.#hints.delete(board);
    const balancer = from.health === "ready" ? undefined : this.#connectedBalancer();
    const untried = ring.find((it) => !this.#isAvoided(it));
    this.#routes.set(board, balancer ?? untried ?? this.#best(ring));
  }

  #connectedBalancer(): Known | undefined {
    return this.#known().find((it) => it.isDirect === false && it.link?.health === "ready");
  }

  /** A client behind a load balancer may reach none of the servers' own addresses. */
  #dialBalancer(): void {
    const balancers = this.#known().filter((it) => it.isDirect === false);
    if (balancers.length > 0 && !this.closed && !this.#isConnected())
      this.#linkTo(this.#best(balancers));
  }

  /** One refusal may be a burst. After a second, another server may have more room. */
  #leaveIfOverloaded(board: string, link: Link, why: Denial): void {
    const known = this.#byUrl.get(link.server.url);
    if (why.reason !== "overloaded" || known === undefined) return;
    known.avoidedUntil = Math.max(
      known.avoidedUntil,
      this.environment.now() + AVOID_OVERLOADED_MILLIS,
    );
    this.moveOn(board, link);
  }

  /**
   * A server that is cut off keeps its connections open. Behind a load balancer, only a new
   * connection can lead to another server.
   */
  #redialIfBalanced(link: Link, why: Denial): void {
    const known = this.#byUrl.get(link.server.url);
    if (known?.link !== link || known.isDirect || link.health !== "ready") return;
    if (isBoardProblem(why) || this.environment.now() - link.dialledAt < REDIAL_GAP_MILLIS) return;
    link.retire(why.reason, why.message);
  }

  close(): void {
    this.closed = true;
    this.credentials.close();
    this.#budget.close();
    const links = [...this.#known().flatMap((it) => [it.link, it.former]), ...this.#leaving];
    for (const link of links) link?.close(CLOSED.reason, CLOSED.message);
  }

  onHello(link: Link, token: string, answer: Answer): void {
    if (answer.status === "ok") {
      this.#reconnects = new Backoff(this.environment);
      this.#nextDialAt = Number.NEGATIVE_INFINITY;
      this.credentials.onAccepted(token, this.time() ?? 0);
      this.discovery = this.#discover(link);
    } else if (isTokenProblem(answer)) {
      this.credentials.onTurnedDown(token, answer.message);
    }
  }

  /** A client that only watches would otherwise know none of the servers that replace its own. */
  onMembers(names: readonly string[], link: Link): void {
    const known = new Set(this.#known().map((it) => it.server.name));
    const strangers = names.filter((name) => !known.has(name) && !this.#sought.has(name));
    if (!this.settings.discover || strangers.length === 0) return;
    for (const name of strangers) this.#sought.add(name);
    this.#discoveredAt = Number.NEGATIVE_INFINITY;
    void this.#discover(link);
  }

  onCluster(answer: Answer<Ok<Cluster>>): void {
    if (answer.status !== "ok") {
      // New edits must not wait for a directory that is down.
      this.hasAskedForCluster ||= !["unreachable", "unauthorized"].includes(answer.reason);
      return;
    }
    this.hasAskedForCluster = true;
    this.features = answer.features ?? [];
    // A restore and a recovered directory change the id's last eight digits.
    const cluster = answer.id?.slice(0, -8);
    if (!cluster || cluster === this.cluster) return;
    this.cluster = cluster;
    this.onClusterKnown();
  }

  onTime(serverMillis: number): void {
    this.#serverMinusLocalMillis = serverMillis - this.environment.now();
    this.#wallMinusLocalMillis = this.#wallOffset();
  }

  onHealth(link: Link): void {
    if (link.health === "leaving") this.#leaving.add(link);
    if (link.health === "closed") this.#leaving.delete(link);
    const known = this.#byUrl.get(link.server.url);
    if (known?.former === link) this.#onFormerHealth(known, link);
    if (known?.link !== link) return;
    known.avoidedUntil = this.environment.now() + (link.health === "ready" ? 0 : AVOID_MILLIS);
    if (link.health === "closed" || link.health === "leaving") known.link = undefined;
    if (link.health === "closed")
      this.#nextDialAt = this.environment.now() + this.#reconnects.onFailure();
    if (known.isDirect) this.#dialBalancer();
    this.connection.invalidate();
  }

  onLatePong(link: Link): void {
    const busyUntil = this.#byUrl.get(link.server.url)?.busyUntil;
    if (busyUntil === undefined || busyUntil <= this.environment.now()) this.#shun(link);
  }

  /**
   * Leaves a server that is late or says that it is slow, but only one at a time. If more are late,
   * the cause is this client's network or the fleet's load, and moving would only add work.
   */
  #shun(link: Link): void {
    const known = this.#byUrl.get(link.server.url);
    const now = this.environment.now();
    if (known?.link !== link || !known.isDirect || now < this.#shunsUntil) return;
    const others = this.#known().filter((it) => it !== known && it.isDirect);
    const well = others.filter((it) => !this.#isAvoided(it) && !it.link?.isLate());
    if (2 * well.length <= others.length) return;
    this.#shunsUntil = now + SHUN_MILLIS;
    link.close("unreachable", `${link.server.name} answers late`);
    known.avoidedUntil = this.#shunsUntil;
  }

  /**
   * A link that is heard again has learnt to wait longer, which a new one never would. It therefore
   * gets its place back, unless its successor works.
   */
  #onFormerHealth(known: Known, former: Link): void {
    const successor = known.link;
    known.former = undefined;
    if (former.health === "ready" && successor?.health !== "ready") {
      known.link = former;
      successor?.close();
      former.renew(this.credentials.token);
      void this.#discover(former);
    } else {
      former.close();
    }
  }

  /**
   * Makes sure that some server sees a new token, since its answer schedules the next renewal. A
   * client that has no board open, and only uses HTTP, would otherwise let its token expire.
   */
  async #presentToken(): Promise<void> {
    if (this.#isPresenting) return;
    this.#isPresenting = true;
    const retries = this.retries();
    while (!this.closed && this.credentials.awaitsHello()) {
      await this.ask("", { type: "ping" }, retries);
      if (this.credentials.awaitsHello()) await retries.pause();
    }
    this.#isPresenting = false;
  }

  async #discover(link: Link): Promise<void> {
    const { url } = link.server;
    // Behind a load balancer, each connection may have another server, whose name must be learnt.
    const isNamed = this.#byUrl.get(url)?.isDirect;
    if (isNamed && this.environment.now() < this.#discoveredAt + REDISCOVER_MILLIS) return;
    const answer = await link.ask<Ok<Cluster>>({ type: "cluster" });
    this.onCluster(answer);
    if (answer.status !== "ok") return this.#sought.clear();
    this.#discoveredAt = this.environment.now();
    this.#add(answer.server, url);
    // Each client shuffles the list, so that a dead server's clients spread over the others.
    const { servers } = answer;
    const start = Math.floor(this.environment.random() * servers.length);
    const names = new Set(this.#known().map((it) => it.server.name));
    // An address learned over TLS is used with TLS, so that a token is never sent in plain text.
    const safeUrlOf = (other: Server) =>
      url.startsWith("https:") ? other.url.replace(/^http:/, "https:") : other.url;
    for (const other of [...servers.slice(start), ...servers.slice(0, start)]) {
      const isWanted = this.settings.discover && !names.has(other.name);
      if (isWanted || this.#byUrl.has(safeUrlOf(other))) this.#add(other.name, safeUrlOf(other));
    }
    const uses = new Map<string, number>();
    for (const each of servers.map(safeUrlOf)) uses.set(each, (uses.get(each) ?? 0) + 1);
    for (const known of this.#known()) known.isDirect = uses.get(known.server.url) === 1;
    this.connection.invalidate();
  }

  #add(name: string, url: string): void {
    const known = this.#byUrl.get(url);
    if (known === undefined) this.#byUrl.set(url, { server: { name, url }, avoidedUntil: -1 });
    else if (known.server.name !== name) known.server = { name, url };
  }

  #known(): Known[] {
    return [...this.#byUrl.values()];
  }

  #isConnected(): boolean {
    return this.#known().some((it) => it.link?.health === "ready");
  }

  #isAvoided(known: Known): boolean {
    return known.link?.health === "silent" || known.avoidedUntil > this.environment.now();
  }

  /**
   * Prefers a connected server, then one with no recent failure, then the one that failed first.
   */
  #best(candidates: readonly Known[]): Known {
    const rank = ({ link, avoidedUntil }: Known) => {
      if (link?.health === "ready") return Number.NEGATIVE_INFINITY;
      return link?.health === "silent" ? Number.POSITIVE_INFINITY : avoidedUntil;
    };
    return candidates.reduce((best, it) => (rank(it) < rank(best) ? it : best));
  }

  /**
   * A silent link is asked for only if there is no better one. A new connection may then help: a
   * load balancer gives it to another server, and this machine may have changed its network.
   */
  #linkTo(known: Known): Link {
    const { link } = known;
    if (link?.hasFallenSilent() && this.environment.now() - link.dialledAt >= REDIAL_GAP_MILLIS) {
      if (known.former) link.close();
      else [known.former, known.link] = [link, undefined];
    }
    const { token } = this.credentials;
    known.link ??= new Link(this.environment, this, known.server, token, this.settings.silenceMs);
    return known.link;
  }
}

/** Whether the problem may be the board's own, so that other servers could only add load. */
function isBoardProblem(denial: Denial): boolean {
  return ["overloaded", "in_doubt", "out_of_order"].includes(denial.reason);
}
