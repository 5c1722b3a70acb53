import { expect, test } from "vitest";
import { findVessels } from "./vessels.ts";

test("names come before other matches, and coming calls before past ones", () => {
  const calls = [
    { id: "noted", vessel: "Tern", start: 11, note: "Waits for Göteborg Star" },
    { id: "past", vessel: "Göteborg Star", start: 1 },
    { id: "later", vessel: "Göteborg Star", start: 30 },
    { id: "next", vessel: "Star of Goteborg", start: 20 },
    { id: "other", vessel: "Polar Star", start: 12, fields: { IMO: "9321483" } },
  ].map((call) => ({
    call: { berth: "B", cranes: [], note: "", version: 0, end: call.start + 1, ...call },
  }));
  const find = (query: string) => findVessels(calls, query, 10).map(({ call }) => call.id);

  expect(find("GOTEB star ")).toEqual(["next", "later", "past", "noted"]);
  expect(find("93214")).toEqual(["other"]);
});
