/** The cluster that `start.ts` runs, seen through its HTTP API and not through the page. */

import { createHmac, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import type { Call, NewCall, PlanOp } from "@tessera/client/berth-plan";
import type { DevServer, Fault } from "../src/fleet/dev.ts";

export type User = "admin" | "ada" | "ben" | "guest";

const started: {
  firstPort: number;
  issuer: string;
  secretFile: string;
  tokens: Record<User, string>;
} = JSON.parse(process.env.TESSERA_CLUSTER ?? "{}");

export const { issuer: ISSUER, secretFile: SECRET_FILE } = started;
export const tokenOf = (user: User) => started.tokens[user];

/** The user's token, but with an expiry that has passed. */
export const expiredTokenOf = (user: User) => tokenWith({ exp: 1_700_000_000 }, user);

/** The user's token, but with these claims. */
export function tokenWith(changes: object, user: User = "ada"): string {
  const [header, payload = ""] = tokenOf(user).split(".");
  const claims = {
    ...JSON.parse(Buffer.from(payload, "base64url").toString()),
    ...changes,
  };
  const text = `${header}.${Buffer.from(JSON.stringify(claims)).toString("base64url")}`;
  const key = createHmac("sha256", readFileSync(SECRET_FILE)).update("tessera token v1").digest();
  const signature = createHmac("sha256", key).update(text);
  return `${text}.${signature.digest("base64url")}`;
}

export const SERVERS = ["s1", "s2", "s3", "s4", "s5"];
export const urlOf = (server: string) =>
  `http://127.0.0.1:${started.firstPort + SERVERS.indexOf(server)}`;
export const CONTROLS = `http://127.0.0.1:${started.firstPort + SERVERS.length}`;

function send(url: string, method: string, body?: object, user: User = "admin"): Promise<Response> {
  const headers = { authorization: `Bearer ${tokenOf(user)}` };
  return fetch(url, {
    method,
    headers,
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(6000),
  });
}

/** Tries the servers in turn, starting from the last, until one returns an outcome. */
export async function api<T>(method: string, path: string, body?: object, user?: User): Promise<T> {
  for (let attempt = 0; ; attempt++) {
    const url = urlOf(SERVERS.at(-1 - (attempt % SERVERS.length)) as string) + path;
    const response = await send(url, method, body, user).catch(() => undefined);
    if (response?.ok) return response.json();
    if (response && response.status < 500) throw new Error(`${path}: ${await response.text()}`);
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

export function edit(board: string, ops: readonly PlanOp[], user?: User): Promise<unknown> {
  return api("POST", "/v1/edits", { client: randomUUID(), n: 1, boards: { [board]: ops } }, user);
}

/** Moves a call to another board, as a colleague's one edit. */
export function moveCall(from: string, id: string, to: string, call: NewCall): Promise<unknown> {
  const boards = { [from]: [{ op: "cancel", id }], [to]: [{ op: "book", call }] };
  return api("POST", "/v1/edits", { client: randomUUID(), n: 1, boards }, "ben");
}

export function read(board: string) {
  return api<{ seq: number; hash: string; state: { calls: Record<string, Call> } }>(
    "GET",
    `/v1/boards/${board}`,
  );
}

export const HOUR = 3600;

/** Whole hours from when the tests began. */
export const hour = (n: number) => (Math.floor(performance.timeOrigin / 1000 / HOUR) + n) * HOUR;

/** On all five servers, with three berths and six cranes unless told otherwise. */
export async function createBoard(
  id: string,
  calls: readonly NewCall[],
  settings: object = {},
): Promise<string> {
  const init = { berths: ["B1", "B2", "B3"], cranes: ["QC1", "QC2", "QC3", "QC4", "QC5", "QC6"] };
  await api("PUT", `/v1/boards/${id}`, { app: "berth-plan", replicas: 5, init, ...settings });
  for (let from = 0; from < calls.length; from += 500) {
    await edit(
      id,
      calls.slice(from, from + 500).map((call) => ({ op: "book", call })),
    );
  }
  return id;
}

export async function control(path: string): Promise<void> {
  const response = await send(`${CONTROLS}/dev/${path}`, "POST");
  expect(response.status, await response.text()).toBe(200);
}

export async function disturb(fault: Fault, ...servers: string[]): Promise<void> {
  for (const server of servers) await control(`servers/${server}/${fault}`);
}

/** Undoes every fault, and waits until all servers have caught up. */
export async function healAll(): Promise<void> {
  const { servers }: { servers: DevServer[] } = await (await send(`${CONTROLS}/dev`, "GET")).json();
  for (const { name, process, cutOff } of servers) {
    if (cutOff) await disturb("heal", name);
    if (process !== "running") await disturb(process === "paused" ? "resume" : "restart", name);
  }
  for (const server of SERVERS) {
    const isReady = () =>
      fetch(`${urlOf(server)}/readyz`).then(
        ({ ok }) => ok,
        () => false,
      );
    await expect.poll(isReady, { message: `${server} is ready`, intervals: [100] }).toBe(true);
  }
}

/** Creates a board with two ships and free space around them. The board is at `seq` 1. */
export function createQuay(id: string, settings?: object): Promise<string> {
  const aurora = {
    id: "a",
    vessel: "Aurora",
    berth: "B1",
    cranes: ["QC1"],
    start: hour(4),
    end: hour(16),
  };
  const petrel = {
    id: "p",
    vessel: "Petrel",
    berth: "B2",
    cranes: ["QC3"],
    start: hour(10),
    end: hour(22),
  };
  return createBoard(id, [aurora, petrel], settings);
}

/** Waits until the servers have a call like this. */
export async function expectCall(board: string, id: string, like: Partial<Call>): Promise<void> {
  await expect
    .poll(async () => (await read(board)).state.calls[id] ?? {}, { intervals: [50] })
    .toMatchObject(like);
}
