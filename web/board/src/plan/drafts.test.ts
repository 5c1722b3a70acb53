import { type Amendment, berthPlan } from "@tessera/client/berth-plan";
import { expect, test } from "vitest";
import { draftFor, typedInto } from "./draft.ts";
import { Drafts } from "./drafts.ts";
import type { Seen } from "./renames.ts";

const CALL = {
  id: "a",
  vessel: "Aurora",
  berth: "B1",
  cranes: [],
  start: 0,
  end: 9,
  note: "",
  version: 0,
};
const state = berthPlan.load({ berths: ["B1"], cranes: [], calls: { a: CALL } }).state();
const SEEN: Seen = { state, seq: 0, recent: [], pending: [] };
const typed = (set: Amendment) => typedInto(draftFor("north", SEEN, CALL), set);

test("the texts of several rejected edits of one call all come back", () => {
  const drafts = new Drafts();
  for (const set of [{ note: "First" }, { vessel: "Petrel" }, { note: "Second" }])
    drafts.restore(typed(set));

  expect(drafts.find("north", "a")?.call).toMatchObject({ vessel: "Petrel", note: "Second" });
});

test("a rejected text does not replace what the planner has typed since", () => {
  const drafts = new Drafts();
  drafts.restore(typed({ note: "First" }));
  drafts.put(typed({ note: "Hers" }));
  drafts.restore(typed({ note: "Second" }));

  expect(drafts.find("north", "a")?.call.note).toBe("Hers");
});
