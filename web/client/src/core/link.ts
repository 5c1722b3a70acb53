import type { Server } from "./api.ts";
import type { Environment, Socket } from "./environment.ts";
import { PongTimer } from "./pong-timer.ts";
import {
  type Answer,
  type Denial,
  type Event,
  isTokenProblem,
  type Message,
  type Request,
} from "./wire.ts";

const TICK_MILLIS = 100;
/** Idle ticks before a ping, for a link with only watches and for one with pending requests. */
const QUIET_TICKS = { watching: 10, awaitingAnswer: 2, awaitingLateAnswer: 5 };
/** How long a ping may go unanswered, unless the user has said. */
const SILENT_TICKS = { usual: 7, punctual: 2 };
/** Servers answer within 5 s. A server that does not, but still answers pings, is stuck. */
const OVERDUE_TICKS = 100;
/** How long a silent or unused link stays open. */
const LINGER_TICKS = 300;
/**
 * How long a connection may take to open. After many failures a browser delays each new one by up
 * to 5 s. A longer wait would not help, since TCP retries at ever longer intervals.
 */
const DIAL_TICKS = 100;
/** A request that has waited for this long is worth a ping, even if the server is talking. */
const LATE_CALL_TICKS = 2;
/** Requests of this size in all do not explain a late pong. */
const SMALL_UPLOAD_CHARS = 4_000;
const UNHEEDED_REF = 0;

export interface LinkOwner {
  onHello(link: Link, token: string, answer: Answer): void;
  onTime(serverMillis: number): void;
  /** Called when the link becomes silent, recovers, starts to leave, or closes. */
  onHealth(link: Link): void;
  /** The server talks, but is slow to listen. */
  onLatePong(link: Link): void;
}

/** A watch that the link's server has accepted. */
/** The last edit that a watcher has, and its era. */
export interface Position {
  readonly after: number;
  readonly era?: string | undefined;
}

export interface Watcher {
  onEvent(event: Event): void;
  onLost(why: Denial): void;
}

interface Call {
  readonly request: Request;
  readonly sinceTick: number;
  /** The time for which a large request or answer may keep the link silent. */
  readonly graceTicks: number;
  readonly settle: (answer: Answer) => void;
}

/**
 * One WebSocket connection, with its requests, its watches and a failure detector for its server.
 *
 * Silence is measured in timer ticks and not by the clock, so a tab that was itself frozen does
 * not suspect the server. A silent link fails its requests and watches but stays open. If the
 * server answers later, it was only slow, perhaps with a large snapshot, and the link's timeout is
 * doubled. A connection that is slow to open counts as silent too, and is used once it has opened.
 */
export class Link {
  readonly server: Server;
  readonly dialledAt: number;
  /** A `leaving` link takes no new requests, and closes when the pending ones are answered. */
  health: "greeting" | "ready" | "silent" | "leaving" | "closed" = "greeting";
  /** A server of an earlier release would ignore an edit's `follows`, and so break the order. */
  knowsFollows = false;

  readonly #environment: Environment;
  readonly #owner: LinkOwner;
  readonly #socket: Socket;
  readonly #calls = new Map<number, Call>();
  readonly #watchers = new Map<string, Watcher>();
  #token: string;
  #opened = false;
  #greeted = false;
  #lastRef = UNHEEDED_REF;
  readonly #hellos = new Map<number, string>();

  #cancelTick: () => void;
  #ticks = 0;
  #heardTick = 0;
  /** How long the server took for its latest answer, or is known to have taken so far. */
  #answerTicks = 0;
  /** The quickest that the server has answered, which is taken for the network's round trip. */
  #roundTripTicks = 0;
  readonly #pongTimer = new PongTimer();
  #usedTick = 0;
  /** The tick at which the unanswered ping, or the first hello, was sent. */
  #pingedTick: number | undefined = 0;
  #toleranceTicks: number;
  #mayBePunctual: boolean;

