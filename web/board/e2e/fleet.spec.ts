import { expect } from "@playwright/test";
import { CONTROLS, createQuay, edit, read, SERVERS, tokenOf } from "./cluster.ts";
import { largeFleet } from "./large-fleet.ts";
import { test } from "./planner.ts";

test("the token holder is killed and wiped by its buttons, and ends with the same hash", async ({
  open,
}) => {
  const board = await createQuay("disturbed", { servers: SERVERS.toReversed() });
  const { page } = await open("admin", [board]);
  await page.getByRole("link", { name: "Fleet" }).click();
  const holder = page.getByTestId("token-holder");
  const group = page.getByRole("region", { name: "Board", exact: true });
  await expect(holder).toHaveText(/^s\d$/);
  const victim = await holder.innerText();

  await page.getByLabel(`Kill ${victim}`).click();
  await expect(holder).toHaveText(new RegExp(`^(?!${victim})s\\d$`));
  await expect(page.getByRole("region", { name: "Servers up" })).toContainText("4 of 5");
  await edit(board, [{ op: "cancel", id: "p" }]);
  await page.getByLabel(`Cut off ${victim}`).click();
  await expect(page.getByLabel(`Heal ${victim}`)).toBeVisible();
  await page.getByLabel(`Wipe ${victim}`).click();
  await expect(page.getByLabel(`Kill ${victim}`)).toBeVisible();
  await page.getByLabel(`Wipe ${SERVERS.find((server) => server !== victim)}`).click();
  await expect(page.getByRole("alert")).toContainText(`${victim} has not caught up`);
  await page.getByLabel(`Heal ${victim}`).click();

  const { hash } = await read(board);
  await expect(
    group.getByRole("row").filter({ hasText: `Member2${hash.slice(0, 8)}` }),
  ).toHaveCount(5);
  await expect(group.getByLabel("agrees")).toHaveCount(5);
});

test("a board without its majority is listed with whom it waits for", async ({ open }) => {
  const board = await createQuay("troubled", { replicas: 3, servers: ["s3", "s4", "s5"] });
  const { page } = await open("admin", [board]);
  await page.getByRole("link", { name: "Fleet" }).click();
  const trouble = page.getByRole("listitem").filter({ hasText: board });

  await page.getByLabel("Pause s4").click();
  await page.getByLabel("Cut off s5").click();
  await expect(trouble).toHaveText(
    new RegExp(`^${board}s\\d can’t reach s4, s5\\..*Out of reach$`),
  );

  await page.getByLabel("Resume s4").click();
  await page.getByLabel("Heal s5").click();
  await expect(trouble).toHaveCount(0);
});

test("figures that are not renewed show their age, and stop saying that all is well", async ({
  open,
}) => {
  const { page } = await open("admin", ["rotterdam-north"]);
  await page.getByRole("link", { name: "Fleet" }).click();
  const boards = page.getByRole("region", { name: "Boards", exact: true });
  await expect(boards).toContainText("All taking edits");

  // A paused server accepts the request, and never answers it.
  await page.context().route("**/v1/status*", () => {});

  await expect(boards).toContainText(/None in trouble \d+ s ago/);
  await expect(page.getByRole("timer").first()).toHaveText(/As of ([3-9]|\d\d) s ago/);
  await expect(page.getByText("Every board has its majority")).toHaveCount(0);
});

test("among 800 servers, those that need a look come first", async ({ open }) => {
  const { page } = await open("admin", ["rotterdam-north"], { prepare: largeFleet });
  await page.getByRole("link", { name: "Fleet" }).click();
  const names = page.getByRole("region", { name: "Servers", exact: true }).getByRole("rowheader");

  await page.getByRole("button", { name: "p99" }).click();

  await expect(page.locator(".tiles .tile")).toHaveCount(800);
  await expect(names).toHaveCount(12);
  await expect(names).toContainText(["s212", "s213", "s214", "s215", "s656", "s518"]);
  await expect(page.getByLabel("Kill s1")).toHaveCount(0);
});

test("a planner gets neither the fleet page nor the controls", async ({ open, request }) => {
  const { page } = await open("ada", ["rotterdam-north"]);
  await expect(page.getByRole("link")).toHaveText(["Berth plan"]);
  const headers = { authorization: `Bearer ${tokenOf("ada")}` };
  expect((await request.post(`${CONTROLS}/dev/servers/s1/kill`, { headers })).status()).toBe(403);
});
