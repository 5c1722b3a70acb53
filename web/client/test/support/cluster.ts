import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { expect, vi } from "vitest";

const LAUNCHER = fileURLToPath(new URL("../../../../tessera", import.meta.url));
/** Short-lived servers on few cores do not benefit from the optimising compiler. */
const env = { ...process.env, TESSERA_JAVA_OPTS: "-XX:TieredStopAtLevel=1 -Xmx512m" };

export function eventually<T>(check: () => T | Promise<T>): Promise<T> {
  return vi.waitFor(check, { timeout: 60_000, interval: 20 });
}

/** The PEM files of a self-signed certificate. */
export interface Tls {
  readonly cert: string;
  readonly key: string;
}

/** Real server processes, named s1, s2 and so on. The first three are the seeds. */
export class Cluster {
  adminToken = "";
  readonly #dir: string;
  readonly #tls: Tls | undefined;
  readonly #addresses = new Map<string, string>();
  readonly #processes = new Map<string, ChildProcess>();

  static async found(size: number, tls?: Tls): Promise<Cluster> {
    const cluster = new Cluster(await mkdtemp(join(tmpdir(), "tessera-client-")), tls);
    await writeFile(join(cluster.#dir, "secret"), randomUUID());
    // This also builds the server, if need be.
    cluster.adminToken = await cluster.token("root", "--admin");
    for (let i = 1; i <= size; i++)
      cluster.#addresses.set(`s${i}`, `127.0.0.1:${await freePort()}`);
    const ready = [...cluster.#addresses.keys()].map((name) => cluster.start(name));
    const trust = tls ? [`--ca-file=${tls.cert}`] : [];
    await Promise.all([cluster.#run("init", `--url=${cluster.url("s1")}`, ...trust), ...ready]);
    return cluster;
  }

  private constructor(dir: string, tls: Tls | undefined) {
    this.#dir = dir;
    this.#tls = tls;
  }

  url(name: string): string {
    return `${this.#tls ? "https" : "http"}://${this.#addresses.get(name)}`;
  }

  token(subject: string, ...flags: string[]): Promise<string> {
    return this.#run("token", `--subject=${subject}`, ...flags);
  }

  async create(board: string, app: string, init: unknown, servers = ["s1", "s2", "s3"]) {
    const headers = { Authorization: `Bearer ${this.adminToken}` };
    const request = { method: "PUT", headers, body: JSON.stringify({ app, init, servers }) };
    await eventually(async () => {
      expect((await fetch(`${this.url("s1")}/v1/boards/${board}`, request)).ok).toBe(true);
    });
  }

  async backUp(): Promise<void> {
    await this.#run("backup", join(this.#dir, "backup"), `--url=${this.url("s1")}`);
  }

  /** Wipes every server, and restores the backup on them. */
  async restore(...flags: string[]): Promise<void> {
    const names = [...this.#addresses.keys()];
    await Promise.all(names.map((name) => this.kill(name)));
    await Promise.all(names.map((name) => rm(join(this.#dir, name), { recursive: true })));
    const ready = names.map((name) => this.start(name));
    const way = [`--url=${this.url("s1")}`, `--servers=${names.length}`];
    await Promise.all([
      this.#run("restore", join(this.#dir, "backup"), ...way, ...flags),
      ...ready,
    ]);
  }

  async start(name: string): Promise<void> {
    const options = [
      `--name=${name}`,
      `--listen=${this.#addresses.get(name)}`,
      `--data=${join(this.#dir, name)}`,
      `--seeds=${[...this.#addresses.values()].slice(0, 3).join()}`,
      `--secret-file=${join(this.#dir, "secret")}`,
      `--exit-with=${process.pid}`,
      ...(this.#tls ? [`--tls-cert=${this.#tls.cert}`, `--tls-key=${this.#tls.key}`] : []),
    ];
    const stdio = ["ignore", "ignore", "inherit"] as const;
    this.#processes.set(name, spawn(LAUNCHER, ["server", ...options], { env, stdio: [...stdio] }));
    await eventually(async () => expect((await fetch(`${this.url(name)}/readyz`)).ok).toBe(true));
  }

  signal(name: string, signal: "SIGSTOP" | "SIGCONT"): void {
    this.#processes.get(name)?.kill(signal);
  }

  async kill(name: string): Promise<void> {
    const server = this.#processes.get(name);
    this.#processes.delete(name);
    if (server?.kill("SIGKILL")) await once(server, "exit");
  }

  async close(): Promise<void> {
    await Promise.all([...this.#processes.keys()].map((name) => this.kill(name)));
    await rm(this.#dir, { recursive: true });
  }

  async #run(...args: string[]): Promise<string> {
    const secret = `--secret-file=${join(this.#dir, "secret")}`;
    return (await promisify(execFile)(LAUNCHER, [...args, secret], { env })).stdout.trim();
  }
}

/**
 * Stay below the ephemeral ports, so that a killed server's port is free when it restarts.
 * Each of the two workers has a range of its own.
 */
let nextPort = 24_000 + 2_000 * Number(process.env.VITEST_POOL_ID ?? 1) + randomInt(1_900);

async function freePort(): Promise<number> {
  for (;;) {
    const port = nextPort++;
    const tcp = createServer().listen(port, "127.0.0.1");
    const udp = createSocket("udp4").bind(port, "127.0.0.1");
    const bound = await Promise.allSettled([once(tcp, "listening"), once(udp, "listening")]);
    tcp.close();
    udp.close();
    if (bound.every((result) => result.status === "fulfilled")) return port;
  }
}
