/** A failure never shows as an empty or a green result, and what is out of reach is not called dead. */

import { expect, type Page } from "@playwright/test";
import { api, createQuay, disturb, expiredTokenOf, SERVERS } from "./cluster.ts";
import { type Open, test } from "./planner.ts";
import { SocketProxy } from "./socket-proxy.ts";

const region = (page: Page, name: string) => page.getByRole("region", { name, exact: true });

async function fleetWith(open: Open, board: string): Promise<Page> {
  const { page } = await open("admin", [board]);
  await page.getByRole("link", { name: "Fleet" }).click();
  await expect(region(page, "Board").getByText("Member").first()).toBeVisible();
  return page;
}

test("a board whose majority is behind a cut is not called dead", async ({ open }) => {
  const board = await createQuay("behind-a-cut", { replicas: 3, servers: ["s3", "s4", "s5"] });
  const page = await fleetWith(open, board);

  await disturb("cut-off", "s4", "s5");

  await expect(page.getByRole("listitem").filter({ hasText: board })).toContainText(
    /can’t reach s4, s5. It may be working there.*Out of reach/,
  );
  await expect(region(page, "Board")).toContainText("one side’s view");
  await expect(region(page, "Boards")).toContainText("out of reach");
});

test("a board that cannot have a majority anywhere is called so", async ({ open }) => {
  const page = await fleetWith(open, "rotterdam-north");
  const troubles = [{ board: "halted", problem: "no_majority", waitingFor: ["s4", "s5"] }];
  const json = { ...(await api<object>("GET", "/v1/status")), troubles };

  await page.context().route("**/v1/status*", (route) => route.fulfill({ json }));

  await expect(region(page, "Boards in trouble")).toContainText(
    "haltedwaits for s4, s5No majority",
  );
  await expect(region(page, "Boards")).toContainText("1 in trouble");
});

test("slow servers are marked, with the boards that wait for them", async ({ open }) => {
  const page = await fleetWith(open, "rotterdam-north");
  const status = await api<{ servers: object[] }>("GET", "/v1/status");
  const servers = status.servers.map((server) => ({ ...server, health: "up" }));
  const slowBoards = [{ board: "rotterdam-north", servers: ["s2", "s3"] }];
  const json = { ...status, servers, silent: [], troubles: [], slow: ["s2", "s3"], slowBoards };

  await page.context().route("**/v1/status*", (route) => route.fulfill({ json }));

  const rows = region(page, "Servers").getByRole("row");
  await expect(rows.filter({ hasText: "Slow" })).toContainText(["s2", "s3"]);
  await expect(region(page, "Servers up")).toContainText("2 slow");
  await expect(region(page, "Boards")).toContainText("1 slow");
  await expect(region(page, "Boards in trouble")).toContainText("rotterdam-northslowed by s2, s3");
});

test("a new board is found at once, and a deleted one is not shown as well", async ({ open }) => {
  const page = await fleetWith(open, "rotterdam-north");
  // No list may be renewed only because it has grown old.
  await page.clock.setFixedTime(Date.now());
  await page.keyboard.press("/");
  await expect(page.getByRole("option").first()).toBeVisible();
  await page.keyboard.press("Escape");
  const board = await createQuay("brand-new");

  await page.keyboard.press("/");
  await page.keyboard.type("brand new");
  await page.getByRole("option", { name: "Brand New" }).click();
  await expect(region(page, "Board")).toContainText(/Brand New.*Member/);

  await api("DELETE", `/v1/boards/${board}`);
  await expect(region(page, "Board")).toContainText("This board is deleted");
  await expect(region(page, "Board").locator(".good")).toHaveCount(0);

  await api("DELETE", `/v1/boards/${board}?purge=true`);
  await expect(region(page, "Board")).toContainText("There is no such board");
  await expect(region(page, "Board").locator(".good")).toHaveCount(0);
});

test("a token that expires on the fleet page is no outage", async ({ open }) => {
  const page = await fleetWith(open, "rotterdam-north");
  const headers = { authorization: `Bearer ${expiredTokenOf("admin")}` };

  await page
    .context()
    .route(/\/v1\/(status|boards)/, (route) =>
      route.continue({ headers: { ...route.request().headers(), ...headers } }),
    );

  await expect(page.getByRole("main")).toContainText(/Sign in again to see the fleet.*expired/);
  await expect(page.getByText("No server answers")).toHaveCount(0);
});

test("when no server answers, nothing on the fleet page is up or green, and no board is denied", async ({
  open,
}) => {
  const page = await fleetWith(open, "rotterdam-north");
  await page.keyboard.press("/");
  await expect(page.getByRole("option").first()).toBeVisible();

  await page.context().route("**/v1/**", (route) => route.abort());

  await page.keyboard.type("unheard of");
  await expect(page.getByRole("dialog")).toContainText("The boards can’t be listed now");
  await page.keyboard.press("Escape");
  await expect(page.getByText("No server answers")).toBeVisible();
  await expect(region(page, "Servers up")).not.toContainText("of 5");
  await expect(page.getByRole("main").locator(".good")).toHaveCount(0);
});

test("a history that cannot be read says so, and then fills", async ({ open }) => {
  const board = await createQuay("unread", { replicas: 3, servers: ["s3", "s4", "s5"] });
  const proxy = new SocketProxy();
  const ada = await open("ada", [board], {
    prepare: proxy.prepare,
    context: { viewport: { width: 1200, height: 860 } },
  });
  proxy.cutAll();
  await expect(ada.pane().getByLabel("Connection")).toHaveText("Read-only");

  await ada.button("History").click();
  await expect(ada.history).toContainText("The history can’t be read now");
  await ada.button("Find a vessel").click();
  await ada.page.keyboard.type("Skua");
  await expect(ada.page.getByRole("dialog")).toContainText("a match may be missing");

  proxy.reachable = SERVERS;
  await expect(ada.history).toContainText("booked 2 calls");
});

for (const next of ["an outage", "another edit"]) {
  test(`the news that earlier edits were saved ends with ${next}`, async ({ open }) => {
    const board = await createQuay(`good-news-${next.length}`);
    const proxy = new SocketProxy();
    const ada = await open("ada", [board], { prepare: proxy.prepare });
    proxy.delayEdits();
    await ada.shift("Aurora", 2);
    await ada.reloadWith(1, proxy);
    const notices = region(ada.page, "Notices");
    await expect(notices).toContainText("Saved 1 edit");
    await ada.expectCaughtUp(board, 2);

    proxy.delayEdits();
    if (next === "an outage") proxy.cutAll();
    else await ada.shift("Petrel", 2);

    await expect(notices).toBeEmpty();
  });
}
