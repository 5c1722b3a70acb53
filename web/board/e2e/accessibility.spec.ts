import { expect } from "@playwright/test";
import { expectAccessible } from "./axe.ts";
import { createQuay, edit } from "./cluster.ts";
import { largeFleet } from "./large-fleet.ts";
import { test } from "./planner.ts";

// Colours do not depend on the width, so each width is checked in one of the two colour schemes.
for (const [device, viewport, colorScheme] of [
  ["desktop", { width: 1440, height: 860 }, "light"],
  ["phone", { width: 360, height: 740 }, "dark"],
] as const) {
  test(`axe-core finds no fault on a ${device}`, async ({ open }) => {
    const board = await createQuay(`axe-${device}`);
    await edit(board, [{ op: "amend", id: "a", set: { fields: { IMO: "9321483" } } }]);
    const context = { viewport, colorScheme, reducedMotion: "reduce" } as const;
    const admin = await open("admin", [board], { context });
    const { page } = admin;
    await expect(admin.ship("Aurora")).toBeAttached();
    if (device === "desktop") await expect(admin.history).toContainText("Aurora");
    await expectAccessible(page, "the plan");
    if (device === "phone") {
      await page.keyboard.press("h");
      await expect(admin.history).toContainText("Aurora");
      await expectAccessible(page, "the history");
      await page.keyboard.press("h");
    }
    for (const name of ["Find a board", "Find a vessel", "Shortcuts", "Berths and cranes"]) {
      await page.getByRole("button", { name }).click();
      await expectAccessible(page, name);
      await page.keyboard.press("Escape");
      await expect(page.locator("dialog")).toHaveCount(0);
    }
    await page.getByRole("application").press("ArrowRight");
    await expect(admin.form).toBeVisible();
    await expectAccessible(page, "a call");
    await page.getByRole("button", { name: "Book a call" }).click();
    await expectAccessible(page, "a call that is not on the chart yet");

    await page.getByRole("link", { name: "Fleet" }).click();
    await expect(page.getByTestId("token-holder")).toBeVisible();
    await expectAccessible(page, "the fleet");
    await largeFleet(page);
    await page.reload();
    await expect(page.locator(".tiles .tile")).toHaveCount(800);
    await expect(page.getByRole("region", { name: "Kept copies" })).toContainText("riga on s90");
    await expectAccessible(page, "a large fleet");

    await page.getByLabel("Sign out").click();
    await expect(page.getByRole("heading")).toHaveText(["Sign in to Tessera"]);
    await expectAccessible(page, "the sign-in page");
  });
}
