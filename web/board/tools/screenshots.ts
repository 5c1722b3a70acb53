/** Saves every state of the page, light and dark, in `screenshots/` for manual review. */

import { expect, type Page } from "@playwright/test";
import type { Call } from "@tessera/client/berth-plan";
import { control, disturb, edit, read, SERVERS, tokenOf, urlOf } from "../e2e/cluster.ts";
import { largeFleet } from "../e2e/large-fleet.ts";
import { test } from "../e2e/planner.ts";
import { SocketProxy } from "../e2e/socket-proxy.ts";

const NORTH = "rotterdam-north";
const SOUTH = "rotterdam-south";

async function shoot(page: Page, name: string): Promise<void> {
  for (const colorScheme of ["light", "dark"] as const) {
    await page.emulateMedia({ colorScheme });
    await page.screenshot({
      path: `screenshots/${name}-${colorScheme}.png`,
      animations: "disabled",
    });
  }
}

/** The nth ship that is yet to arrive at a berth. */
async function due(board: string, berth: string, nth = 0): Promise<string> {
  const calls = Object.values((await read(board)).state.calls)
    .filter((call) => call.berth === berth && call.vessel && call.start > Date.now() / 1000)
    .sort((a, b) => a.start - b.start);
  return calls[nth]?.vessel ?? "";
}

test("planning", async ({ open }) => {
  await control("colleagues/on");
  const admin = await open("admin", [NORTH]);
  const ada = await open("ada", [NORTH]);
  const { page } = ada;
  await ada.shift(await due(NORTH, "B3"), 1);
  await expect(page.locator(".confirmed")).toBeVisible();
  await shoot(page, "confirmed");
  await page.mouse.move(700, 70);
  await expect(ada.history.getByRole("listitem").nth(10)).toBeVisible({ timeout: 90_000 });
  await expect(page.locator(".peer-drag").first()).toBeVisible();
  await page.waitForTimeout(800);
  await shoot(page, "plan");
  await control("colleagues/off");
  await admin.page.close();

  const ship = await due(NORTH, "B2");
  await ada.select(ship);
  await shoot(page, "selected");
  await ada.form.getByLabel("QC7", { exact: true }).check();
  await ada.form.getByLabel("QC1", { exact: true }).check();
  await shoot(page, "crane-warning");
  await ada.form.getByRole("button", { name: "Save" }).click();
  await page.waitForTimeout(900);
  await shoot(page, "crane-rejected");
  await page.keyboard.press("Escape");

  const [{ middle: from }, { middle: to }] = [
    await ada.hull(ship),
    await ada.hull(await due(NORTH, "B4", 1)),
  ];
  await ada.carry(from, { x: to.x + 70, y: to.y });
  await shoot(page, "dragging");
  await ada.drop();
  await page.waitForTimeout(900);
  await shoot(page, "rejected");
  await page.keyboard.press("Escape");

  await page.keyboard.press("n");
  await page.keyboard.type("Hanse Albatross");
  await shoot(page, "booking");
  await page.keyboard.press("Escape");
  for (const [key, name] of [
    ["/", "search"],
    ["f", "vessels"],
    ["?", "help"],
  ] as const) {
    await page.keyboard.press(key);
    await page.waitForTimeout(400);
    await shoot(page, name);
    await page.keyboard.press("Escape");
  }
  await page.getByRole("button", { name: "Berths and cranes" }).click();
  await shoot(page, "quay");
  await page.keyboard.press("Escape");
  for (let i = 0; i < 4; i++) await page.keyboard.press("-");
  await shoot(page, "zoomed-out");
  await page.setViewportSize({ width: 600, height: 800 });
  await page.keyboard.press("h");
  await shoot(page, "narrow");
});

test("a phone", async ({ open }) => {
  const context = { viewport: { width: 360, height: 740 } };
  const { page } = await open("admin", [NORTH], { context });
  await shoot(page, "phone");
  await page.getByRole("button", { name: "Berths and cranes" }).click();
  await shoot(page, "phone-quay");
  await page.keyboard.press("Escape");
  await page.getByRole("application").press("ArrowRight");
  await shoot(page, "phone-call");
  await page.getByRole("link", { name: "Fleet" }).click();
  await expect(page.getByTestId("token-holder")).toBeVisible();
  await shoot(page, "phone-fleet");
});

test("side by side", async ({ open }) => {
  const ada = await open("ada", [NORTH, SOUTH]);
  const ship = await ada.hull("Polar Carrier");
  const ahead = await ada.hull("Baltic Harmony", 1); // The demo leaves open water after this one.
  await ada.carry(ship.middle, {
    x: ahead.x + ahead.width + ship.width / 2 + 24,
    y: ahead.middle.y,
  });
  await shoot(ada.page, "side-by-side");
});

