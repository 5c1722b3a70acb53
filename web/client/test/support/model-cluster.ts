import type { Socket, SocketListener } from "../../src/core/environment.ts";
import type { Model } from "../../src/core/model.ts";
import { ModelBoard } from "./model-board.ts";
import type { World } from "./world.ts";

export const SERVERS = ["s1", "s2", "s3"] as const;
export type ServerName = (typeof SERVERS)[number];
export const urlOf = (name: string) => `http://${name}`;

const EPOCH_MILLIS = 1_800_000_000_000;
const REMEMBER_MILLIS = 300_000;

/** A request, with the union of the fields of all request types. */
export interface Received {
  server: ServerName;
  type: string;
  ref: number;
  token: string;
  board: string;
  after: number;
  atLeast?: number;
  client: string;
  n: number;
  at: number;
  settled?: number;
  follows?: number;
  sentIn?: string;
  retries?: { client: string; n: number }[];
  boards: Record<string, unknown[]>;
  data: unknown;
}

/** What becomes of one attempt at an edit. */
export type Fate =
  | "served"
  | "refused"
  | "overloaded"
  | "malformed"
  | "held"
  /** Answered `unknown`, and ordered much later. */
  | "late"
  /** Served, and a copy is ordered much later. */
  | "doubled"
  /** The connection breaks before it is ordered. */
  | "lost"
  /** The connection breaks after it is ordered. */
  | "unanswered";

interface Connection {
  readonly server: ServerName;
  readonly listener: SocketListener;
  /** The last `seq` sent of each watched board. */
  readonly watches: Map<string, number>;
  readonly frame: object[];
  subject: string;
  name?: string;
  open: boolean;
}

/** A model of the servers of docs/api.md, which shows every behaviour that the contract allows. */
export class ModelCluster {
  id = "1234567800000001";
  readonly received: Received[] = [];
  readonly health: Record<ServerName, "up" | "dead" | "paused" | "cut off"> = {
    s1: "up",
    s2: "up",
    s3: "up",
  };
  fate: (attempt: Received) => Fate = () => "served";
  /** May alter what a client is sent. */
  tamper: (message: Record<string, unknown>) => object = (message) => message;
  sequencer: ServerName | undefined;
  /** False for the servers of an earlier release. */
  knowsFollows = true;
  features = ["past", "ifSeq", "undelete", "listing", "revisions"];
  /** How long an edit takes until it is ordered. By default, edits often pass each other. */
  orderMillis = () => 5 * this.#world.random();
  /** Where new connections to `http://balancer` go. */
  balancedTo: ServerName = "s1";
  /** Whether a firewall drops every connection that does not go through the balancer. */
  isFirewalled = false;
  /** How far behind the answers a watch may be. */
  watchLagMillis = 1;
  /** How long a connection takes to open. */
  dialMillis = 1;
  /** How long a request is on its way. */
  uplinkMillis = 1;
  /** How much longer requests take to get into each server, as behind a narrow link. */
  readonly inputMillis: Record<ServerName, number> = { s1: 0, s2: 0, s3: 0 };
  /** The servers that say so in their answers. */
  readonly slow = new Set<ServerName>();
  readonly busy = new Set<ServerName>();
  /** How fast a client's uplink is, which all of its connections share. */
  uplinkBytesPerMilli = Number.POSITIVE_INFINITY;
  /** How long a message that holds a board's state keeps its connection busy. */
  snapshotMillis = 0;
  /** Where the snapshot is put with which a watch that is behind begins, if it gets one. */
  snapshotFrame: "the answer's" | "its own" | undefined;

  readonly #world: World;
  clockErrorMillis = 0;
  #lossAt = 0;
  #uplinkFreeAt = 0;

  readonly #boards = new Map<string, ModelBoard>();
  readonly #connections = new Set<Connection>();
  readonly #outcomes = new Map<string, object>();
  /** Each board has its own mark for a sender, which any edit of that board raises. */
  readonly #settled = new Map<string, number>();
  readonly #contents = new Map<string, string>();

  constructor(world: World) {
    this.#world = world;
  }

