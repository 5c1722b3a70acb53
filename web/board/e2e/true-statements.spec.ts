import { expect } from "@playwright/test";
import {
  api,
  createBoard,
  createQuay,
  disturb,
  edit,
  hour,
  moveCall,
  SERVERS,
  tokenOf,
  tokenWith,
} from "./cluster.ts";
import { test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

const gannet = { id: "g", berth: "B1", start: hour(4), end: hour(16) };

test("a board is made although the first answer is lost", async ({ open }) => {
  const admin = await open("admin", ["rotterdam-north"]);
  let losses = 1;
  await admin.page.route("**/v1/boards/fresh", async (route) => {
    if (route.request().method() !== "PUT" || losses-- <= 0) return route.continue();
    await route.fetch();
    await route.abort();
  });

  await admin.button("New board").click();
  await admin.page.getByLabel("Name of the new board").fill("Fresh");
  await admin.button("Make the board").click();

  await expect(admin.page).toHaveURL(/board=fresh/);
});

test("a search finds a field here, marks a copy, and says how other boards match", async ({
  open,
}) => {
  const own = await createBoard("sought", [
    { ...gannet, vessel: "Gannet", fields: { imo: "9321483" } },
  ]);
  const copy = await createBoard("sought-trial", [{ ...gannet, vessel: "MSC Shearwater" }]);
  await api("PATCH", `/v1/boards/${copy}/labels`, { copiedFrom: "sought@1" });
  const { page } = await open("ada", [own]);
  await page.keyboard.press("f");
  const dialog = page.getByRole("dialog");

  await dialog.getByRole("combobox").fill("imo:9321483");
  await expect(dialog.getByRole("option")).toContainText("Gannet");
  await dialog.getByRole("combobox").fill("Shearwater");
  await expect(dialog).toContainText("only the start of a vessel’s name");
  await dialog.getByRole("combobox").fill("MSC Shearwater");
  await expect(dialog.getByRole("option")).toContainText("What-if copy");
});

test("a preview says that the sign-in has ended, and sends nothing", async ({ open }) => {
  const board = await createQuay("lapsing");
  await edit(board, [{ op: "cancel", id: "p" }]);
  const tap = new SocketProxy();
  const ada = await open("ada", [board], { prepare: tap.prepare });
  await ada.button("See the plan after edit 1").click();
  await ada.button("Put back…").click();
  await expect(ada.button("Put back")).toBeEnabled();

  await tap.spoil(tokenOf("ada"));

  await expect(ada.page.getByRole("dialog")).toContainText("Your sign-in has ended");
  await expect(ada.button("Put back")).toBeDisabled();
});

test("what a user has no right to do says so, and leaves nothing behind", async ({ open }) => {
  const [east, west] = [await createQuay("own-east"), await createBoard("other-west", [])];
  await moveCall(east, "a", west, gannet);
  const guest = await open("guest", [east]);
  await guest.button("See the plan after edit 1").click();
  await expect(guest.button("Put back…")).toHaveAttribute("title", /no right to write own-east/);

  const ines = await open(undefined, []);
  const token = tokenWith({ read: ["own-*", "other-*"], write: ["own-*"], create: ["*"] });
  await ines.page.goto(`${ines.page.url().replace(/#.*/, "")}?#token=${token}&board=${east}`);
  await ines.button("See the plan after edit 2").click();
  await ines.button("Undo this edit…").click();
  await expect(ines.alert).toContainText("no right to write other-west");
  await expect(ines.button("Undo the edit")).toBeDisabled();
  await ines.page.keyboard.press("Escape");

  await ines.button("Past plans, import, export and copies").click();
  await ines.page.getByLabel("Try things out on a copy named").fill("unreadable");
  await ines.button("Copy…").click();
  await expect(ines.alert).toContainText("This can’t be done");
  await expect(api("GET", "/v1/boards/unreadable")).rejects.toThrow(/no board/);
});

test("the page does not say that no server answers once some are back", async ({ open }) => {
  const ada = await open("ada", [await createQuay("outage")]);
  await disturb("kill", ...SERVERS);
  await expect(ada.pane()).toContainText("No server answers");

  await disturb("restart", "s1", "s2");

  await expect(ada.pane()).toContainText("Cut off from this board’s majority");
});
