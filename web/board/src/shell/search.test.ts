import { expect, test } from "vitest";
import { search } from "./search.ts";

test("every word must be there, and the closest ids come first", () => {
  const ids = ["antwerp-north", "newport-north", "north-port", "port-north-2", "Port.North"];
  expect(search(ids, "port north")).toEqual([
    "Port.North",
    "north-port",
    "port-north-2",
    "newport-north",
  ]);
  expect(search(ids, " ")).toEqual(ids);
  expect(search(ids, "(")).toEqual([]);
});