  time(): number {
    return EPOCH_MILLIS + Math.floor(this.#world.now) + this.clockErrorMillis;
  }

  create<State, Op>(id: string, model: Model<State, Op>, init: unknown): void {
    this.#boards.set(id, new ModelBoard(model as Model<unknown, unknown>, init));
  }

  board(id: string): ModelBoard {
    const board = this.#boards.get(id);
    if (board === undefined) throw new Error(`no board ${id}`);
    return board;
  }

  requests(type: string): Received[] {
    return this.received.filter((request) => request.type === type);
  }

  set(server: ServerName, health: ModelCluster["health"][ServerName]): void {
    const before = this.health[server];
    this.health[server] = health;
    for (const connection of this.#connections) {
      if (connection.server !== server) continue;
      if (health === "dead") this.#break(connection);
      for (const board of connection.watches.keys()) {
        if (health === "cut off")
          this.#send(connection, { type: "stalled", board, reason: "no_majority" });
        else if (before === "cut off") this.#send(connection, { type: "live", board });
        this.#feed(connection, board);
      }
    }
  }

  /** The server says that it is about to stop, and goes on serving. */
  giveNotice(server: ServerName): void {
    for (const connection of this.#connections) {
      if (connection.server === server) this.#send(connection, { type: "leaving" });
    }
  }

  delete(board: string): void {
    for (const connection of this.#connections) {
      if (connection.watches.delete(board)) this.#send(connection, { type: "ended", board });
    }
  }

  /** Ends the watches as a server does if they have followed an era that was set aside. */
  endAsAhead(board: string): void {
    for (const connection of this.#connections) {
      if (connection.watches.delete(board))
        this.#send(connection, { type: "ended", board, reason: "ahead" });
    }
  }

  /** A loss is accepted, whose survivor has logged these attempts and none of their outcomes. */
  acceptLoss(subject: string, logged: readonly Received[]): void {
    for (const request of logged) {
      const sender = `${subject} ${request.client}`;
      this.#outcomes.set(
        `${sender} ${request.n}`,
        this.#apply({ subject, client: request.client, n: request.n }, request.boards),
      );
    }
    this.#lossAt = this.time();
  }

  /** As if every watcher of the board had fallen behind. */
  pushSnapshots(board: string): void {
    for (const connection of this.#connections) {
      if (!connection.watches.has(board) || this.health[connection.server] !== "up") continue;
      this.#send(connection, { type: "snapshot", board, ...this.board(board).snapshot() });
      connection.watches.set(board, this.board(board).seq);
    }
  }

