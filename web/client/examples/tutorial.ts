import { connect } from "@tessera/client";
import { amend, berthPlan, book, cancel } from "@tessera/client/berth-plan";

export async function tutorial(url: string, adminToken: string, print = console.log) {
  const client = await connect({ servers: [url], token: adminToken });

  // Make two boards, and keep a live copy of each.
  const init = { berths: ["B1", "B2"], cranes: ["C1"] };
  const body = JSON.stringify({ app: "berth-plan", init });
  await client.fetch("/v1/boards/north", { method: "PUT", body });
  await client.fetch("/v1/boards/south", { method: "PUT", body });
  const north = client.open("north", berthPlan);
  const south = client.open("south", berthPlan);
  await Promise.all([north.ready(), south.ready()]);

  // An edit shows at once, and is confirmed when a majority has it on disk.
  const stay = { cranes: ["C1"], start: 1_800_000_000, end: 1_800_086_400 };
  const booking = north.edit(book({ id: "c1", vessel: "Aurora", berth: "B1", ...stay }));
  const aurora = north.current().state.calls.get("c1");
  if (!aurora) throw new Error("c1 does not fit");
  print(aurora.vessel, booking.state.status); // Aurora pending
  print((await booking.outcome).status); // confirmed

  // A rejection says what the edit hit.
  const rival = await north.edit(book({ id: "c2", berth: "B2", ...stay })).outcome;
  if (rival.status === "rejected") {
    print(rival.reason, ...rival.hit.map((it) => it.id)); // overlap c1 C1
  }

  // A move is one edit of two boards, and so is its undoing.
  const move = client.edit(north.part(cancel(aurora)), south.part(book(aurora)));
  print((await move.outcome).status, south.current().state.calls.size); // confirmed 1
  print((await client.undo(move).outcome).status, south.current().state.calls.size); // confirmed 0

  // `amend` and `cancel` guard against changes since the call was read.
  const stale = await north.edit(amend(aurora, { note: "Late" })).outcome;
  if (stale.status === "rejected") print(stale.reason); // changed

  client.close();
}
