/** The client against real servers that speak TLS. */

import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import tls from "node:tls";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { connect } from "../src/index.ts";
import { json } from "../src/models/json/index.ts";
import { Cluster, eventually } from "./support/cluster.ts";

const ADD = { op: "add", path: "/a", value: 1 } as const;
const SELF_SIGN = "req -x509 -newkey rsa:2048 -nodes -subj /CN=tessera -keyout key -out cert";

let dir: string;
let cluster: Cluster;

beforeAll(async () => {
  dir = await mkdtemp(join(tmpdir(), "tessera-tls-"));
  const name = ["-addext", "subjectAltName=IP:127.0.0.1"];
  await promisify(execFile)("openssl", [...SELF_SIGN.split(" "), ...name], { cwd: dir });
  // What NODE_EXTRA_CA_CERTS would do, had this process not started already.
  const ca = await readFile(join(dir, "cert"));
  const create = tls.createSecureContext;
  vi.spyOn(tls, "createSecureContext").mockImplementation((given) => create({ ...given, ca }));
  cluster = await Cluster.found(3, { cert: join(dir, "cert"), key: join(dir, "key") });
  await cluster.create("doc", "json", {});
});
afterAll(async () => {
  await cluster?.close();
  await rm(dir, { recursive: true });
});

async function clientOf(url: string, patienceMs: number) {
  const client = await connect({ servers: [url], token: cluster.adminToken, patienceMs });
  onTestFinished(() => client.close());
  return client;
}

test("nothing is sent to a server whose certificate is for another name", async () => {
  const client = await clientOf(cluster.url("s2").replace("127.0.0.1", "localhost"), 1_000);

  expect(await client.edit({ board: "doc", ops: [ADD] }).outcome).toMatchObject({
    status: "failed",
    reason: "unreachable",
  });
});

test("edits and a watch go on through a failover", async () => {
  const client = await clientOf(cluster.url("s1"), 60_000);
  const board = client.open("doc", json);
  await eventually(() => expect(board.current().server?.name).toBe("s1"));

  await cluster.kill("s1");

  expect(await board.edit(ADD).outcome).toMatchObject({ status: "confirmed" });
  await eventually(() => expect(board.current().agreed).toEqual({ a: 1 }));
  expect(board.current().server?.url).toMatch(/^https:/);
});
