import { expect, test, vi } from "vitest";
import { atHour, clock, HOUR, midnights } from "./time.ts";

test("days and hours follow the wall clock when it changes", () => {
  vi.stubEnv("TZ", "Europe/Amsterdam");
  const noon = Date.parse("2027-03-28T12:00+02:00") / 1000;
  const [today = 0, tomorrow = 0] = midnights(noon, noon);
  expect(tomorrow - today).toBe(23 * HOUR);
  expect(clock(atHour(today, 6))).toBe("06:00");
});
