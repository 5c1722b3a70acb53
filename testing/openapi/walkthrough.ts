// Uses the generated TypeScript client. Its arguments are a server's URL and an admin's token.
import { Configuration, DefaultApi, RejectedFromJSON, ResponseError } from "./typescript-fetch";

declare const process: { argv: string[] };

const [basePath, accessToken] = process.argv.slice(2);
const api = new DefaultApi(new Configuration({ basePath, accessToken }));
const id = "from-typescript";
const beyond32Bits = 2 ** 40;
const ops = [{ op: "remove", path: "/ship" }];

function expect<T>(actual: T, expected: T) {
  if (JSON.stringify(actual) !== JSON.stringify(expected)) {
    throw new Error(`expected ${JSON.stringify(expected)}, but got ${JSON.stringify(actual)}`);
  }
}

/** Repeats a request that was refused or has no outcome, as any client must. */
async function insist<T>(request: () => Promise<T>): Promise<T> {
  for (let attempt = 1; ; attempt++) {
    try {
      return await request();
    } catch (error) {
      if (!(error instanceof ResponseError) || error.response.status < 503 || attempt === 100) throw error;
      await new Promise((resolve) => setTimeout(resolve, 200));
    }
  }
}

async function useABoard() {
  const remove = (n: number) => {
    const edit = { client: "typescript", n, at: Date.now(), boards: { [id]: ops } };
    return insist(() => api.edit({ edit }));
  };
  await insist(() => api.createBoard({ id, boardSettings: { app: "json", init: { ship: "Aurora" } } }));

  expect((await remove(beyond32Bits)).seqs, { [id]: 1 });
  expect((await insist(() => api.readBoard({ id, atLeast: 1 }))).seq, 1);
  expect((await insist(() => api.readBoards({ readBoardsRequest: { boards: [id] } }))).boards[id].state, {});
  const [event] = (await insist(() => api.readHistory({ id }))).events;
  expect([event.n, event.ops], [beyond32Bits, ops]);

  const rejection = await remove(beyond32Bits + 1).catch((error: ResponseError) => error.response.json());
  expect(RejectedFromJSON(rejection).seq, 1);
}

async function lookInside() {
  expect((await api.checkHealth()).status, "ok");
  expect((await insist(() => api.listServers())).servers.length, 5);
  expect((await insist(() => api.listRosters())).boards[id].length, 3);
  expect((await insist(() => api.getStatus())).servers[0].name, "s1");
  expect((await insist(() => api.describeBoard({ id }))).entry.app, "json");
  expect((await insist(() => api.listBoards())).boards.length > 0, true);
  expect((await insist(() => api.listReplicas())).replicas.length > 0, true);
  expect((await insist(() => api.readAuditLog())).entries.length > 0, true);
  expect((await api.listSecrets()).accepts.length, 1);
  expect((await insist(() => api.readMetrics())).includes("tessera_peers"), true);
}

async function manage() {
  expect((await insist(() => api.foundCluster())).created, false);
  await insist(() => api.resizeBoard({ id, resizeBoardRequest: { replicas: 3 } }));
  await insist(() => api.undrainServer({ name: "s1" }));
  expect((await insist(() => api.deleteBoard({ id }))).message, `${id} is deleted`);
}

useABoard().then(lookInside).then(manage);
