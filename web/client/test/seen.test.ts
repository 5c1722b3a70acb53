import { expect, test } from "vitest";
import { isEarlierEra } from "../src/core/seen.ts";

function idOf(oldest: number, latest: number): string {
  let id = "0";
  for (let era = oldest; era <= latest; era++) id += `.${era}00-${String(era).padStart(16, "0")}`;
  return id;
}

test("the eighth era is earlier than the ninth, whose id no longer begins with it", () => {
  expect(isEarlierEra(idOf(1, 8), idOf(2, 9))).toBe(true);
  expect(isEarlierEra("0", idOf(2, 9))).toBe(true);
  expect(isEarlierEra(idOf(2, 9), idOf(1, 8))).toBe(false);
});
