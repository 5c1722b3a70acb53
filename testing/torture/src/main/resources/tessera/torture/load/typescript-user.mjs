// A user of the TypeScript client. LibraryUser describes its arguments, and what it reads and prints.

import { createInterface } from "node:readline";

const [dist, token, urls, names] = process.argv.slice(2);
const { connect } = await import(`${dist}/index.js`);
const { json } = await import(`${dist}/models/json/index.js`);

const client = await connect({ servers: urls.split(","), token });
const boards = new Map(names.split(",").map((name) => [name, client.open(name, json)]));
const lastConfirmed = new Map();
const print = (line) => console.log(JSON.stringify(line));

async function append(n, to) {
  const ops = [{ op: "add", path: "/list/-", value: n }];
  const outcome = await client.edit(...to.map((board) => ({ board, ops }))).outcome;
  for (const board of Object.keys(outcome.seqs ?? {})) lastConfirmed.set(board, n);
  print({ n, ...outcome });
}

function show(board) {
  const { seq, agreed, state, mismatches } = boards.get(board).current();
  // The edits on top of the agreed state may be in any order, so only a lack of one is reported.
  const own = lastConfirmed.get(board) ?? 0;
  const owed = state.list.includes(own) ? 0 : own;
  print({ of: "copy", board, seq, state: agreed, owed, mismatches });
}

await Promise.all([...boards.values()].map((board) => board.ready()));
print({});
for await (const line of createInterface({ input: process.stdin })) {
  const [first, ...rest] = line.split(" ");
  if (first === "show") show(rest[0]);
  else append(Number(first), rest);
}
client.close();
