import { expect } from "@playwright/test";
import { createQuay, edit } from "./cluster.ts";
import { test } from "./planner.ts";

test("the fleet page explains the slowest edits of all servers", async ({ open }) => {
  const board = await createQuay("timed");
  await edit(board, [{ op: "cancel", id: "p" }]);
  const { page } = await open("admin", [board]);
  await page.getByRole("link", { name: "Fleet" }).click();
  const card = page.getByRole("region", { name: "Slowest edits" });

  await card.getByRole("button", { name: "Explain them" }).click();

  await expect(card.getByRole("listitem").first()).toContainText(/on s\d, it mostly waited for /);
  await expect(card.getByRole("status")).toHaveText(
    "From the last five minutes, on 5 of 5 servers.",
  );
});

test("it does not take silent servers for servers without slow edits", async ({ open }) => {
  const { page } = await open("admin", ["rotterdam-north"]);
  await page.getByRole("link", { name: "Fleet" }).click();
  await page.context().route(/edit-times/, (route) => route.abort());
  const card = page.getByRole("region", { name: "Slowest edits" });

  await card.getByRole("button", { name: "Explain them" }).click();

  await expect(card.getByRole("status")).toHaveText("No server answered.");
});

test("it blames a server that is slow now only for a recent edit", async ({ open }) => {
  const { page } = await open("admin", ["rotterdam-north"]);
  const slow = (board: string, ageMs: number) => {
    return { time: Date.now() - ageMs, board, confirmed: true, micros: ageMs, stageMicros: {} };
  };
  await page.context().route(/\/v1\/status/, async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, slow: ["s3"] } });
  });
  await page
    .context()
    .route(/edit-times/, (route) =>
      route.fulfill({ json: { server: "s3", slowest: [slow("old", 240_000)] } }),
    );
  await page.getByRole("link", { name: "Fleet" }).click();
  await expect(page.getByText("Slow", { exact: true }).first()).toBeVisible();
  const card = page.getByRole("region", { name: "Slowest edits" });

  await card.getByRole("button", { name: "Explain them" }).click();
  await expect(card.getByRole("listitem").first()).toContainText("old");
  await expect(card).not.toContainText("s3 is slow");

  await page
    .context()
    .route(/edit-times/, (route) =>
      route.fulfill({ json: { server: "s3", slowest: [slow("new", 1)] } }),
    );
  await card.getByRole("button", { name: "Look again" }).click();
  await expect(card).toContainText("s3 is slow");
});
