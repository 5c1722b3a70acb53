import { expect } from "@playwright/test";
import { api, createBoard, createQuay, hour } from "./cluster.ts";
import { test } from "./planner.ts";

test("a board is made, labelled, deleted and brought back", async ({ open }) => {
  const admin = await open("admin", [await createQuay("first")]);
  const { page } = admin;
  const name = `Maasvlakte ${Date.now()}`;
  const id = name.toLowerCase().replace(" ", "-");

  await admin.button("New board").click();
  await page.getByLabel("Name of the new board").fill(name);
  await admin.button("Make the board").click();
  await expect(admin.pane()).toContainText("This board has no berths yet");
  const ada = await open("ada", ["rotterdam-north"]);
  await expect(ada.button("New board")).toHaveCount(0);
  await ada.page.evaluate((board) => location.assign(`#board=${board}`), id);
  await expect(ada.pane()).toContainText("This board has no berths yet");

  await admin.button("Labels and deletion").click();
  await page.getByLabel("Label", { exact: true }).fill("owner");
  await page.getByLabel("Value").fill(`<b>${id}`);
  await admin.button("Set the label").click();
  await expect(page.getByRole("list", { name: "Labels" })).toContainText(`owner: <b>${id}`);
  await admin.button("Delete the board…").click();
  await admin.button(`Delete ${name}`).click();
  await expect(ada.pane()).toContainText("Somebody who manages it can bring it back");

  await page.evaluate(() => location.assign("#board=rotterdam-north"));
  await admin.button("Find a board").click();
  await page.keyboard.type(`owner:<b>${id}`);
  await expect(page.getByRole("option")).toContainText([`Deletedowner: <b>${id}`]);
  await page.keyboard.press("Enter");
  await admin.button("Bring it back").click();

  await expect(admin.pane()).toContainText("This board has no berths yet");
  await expect(ada.pane()).toContainText("This board has no berths yet");
  expect(await api("GET", `/v1/boards/${id}`)).toMatchObject({ labels: { owner: `<b>${id}` } });
});

test("a new board cannot take the name of one that the page has made", async ({ open }) => {
  const init = { berths: [], cranes: [] };
  await api("PUT", "/v1/boards/taken", { app: "berth-plan", init });
  const admin = await open("admin", ["rotterdam-north"]);

  await admin.button("New board").click();
  await admin.page.getByLabel("Name of the new board").fill("Taken");
  await admin.button("Make the board").click();

  await expect(admin.page.getByRole("dialog")).toContainText("already a board of that name");
});

test("a deletion that is under way says that it cannot be called off", async ({ open }) => {
  const admin = await open("admin", [await createQuay("too-late")]);
  await admin.button("Labels and deletion").click();
  await admin.button("Delete the board…").click();
  await admin.page.context().setOffline(true);

  await admin.button("Delete Too Late").click();

  await expect(admin.page.getByRole("dialog")).toContainText("does not call it off");
  await expect(admin.button("Keep the board")).toBeDisabled();
});

test("a what-if copy is marked, and gives no ship to a real board", async ({ open }) => {
  const [copy, real] = [await createQuay("marked-trial"), await createBoard("unmarked", [])];
  await api("PATCH", `/v1/boards/${copy}/labels`, { copiedFrom: "marked@1" });
  const ada = await open("ada", [copy, real]);
  await expect(ada.pane()).toContainText("What-if copy");
  await ada.select("Aurora");

  await ada.button("Move to Unmarked").click();

  await expect(ada.alert).toContainText("Marked Trial is a what-if copy");
  await ada.expectCaughtUp(copy, 1);
});

test("a vessel is found on a board that is not open", async ({ open }) => {
  const vessel = `Zeehond ${Date.now()}`;
  const call = { id: "z", vessel, berth: "B1", start: hour(300), end: hour(310) };
  const far = await createBoard("far-away", [call]);
  const ada = await open("ada", [await createQuay("near")]);

  await ada.find(vessel);

  await expect(ada.page).toHaveURL(new RegExp(`#board=${far}$`));
  await expect(ada.ship(vessel)).toBeInViewport();
});