  accept(url: string, listener: SocketListener): Socket {
    const host = new URL(url).hostname;
    const server = host === "balancer" ? this.balancedTo : (host as ServerName);
    const watches = new Map<string, number>();
    const connection: Connection = {
      server,
      listener,
      watches,
      frame: [],
      subject: "",
      open: true,
    };
    this.#connections.add(connection);
    if (this.health[server] === "dead") this.#break(connection);
    else if (host === "balancer" || !this.isFirewalled)
      this.#world.after(this.dialMillis, () => connection.open && listener.onOpen());
    const inbox: string[] = [];
    return {
      send: (text) => {
        inbox.push(text);
        const { now } = this.#world;
        this.#uplinkFreeAt =
          Math.max(now, this.#uplinkFreeAt) + text.length / this.uplinkBytesPerMilli;
        const arrive = () =>
          this.#onRequest(connection, { ...JSON.parse(inbox.shift() ?? ""), server });
        const millis = this.uplinkMillis + this.inputMillis[server] + (this.#uplinkFreeAt - now);
        this.#whenRunning(connection, arrive, millis);
      },
      close: () => this.#break(connection),
    };
  }

  /** A paused server still gets, when it wakes, what was sent before its client gave up on it. */
  #whenRunning(connection: Connection, action: () => void, millis = 1): void {
    this.#world.after(millis, () => {
      const health = this.health[connection.server];
      if (health === "paused") this.#whenRunning(connection, action, 1_000);
      else if (health !== "dead") action();
    });
  }

  #onRequest(connection: Connection, request: Received): void {
    this.received.push(request);
    const { type, ref, board: id } = request;
    const answer = (fields: object) => this.#send(connection, { type: "answer", ref, ...fields });
    const ok = (fields?: object) => answer({ status: "ok", ...fields });
    const board = this.#boards.get(id);
    const needsMajority = type === "edit" || (type === "read" && request.atLeast === undefined);

    if (type === "hello") {
      const claims = JSON.parse(
        Buffer.from(request.token.split(".")[1] ?? "", "base64url").toString(),
      );
      connection.subject = claims.sub;
      connection.name = [...(claims.name ?? "")].slice(0, 34).join("");
      if (claims.exp * 1_000 > this.time()) ok({ time: this.time(), follows: this.knowsFollows });
      else answer(denial("invalid", "unauthorized"));
    } else if (type === "ping") {
      ok({ time: this.time() });
    } else if (type === "cluster") {
      ok({
        id: this.id,
        features: this.features,
        server: connection.server,
        servers: SERVERS.map((name) => ({ name, url: urlOf(name) })),
      });
    } else if (type === "edit" && !["", connection.name].includes(request.client.slice(64))) {
      answer(denial("invalid", "malformed"));
    } else if (needsMajority && this.health[connection.server] === "cut off") {
      answer(denial("refused", "no_majority"));
    } else if (type === "edit") {
      this.#onEdit(connection, request, answer);
    } else if (board === undefined) {
      answer(denial("invalid", "no_such_board"));
    } else if (type === "read") {
      const { atLeast = board.seq } = request;
      ok(board.snapshot(Math.max(atLeast, board.seq - Math.floor(3 * this.#world.random()))));
    } else if (type === "retention") {
      ok({ retainDays: 7, oldestSeq: board.oldestSeq });
    } else if (type === "history" && request.after + 1 < board.oldestSeq) {
      answer(denial("invalid", "gone"));
    } else if (type === "history") {
      ok({ events: board.events.filter((event) => event.seq > request.after).slice(0, 2) });
    } else if (type === "watch" && this.snapshotFrame && request.after < board.seq) {
      const snapshot = { type: "snapshot", board: id, ...board.snapshot() };
      if (this.snapshotFrame === "its own") {
        ok();
        this.#world.after(2, () => this.#send(connection, snapshot));
      } else {
        ok({ state: "delays the frame" });
        this.#send(connection, snapshot);
      }
    } else if (type === "watch") {
      ok();
      connection.watches.set(id, request.after);
      const isCutOff = this.health[connection.server] === "cut off";
      if (isCutOff) this.#send(connection, { type: "stalled", board: id, reason: "no_majority" });
      this.#feed(connection, id);
    } else if (type === "unwatch") {
      connection.watches.delete(id);
      ok();
    } else if (type === "presence") {
      const { client, data } = request;
      for (const other of this.#connections) {
        if (other === connection || !other.watches.has(id)) continue;
        this.#send(other, { type, board: id, subject: connection.subject, client, data });
      }
      ok();
    }
  }

  #onEdit(connection: Connection, request: Received, answer: (fields: object) => void): void {
    const fate = this.fate(request);
    const order = () => this.#order(connection.subject, request, fate === "held");
    if (fate === "late" || fate === "doubled")
      this.#world.after(5_000 * this.#world.random(), order);
    if (fate === "unanswered") order();

    if (fate === "refused") answer(denial("refused", "catching_up"));
    else if (fate === "overloaded") answer(denial("refused", "overloaded"));
    else if (fate === "malformed") answer(denial("invalid", "malformed"));
    else if (fate === "late") answer(denial("unknown", "no_outcome"));
    else if (fate === "lost" || fate === "unanswered") this.#break(connection);
    else {
      const sooner = this.sequencer === connection.server ? undefined : this.sequencer;
      const slow = this.slow.has(connection.server) || undefined;
      const busy = this.busy.has(connection.server) || undefined;
      this.#world.after(this.orderMillis(), () => answer({ ...order(), try: sooner, slow, busy }));
    }
  }

  #order(subject: string, request: Received, held: boolean): object {
    const { client, n, at, settled, follows } = request;
    const sender = `${subject} ${client}`;
    const boards = follows === undefined ? request.boards : this.#resolve(sender, request.boards);
    if (boards === undefined) return denial("refused", "out_of_order");
    const name = `${sender} ${n}`;
    const content = JSON.stringify([at, boards]);
    if (at >= this.#lossAt && this.#lossAt > 0) this.#contents.delete(name);
    if ((this.#contents.get(name) ?? content) !== content) throw new Error(`${name} was reused`);
    this.#contents.set(name, content);

    if (at > this.time() + 60_000) return denial("invalid", "malformed");
    // Outcomes are forgotten as early as the contract allows.
    if (at < this.time() - REMEMBER_MILLIS) return denial("invalid", "expired");
    const marks = Object.keys(boards).map((board) => `${sender} ${board}`);
    if (marks.some((mark) => n <= (this.#settled.get(mark) ?? 0)))
      return denial("invalid", "settled");
    if (at < this.#lossAt && !this.#outcomes.has(name))
      return { ...denial("invalid", "expired"), beforeLoss: true };
    if (follows !== undefined && !this.#outcomes.has(name)) {
      const before = this.#remembered(sender, Object.keys(boards)[0] ?? "", follows);
      if (!before || before.reason === "held") return denial("refused", "out_of_order");
    }
    for (const mark of marks)
      this.#settled.set(mark, Math.max(settled ?? 0, this.#settled.get(mark) ?? 0));
    const outcome =
      this.#outcomes.get(name) ??
      request.retries
        ?.map((it) => this.#outcomes.get(`${subject} ${it.client} ${it.n}`))
        .find((it) => it && "seqs" in it) ??
      (held
        ? { ...denial("rejected", "held"), retryAfterMs: 5 }
        : this.#apply({ subject, client, n }, boards));
    this.#outcomes.set(name, outcome);
    return outcome;
  }

  #remembered(
    sender: string,
    board: string,
    n: number,
  ): { reason?: string; seqs?: Record<string, number> } | undefined {
    const settled = this.#settled.get(`${sender} ${board}`) ?? 0;
    return n > settled ? this.#outcomes.get(`${sender} ${n}`) : undefined;
  }

  /** Puts in the `seq`s that negative versions stand for, or gives undefined if one is not known. */
  #resolve(sender: string, boards: Received["boards"]): Received["boards"] | undefined {
    const resolved = structuredClone(boards) as Record<string, { ifVersion?: number }[]>;
    if (Object.keys(boards).length > 1) throw new Error("a multi-board edit follows another");
    for (const [board, ops] of Object.entries(resolved)) {
      for (const op of ops) {
        if (op.ifVersion === undefined || op.ifVersion >= 0) continue;
        op.ifVersion = this.#remembered(sender, board, -op.ifVersion)?.seqs?.[board];
        if (op.ifVersion === undefined) return undefined;
      }
    }
    return resolved;
  }

  #apply(name: { subject: string; client: string; n: number }, boards: Received["boards"]): object {
    const seqs: Record<string, number> = {};
    for (const [board, ops] of Object.entries(boards)) {
      const conflict = this.board(board).check(ops);
      if (conflict)
        return { status: "rejected", board, reason: conflict.reason, message: conflict.message };
    }
    for (const [board, ops] of Object.entries(boards)) {
      const others = Object.keys(boards).filter((other) => other !== board);
      seqs[board] = this.board(board).apply({
        ...name,
        board,
        ops,
        time: this.time(),
        with: others,
      });
      for (const connection of this.#connections) {
        const lag = this.watchLagMillis * (0.5 + this.#world.random() / 2);
        this.#world.after(lag, () => this.#feed(connection, board));
      }
    }
    return { status: "confirmed", seqs };
  }

  #feed(connection: Connection, id: string): void {
    const sent = connection.watches.get(id);
    if (sent === undefined || this.health[connection.server] !== "up") return;
    for (const event of this.board(id).events.slice(sent)) {
      this.#send(connection, { type: "edit", ...event });
    }
    connection.watches.set(id, this.board(id).seq);
  }

  #send(connection: Connection, message: Record<string, unknown>): void {
    if (connection.frame.push(this.tamper(message)) > 1) return;
    const deliver = () => {
      const frame = connection.frame.splice(0);
      if (connection.open)
        connection.listener.onText(JSON.stringify(frame.length > 1 ? frame : frame[0]));
    };
    this.#whenRunning(connection, deliver, 1 + ("state" in message ? this.snapshotMillis : 0));
  }

  #break(connection: Connection): void {
    if (!this.#connections.delete(connection)) return;
    connection.open = false;
    this.#world.after(1, () => connection.listener.onClosed());
  }
}

function denial(status: string, reason: string): object {
  return { status, reason, message: reason };
}
