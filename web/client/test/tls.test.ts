/** The client against real servers that speak TLS. */

import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { afterAll, beforeAll, expect, test } from "vitest";
import { Cluster } from "./support/cluster.ts";

let cluster: Cluster;

beforeAll(async () => {
  cluster = await Cluster.found(3, { tls: true });
});
afterAll(() => cluster?.close());

test("an edit is confirmed if the servers' authority is trusted, and never sent if not", async () => {
});
