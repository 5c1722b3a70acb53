import { expect, test, vi } from "vitest";
import { HOUR, Zone, zoneOf } from "./time.ts";

const at = (text: string) => Date.parse(text) / 1000;
vi.setSystemTime("2027-01-01");
const amsterdam = new Zone("Europe/Amsterdam");

test("days and hours follow the wall clock when it changes", () => {
  const noon = at("2027-03-28T12:00+02:00");
  const [today = 0, tomorrow = 0] = amsterdam.midnights(noon, noon);
  expect(tomorrow - today).toBe(23 * HOUR);
  expect(amsterdam.clock(amsterdam.atHour(today, 6))).toBe("06:00");
  expect([today, noon].map((time) => amsterdam.offsetLabel(time))).toEqual(["UTC+1", "UTC+2"]);
});

test("a typed time that is skipped or repeated is still one moment", () => {
  expect(amsterdam.fromField("2027-03-28T02:30")).toBe(at("2027-03-28T03:30+02:00"));
  expect(amsterdam.fromField("2027-10-31T02:30")).toBe(at("2027-10-31T02:30+02:00"));
  const secondPass = at("2027-10-31T02:30+01:00");
  expect(amsterdam.fromField("2027-10-31T02:45", secondPass)).toBe(at("2027-10-31T02:45+01:00"));
  expect(amsterdam.fromField("2027-10-31T01:45", secondPass)).toBe(at("2027-10-31T01:45+02:00"));
  expect(amsterdam.fromField("2027-10-31T03:00")).toBe(at("2027-10-31T03:00+01:00"));
});

test.each([
  ["Asia/Kathmandu", "Wed 6 Jan 01:45", "UTC+5:45"],
  ["America/St_Johns", "Tue 5 Jan 16:30", "UTC−3:30"],
  ["UTC", "Tue 5 Jan 20:00", "UTC"],
])("a time is shown and read back in %s", (name, moment, label) => {
  const [zone, time] = [new Zone(name), at("2027-01-05T20:00Z")];
  expect([zone.moment(time), zone.offsetLabel(time)]).toEqual([moment, label]);
  expect(zone.fromField(zone.toField(time))).toBe(time);
});

test("a time that is far from now has its year", () => {
  expect(amsterdam.moment(at("2072-01-05T20:00Z"))).toBe("Tue 5 Jan 2072 21:00");
});

test("no zone or time that a plan may hold makes the chart throw", () => {
  expect(zoneOf({ timeZone: "Atlantis/Harbour" }).name).toBe(new Zone().name);
  expect(amsterdam.toField(Number.MAX_SAFE_INTEGER)).toBe("");
});