  constructor(
    environment: Environment,
    owner: LinkOwner,
    server: Server,
    token: string,
    silenceMillis: number | undefined,
  ) {
    this.#environment = environment;
    this.#owner = owner;
    this.server = server;
    this.dialledAt = environment.now();
    this.#token = token;
    this.#mayBePunctual = silenceMillis === undefined;
    this.#toleranceTicks =
      silenceMillis === undefined ? SILENT_TICKS.usual : Math.ceil(silenceMillis / TICK_MILLIS);
    this.#cancelTick = environment.after(TICK_MILLIS, this.#onTick);
    this.#socket = environment.dial(`${server.url.replace(/^http/, "ws")}/v1/ws`, {
      onOpen: () => {
        this.#opened = true;
        this.#hello();
      },
      onText: (text) => this.#onText(text),
      onClosed: () => this.close(),
    });
  }

  /** Whether it has worked, and is silent now. */
  hasFallenSilent(): boolean {
    return this.#greeted && this.health === "silent";
  }

  /** Whether the server's latest answer was late, or its next one is. */
  isLate(): boolean {
    const ticks = Math.max(this.#answerTicks, this.#oldestCallTicks());
    return ticks >= LATE_CALL_TICKS + this.#distanceTicks();
  }

  /** Never rejects: a lost connection is `unknown`, or `refused` if nothing was sent. */
  ask<Success>(request: Request, graceMillis = 0): Promise<Answer<Success>> {
    const graceTicks = Math.ceil(graceMillis / TICK_MILLIS);
    return new Promise((resolve) => this.#call(request, resolve as Call["settle"], graceTicks));
  }

  /** Starts a watch. Events are delivered from the answer on, even those in the answer's frame. */
  watch(board: string, from: Position, watcher: Watcher, onAnswer: Call["settle"]) {
    this.#call({ type: "watch", board, after: from.after, era: from.era }, (answer) => {
      if (answer.status === "ok") this.#watchers.set(board, watcher);
      onAnswer(answer);
    });
  }

  /** Ends a watch, whether or not it was accepted yet. Its watcher gets no more calls. */
  unwatch(board: string): void {
    this.#watchers.delete(board);
    for (const [ref, { request }] of this.#calls) {
      if (request.type === "watch" && request.board === board) this.#calls.delete(ref);
    }
    this.tell({ type: "unwatch", board });
  }

  /** Has a silence noticed as soon as if a request were open, for the sake of one over HTTP. */
  keepAsking(): void {
    if (this.#calls.size === 0) void this.ask({ type: "ping" });
  }

  /** Sends a request whose answer does not matter, if it can be sent now. */
  tell(request: object): void {
    if (this.#greeted) this.#send(UNHEEDED_REF, request);
  }

  renew(token: string): void {
    if (token === this.#token) return;
    this.#token = token;
    if (this.#opened) this.#hello();
  }

  /** Moves the watches elsewhere, and closes once the pending requests have their answers. */
  retire(reason: string, message: string): void {
    const watchers = [...this.#watchers.values()];
    this.#watchers.clear();
    this.health = "leaving";
    this.#owner.onHealth(this);
    for (const watcher of watchers) watcher.onLost({ status: "refused", reason, message });
    if (this.#calls.size === 0) this.close();
  }

  close(reason = "unreachable", message = `no answer from ${this.server.name}`): void {
    if (this.health === "closed") return;
    this.#cancelTick();
    this.#socket.close();
    this.#giveUp("closed", reason, message);
  }

  #hello(): void {
    this.#hellos.set(++this.#lastRef, this.#token);
    this.#send(this.#lastRef, { type: "hello", token: this.#token });
  }

  #call(request: Request, settle: Call["settle"], graceTicks = 0): void {
    if (this.health === "silent" || this.health === "closed") {
      settle({ status: "refused", reason: "unreachable", message: "no server answers" });
      return;
    }
    this.#usedTick = this.#ticks;
    this.#calls.set(++this.#lastRef, { request, sinceTick: this.#ticks, graceTicks, settle });
    if (this.#greeted) this.#send(this.#lastRef, request);
  }

  #send(ref: number, request: object): void {
    // `ref` goes first, so that a server that cannot parse the rest still knows what it answers.
    if (this.health !== "closed") this.#socket.send(JSON.stringify({ ref, ...request }));
  }

  #onText(text: string): void {
    let frame: Message | Message[];
    try {
      frame = JSON.parse(text);
    } catch {
      this.close("unreachable", `${this.server.name} sent something that is not JSON`);
      return;
    }
    this.#heardTick = this.#ticks;
    this.#pingedTick = undefined;
    for (const message of Array.isArray(frame) ? frame : [frame]) {
      if (this.health !== "closed") this.#onMessage(message);
    }
    if (this.health === "leaving" && this.#calls.size === 0) this.close();
    if (this.health === "silent" && this.#greeted) {
      this.#toleranceTicks = Math.min(2 * this.#toleranceTicks, OVERDUE_TICKS);
      this.#mayBePunctual = false;
      this.health = "ready";
      this.#owner.onHealth(this);
    }
  }

  #onMessage(message: Message): void {
    const ref = message.type === "answer" ? message.ref : undefined;
    if (ref !== UNHEEDED_REF) this.#pongTimer.onMessage(ref, this.#ticks);
    if (message.type === "leaving") {
      this.retire("leaving", `${this.server.name} is stopping`);
      return;
    }
    if (message.type !== "answer") {
      this.#watchers.get(message.board)?.onEvent(message);
      return;
    }
    if (message.time !== undefined) this.#owner.onTime(message.time);
    const token = this.#hellos.get(message.ref);
    const call = this.#calls.get(message.ref);
    this.#hellos.delete(message.ref);
    this.#calls.delete(message.ref);
    this.#answerTicks = call
      ? this.#ticks - call.sinceTick
      : Math.max(this.#answerTicks, this.#oldestCallTicks());
    if (call) this.#roundTripTicks = Math.min(this.#roundTripTicks, this.#answerTicks);
    if (token !== undefined) {
      this.#onHello(token, message);
    } else if (message.status === "invalid" && isTokenProblem(message)) {
      // The token has only just expired, and a new one is on its way.
      call?.settle({ ...message, status: "refused", reason: "unauthorized" });
    } else {
      call?.settle(message);
    }
  }

  #onHello(token: string, answer: Answer): void {
    if (answer.status !== "ok") {
      this.close(isTokenProblem(answer) ? "unauthorized" : answer.reason, answer.message);
    } else if (!this.#greeted) {
      this.#greeted = true;
      // Connecting, upgrading and the hello take a round trip each.
      this.#roundTripTicks = Math.ceil(this.#ticks / 3);
      this.knowsFollows = "follows" in answer && answer.follows === true;
      this.health = "ready";
      for (const [ref, call] of this.#calls) this.#send(ref, call.request);
      this.#owner.onHealth(this);
    }
    this.#owner.onHello(this, token, answer);
  }

  readonly #onTick = (): void => {
    this.#cancelTick = this.#environment.after(TICK_MILLIS, this.#onTick);
    const now = ++this.#ticks;
    if (this.#watchers.size > 0 || this.#calls.size > 0) this.#usedTick = now;
    const isUnused = now - this.#usedTick > LINGER_TICKS;
    const isOverdue = this.#oldestCallTicks() > OVERDUE_TICKS && !this.#carriesLargeMessage();

    if (isUnused || isOverdue || (!this.#opened && now > DIAL_TICKS)) {
      this.close();
    } else if (this.#pongTimer.isLate(now, this.#distanceTicks())) {
      this.#pongTimer.stop();
      if (this.health === "ready") this.#owner.onLatePong(this);
    } else if (this.#pingedTick === undefined) {
      if (now - this.#heardTick >= this.#ticksBeforePing()) {
        this.#pingedTick = now;
        this.tell({ type: "ping" });
      } else if (this.#isWorthAProbe()) {
        this.#pongTimer.start(++this.#lastRef, now);
        this.#send(this.#lastRef, { type: "ping" });
      }
    } else if (now - this.#pingedTick >= this.#ticksForPong() && this.health !== "silent") {
      if (this.#carriesLargeMessage()) return;
      this.#giveUp("silent", "unreachable", `${this.server.name} is silent`);
    }
  };

  /** A server behind a narrow or lossy link is never silent. */
  #isWorthAProbe(): boolean {
    const isLate = this.#oldestCallTicks() >= LATE_CALL_TICKS + this.#distanceTicks();
    if (!isLate || !this.#greeted || !this.#pongTimer.mayStart(this.#ticks)) return false;
    // A ping behind a large upload would say more about this client's own link.
    let chars = 0;
    return [...this.#calls.values()].every(({ request }) => {
      chars += JSON.stringify(request).length;
      return chars <= SMALL_UPLOAD_CHARS;
    });
  }

  #distanceTicks(): number {
    // The quickest answer may span one tick, so that tick does not count.
    return 2 * Math.max(0, this.#roundTripTicks - 1);
  }

  /** A server that answers within a tick, and owes only small answers, is given up sooner. */
  #ticksForPong(): number {
    const calls = [...this.#calls.values()];
    const owesOnlyEdits = calls.length > 0 && calls.every(({ request }) => request.type === "edit");
    const isPunctual = this.#mayBePunctual && this.#greeted && this.#answerTicks <= 1;
    return isPunctual && owesOnlyEdits ? SILENT_TICKS.punctual : this.#toleranceTicks;
  }

  /** A WebSocket shows only whole messages, so a large one on its way looks like silence. */
  #carriesLargeMessage(): boolean {
    const isInGrace = (call: Call) => this.#ticks - call.sinceTick < call.graceTicks;
    return this.#greeted && [...this.#calls.values()].some(isInGrace);
  }

  #oldestCallTicks(): number {
    const [oldest] = this.#calls.values();
    return oldest ? this.#ticks - oldest.sinceTick : 0;
  }

  /**
   * A silence is worth a ping once it is twice as long as the server's answers take. With a fixed
   * delay, a late server would get more pings than requests.
   */
  #ticksBeforePing(): number {
    const { watching, awaitingAnswer, awaitingLateAnswer } = QUIET_TICKS;
    if (this.#calls.size === 0) return watching;
    // The quickest answer may span one tick, so that tick does not count.
    return Math.max(awaitingAnswer, Math.min(awaitingLateAnswer, 2 * (this.#answerTicks - 1)));
  }

  #giveUp(health: "silent" | "closed", reason: string, message: string): void {
    // Requests that were queued until the hello's answer were never sent, so they had no effect.
    const why: Denial = { status: this.#greeted ? "unknown" : "refused", reason, message };
    const calls = [...this.#calls.values()];
    const watchers = [...this.#watchers.values()];
    this.#calls.clear();
    this.#watchers.clear();
    this.health = health;
    this.#owner.onHealth(this);
    for (const call of calls) call.settle(why);
    for (const watcher of watchers) watcher.onLost(why);
  }
}