test("dead ends", async ({ open }) => {
  const { page } = await open("guest", [NORTH]);
  await page.goto(`${urlOf("s1")}/#board=${NORTH}&board=atlantis`);
  await expect(page.getByText("can’t be opened")).toBeVisible();
  await shoot(page, "no-such-board");
  await page.getByLabel("Sign out").click();
  await expect(page.getByRole("heading")).toBeVisible();
  await shoot(page, "sign-in");
});

test("an ended sign-in", async ({ open }) => {
  const tap = new SocketProxy();
  const { page } = await open("ada", [NORTH], { prepare: tap.prepare });
  await page.getByRole("application").press("ArrowRight");
  await tap.spoil(tokenOf("ada"));
  await expect(page.getByLabel("Connection")).toHaveText("Read-only");
  await shoot(page, "sign-in-ended");
  await page.getByRole("button", { name: "Sign in again" }).click();
  await shoot(page, "sign-in-again");
});

test("without a majority", async ({ open }) => {
  const ada = await open("ada", [NORTH]);
  const ship = await due(NORTH, "B1");
  await disturb("pause", "s3", "s4", "s5");
  await ada.shift(ship, 1);
  await shoot(ada.page, "pending");
  await expect(ada.pane().getByLabel("Connection")).toHaveText("Read-only");
  await shoot(ada.page, "read-only");
});

test("the fleet", async ({ open }) => {
  await control("colleagues/on");
  const { page } = await open("admin", [NORTH]);
  await page.getByRole("link", { name: "Fleet" }).click();
  await page.waitForTimeout(8000);
  await page.getByLabel(`Kill ${await page.getByTestId("token-holder").innerText()}`).click();
  await page.waitForTimeout(8000);
  await shoot(page, "fleet");
  await disturb("pause", "s3");
  await disturb("cut-off", "s5");
  await page.waitForTimeout(10_000);
  await shoot(page, "fleet-in-trouble");
  await disturb("kill", ...SERVERS);
  await page.reload();
  await expect(page.getByLabel("Restart s1")).toBeVisible();
  await shoot(page, "fleet-all-killed");
  await control("colleagues/off");
});

test("800 servers", async ({ open }) => {
  const { page } = await open("admin", [NORTH], { prepare: largeFleet });
  await page.getByRole("link", { name: "Fleet" }).click();
  await page.waitForTimeout(20_000);
  await shoot(page, "fleet-800");
  await page.getByRole("button", { name: "p99" }).click();
  await shoot(page, "fleet-800-p99");
});

test("the past and the catalog", async ({ open }) => {
  const [first, second] = Object.values((await read(NORTH)).state.calls).filter(
    (call) => call.vessel && call.start > Date.now() / 1000,
  ) as [Call, Call];
  const { seq } = await read(NORTH);
  await edit(
    NORTH,
    [{ op: "amend", id: first.id, set: { note: "Pilot at 6", cranes: [] } }],
    "ben",
  );
  await edit(NORTH, [{ op: "cancel", id: second.id }], "ben");
  const admin = await open("admin", [NORTH]);
  const { page } = admin;
  const dialog = page.getByRole("dialog");

  await admin.button(`See the plan after edit ${seq}`).click();
  await expect(admin.button("Put back…")).toBeVisible();
  await shoot(page, "past-plan");
  await admin.button("Put back…").click();
  await expect(admin.button("Put back")).toBeVisible();
  await shoot(page, "put-back");
  await page.keyboard.press("Escape");
  await admin.button("Past plans, import, export and copies").click();
  await shoot(page, "plan-tools");
  await dialog
    .getByLabel("Import a CSV file")
    .setInputFiles({ name: "week.csv", mimeType: "text/csv", buffer: Buffer.from("id,berth\n") });
  await expect(dialog.getByRole("alert")).toBeVisible();
  await shoot(page, "import-refused");
  await page.keyboard.press("Escape");
  await admin.button("Find a vessel").click();
  await page.keyboard.type(second.vessel.slice(0, 4));
  await expect(dialog).toContainText("on other boards");
  await shoot(page, "find-anywhere");
  await page.keyboard.press("Escape");
  await admin.button("Labels and deletion").click();
  await admin.button("Delete the board…").click();
  await shoot(page, "deleting");
  await admin.button("Delete Rotterdam North").click();
  await expect(admin.button("Bring it back")).toBeVisible();
  await shoot(page, "deleted");
  await admin.button("Bring it back").click();
  await expect(admin.pane().getByLabel("Connection")).toHaveText("Live");
});
