import { expect } from "@playwright/test";
import { api, createBoard, createQuay, edit, expectCall, hour, read, urlOf } from "./cluster.ts";
import { PX_PER_HOUR, test } from "./planner.ts";

test("two planners race for one crane, and one wins", async ({ open }) => {
  const board = await createQuay("race");
  const racers = [
    { planner: await open("ada", [board], { through: "s1" }), id: "a", vessel: "Aurora" },
    { planner: await open("ben", [board], { through: "s2" }), id: "p", vessel: "Petrel" },
  ];
  for (const { planner, vessel } of racers) {
    await planner.select(vessel);
    await planner.form.getByLabel("QC2", { exact: true }).check();
  }

  await Promise.all(racers.map(({ planner }) => planner.page.keyboard.press("Enter")));

  await expect.poll(async () => (await read(board)).seq).toBe(2);
  const { calls } = (await read(board)).state;
  const winners = racers.filter(({ id }) => calls[id]?.cranes.includes("QC2"));
  expect(winners).toHaveLength(1);
  for (const racer of racers) {
    const { alert } = racer.planner;
    if (racer === winners[0]) await expect(alert).toHaveCount(0);
    else await expect(alert).toContainText(`Crane QC2 is taken${winners[0]?.vessel} has it`);
  }
  for (const { planner } of racers) await planner.expectCaughtUp(board, 2);
});

test("a ship is moved, resized and given another crane by hand", async ({ open }) => {
  const board = await createQuay("by-hand");
  const ada = await open("ada", [board]);

  const { middle } = await ada.hull("Aurora");
  await ada.carry(middle, { x: middle.x + 20 * PX_PER_HOUR, y: await ada.lane("B3") });
  await ada.drop();
  await expectCall(board, "a", { berth: "B3", start: hour(24), end: hour(36), cranes: ["QC5"] });
  await ada.expectCaughtUp(board, 2);

  const hull = await ada.hull("Aurora");
  const bow = { x: hull.x + hull.width - 4, y: hull.middle.y };
  await ada.carry(bow, { ...bow, x: bow.x + 3 * PX_PER_HOUR });
  await ada.drop();
  await expectCall(board, "a", { start: hour(24), end: hour(39) });

  const { x } = hull.middle;
  await ada.carry({ x, y: await ada.lane("QC5") }, { x, y: await ada.lane("QC2") });
  await ada.drop();
  await expectCall(board, "a", { cranes: ["QC2"] });

  await ada.select("Aurora");
  await ada.page.mouse.click(x, await ada.lane("QC6"));
  await expectCall(board, "a", { cranes: ["QC2", "QC6"] });

  await ada.page.mouse.dblclick(x, await ada.lane("B1"));
  await ada.form.getByLabel("Note").fill("Dredging");
  await ada.form.getByRole("button", { name: "Book" }).click();
  await expect(ada.ship("Closed: Dredging")).toHaveAccessibleName(/berth B1/);
  await ada.expectCaughtUp(board, 6);
});

test("a rejected ship slides back, and the page points at what it hit", async ({ open }) => {
  const board = await createQuay("rebound");
  const ada = await open("ada", [board]);
  const before = await ada.hull("Aurora");

  // A busy browser may draw no frame while the ship slides, so its animations are recorded.
  const slides = await ada.ship("Aurora").evaluateHandle((ship) => {
    const finished: Animation[] = [];
    const { animate } = Element.prototype;
    Element.prototype.animate = function (...args) {
      const animation = animate.apply(this, args);
      animation.onfinish = () => ship.contains(this) && finished.push(animation);
      return animation;
    };
    return finished;
  });

  await ada.carry(before.middle, (await ada.hull("Petrel")).middle);
  await ada.drop();

  await expect(ada.alert).toContainText("Berth B2 is takenPetrel has it");
  await expect(ada.ship("Petrel")).toHaveClass(/\bhit\b/);
  await expect.poll(() => slides.evaluate(({ length }) => length)).toBeGreaterThan(0);
  await expect.poll(() => ada.hull("Aurora")).toEqual(before);
  await ada.expectCaughtUp(board, 1);
});

test("a crowded plan can be scrolled, zoomed out, and still edited", async ({ open }) => {
  const calls = Array.from({ length: 300 }, (_, i) => ({
    id: `c${i}`,
    vessel: `Trader ${i}`,
    berth: `B${1 + (i % 3)}`,
    start: hour(4 * i),
    end: hour(4 * i + 10),
  }));
  const board = await createBoard("crowded", calls);
  const ada = await open("ada", [board]);
  const { mouse, keyboard } = ada.page;
  const { middle } = await ada.hull("Trader 9");

  await mouse.move(middle.x, middle.y);
  await mouse.wheel(12 * PX_PER_HOUR, 0);
  await expect.poll(async () => (await ada.hull("Trader 12")).middle.x).toBeCloseTo(middle.x, -1);
  await keyboard.down("Control");
  await mouse.wheel(0, 2000);
  await keyboard.up("Control");
  await expect(ada.pane().locator(".crowd")).toBeVisible();

  // Zooming kept the ship that was under the pointer there.
  await ada.carry(middle, { ...middle, x: middle.x - 200 });
  await ada.drop();
  await ada.expectCaughtUp(board, 2);
  expect((await read(board)).state.calls.c12?.end).toBeLessThan(hour(0));
});

test("dragging a ship across is one edit: both boards change, or neither", async ({ open }) => {
  const east = await createQuay("east");
  const west = await createBoard("west", [
    { id: "t", vessel: "Tern", berth: "B1", start: hour(4), end: hour(16) },
  ]);
  const ada = await open("ada", [east, west]);
  const [aurora, tern] = [await ada.hull("Aurora"), await ada.hull("Tern", 1)];

  await ada.carry(aurora.middle, tern.middle);
  await ada.drop();
  await expect(ada.alert).toContainText("Tern has it");
  await expect.poll(() => ada.hull("Aurora")).toEqual(aurora);
  await ada.expectCaughtUp(east, 1);
  await ada.expectCaughtUp(west, 1, 1);

  await ada.carry(aurora.middle, { x: tern.middle.x, y: await ada.lane("B2", 1) });
  await ada.drop();
  await ada.expectCaughtUp(east, 2);
  await ada.expectCaughtUp(west, 2, 1);
  await expect(ada.ship("Aurora")).toHaveCount(0);
  await expectCall(west, "a", { vessel: "Aurora", berth: "B2", start: hour(4) });
  expect(await api("GET", `/v1/boards/${east}/history?after=1`)).toMatchObject({
    events: [{ subject: "Ada", with: [west], ops: [{ op: "cancel", id: "a" }] }],
  });

  await ada.page.getByLabel("Undo").click();
  await expectCall(east, "a", { berth: "B1", cranes: ["QC1"] });
  await expect(ada.ship("Aurora", 1)).toHaveCount(0);
});

test("everything can be done by keyboard", async ({ open }) => {
  const [board, other] = [await createBoard("keys", []), await createBoard("keys-beside", [])];
  const ada = await open("ada", [board]);
  const { keyboard } = ada.page;
  const press = async (...keys: string[]) => {
    for (const key of keys) await keyboard.press(key);
  };

  await press("n");
  await expect(ada.form.getByLabel("Vessel")).toBeFocused();
  await keyboard.type("Skua\n");
  await expect(ada.form.getByRole("heading")).toHaveText("Skua");
  const [booked] = Object.values((await read(board)).state.calls);
  const { id = "", start = 0, end = 0 } = booked ?? {};

  await press(
    "Escape",
    "ArrowRight",
    "Shift+ArrowRight",
    "Shift+ArrowRight",
    "Shift+ArrowDown",
    "]",
    "{",
  );
  await expectCall(board, id, {
    berth: "B2",
    start: start + 1800,
    end: end + 5400,
    cranes: ["QC3", "QC4"],
  });

  await press("c");
  await expect(ada.form.getByLabel("QC1")).toBeFocused();
  await press("Space", "Enter");
  await expectCall(board, id, { cranes: ["QC1", "QC3", "QC4"] });

  await press("s");
  await keyboard.type("beside");
  await expect(ada.page.getByRole("option", { name: "Keys Beside" })).toBeVisible();
  await press("Enter");
  await expect(ada.pane(1).getByLabel("Connection")).toHaveText("Live");
  await press("m");
  await expectCall(other, id, { vessel: "Skua" });

  await press("Delete");
  await ada.expectCaughtUp(other, 2, 1);
  expect((await read(other)).state.calls).toEqual({});
  expect((await read(board)).state.calls).toEqual({});
});

test("Escape ends a dialog at once, so that it cannot take the focus back later", async ({
  open,
}) => {
  const { page } = await open("ada", [await createQuay("escape")]);
  // The browser sends this event with its next frame, which may be after the planner's next key.
  await page.evaluate(() => addEventListener("close", (event) => event.stopPropagation(), true));
  const opener = page.getByRole("button", { name: "Shortcuts" });
  await opener.click();
  await expect(page.getByRole("dialog")).toBeVisible();

  await page.keyboard.press("Escape");

  await expect(page.locator("dialog")).toHaveCount(0);
  await expect(opener).toBeFocused();
});

test("undo takes back one's own edits, and never a colleague's", async ({ open }) => {
  const board = await createQuay("undo");
  const ada = await open("ada", [board]);
  await ada.shift("Aurora", 2);
  await ada.expectCaughtUp(board, 2);
  await ada.shift("Aurora", 3);
  await ada.expectCaughtUp(board, 3);
  await edit(board, [{ op: "amend", id: "p", set: { note: "Two tugs" } }], "ben");

  await ada.page.keyboard.press("Control+z");
  await ada.page.keyboard.press("Control+z");
  await expectCall(board, "a", { start: hour(4) });
  await expectCall(board, "p", { note: "Two tugs" });
  await ada.page.keyboard.press("Control+y");
  await expectCall(board, "a", { start: hour(6) });

  await edit(board, [{ op: "amend", id: "a", set: { start: hour(7) } }], "ben");
  await ada.expectCaughtUp(board, 8);
  await ada.page.keyboard.press("Control+z");
  await expect(ada.alert).toContainText("Aurora has been changed meanwhile");
  await ada.expectCaughtUp(board, 8);
  await expect(ada.history.getByRole("listitem").filter({ hasText: "Ben" })).toHaveText([
    /Ben amended Aurora.*arrives/,
    /Ben amended Petrel.*Two tugs/,
  ]);
  await expect(ada.history.getByText("Ada moved Aurora")).toHaveCount(5);
});

test("a colleague's cursor and drag show through another server, and are not logged", async ({
  open,
}) => {
  const board = await createQuay("presence");
  const ada = await open("ada", [board], { through: "s1" });
  const ben = await open("ben", [board], { through: "s3" });
  const { middle, y } = await ada.hull("Aurora");
  const to = { x: middle.x + 30 * PX_PER_HOUR, y: middle.y };

  await ada.carry(middle, to);

  const cursor = ben.page.locator(".peer-cursor");
  await expect(cursor).toHaveText("Ada");
  await expect
    .poll(async () => Math.abs(((await cursor.boundingBox())?.x ?? 0) - to.x))
    .toBeLessThan(2);
  expect((await ben.page.locator(".peer-drag path").boundingBox())?.y).toBeCloseTo(y, -1);

  await ada.page.keyboard.press("Escape");
  await expect(ben.page.locator(".peer-drag")).toHaveCount(0);
  await expect(cursor, "the cursor outlasts the drag").toHaveText("Ada");
  await ada.page.close();
  await expect(ben.pane().getByRole("img", { name: "Ada" })).toHaveCount(0);
  await ben.expectCaughtUp(board, 1);
});

test("markup is shown as text, and a reader can change nothing", async ({ open }) => {
  const [vessel, note, berth] = [
    "<img src=x onerror=alert(1)>",
    "<script>alert(2)</script>",
    "<u>B",
  ];
  const board = await createBoard(
    "markup",
    [{ id: "m", vessel, note, berth, start: hour(2), end: hour(70) }],
    {
      init: { berths: [berth] },
    },
  );
  const guest = await open("guest", [board]);

  await expect(guest.ship(vessel)).toContainText(vessel);
  await expect(guest.ship(vessel)).toContainText(note);
  await expect(guest.history).toContainText(vessel);
  await expect(guest.page.getByText("<i>Guest</i>")).toBeVisible();
  await guest.select(vessel);
  await expect(guest.form.getByRole("heading")).toHaveText(vessel);
  await expect(guest.page.locator("main img, main script, main u, .top i")).toHaveCount(0);

  await expect(guest.form.getByLabel("Note")).toBeDisabled();
  await expect(guest.page.getByRole("button", { name: "Book a call" })).toBeDisabled();
});

test("a board is found among 20,000 by typing", async ({ open }) => {
  const board = await createQuay("port-137-terminal-42");
  const ids = Array.from(
    { length: 20_000 },
    (_, i) => `port-${Math.floor(i / 100)}-terminal-${i % 100}`,
  );
  const json = { boards: Object.fromEntries(ids.map((id) => [id, []])) };
  const ada = await open("ada", ["rotterdam-north"], {
    prepare: (page) => page.context().route("**/v1/placement", (route) => route.fulfill({ json })),
  });

  await ada.page.keyboard.press("/");
  await expect(ada.page.getByText("20,000 of 20,000 boards")).toBeVisible();
  await ada.page.keyboard.type("137 term 42\n");

  // The former board has ships such as "Hanse Aurora", so it must have gone first.
  await expect(ada.pane()).toHaveAccessibleName("Port 137 Terminal 42");
  await expect(ada.ship("Aurora")).toBeVisible();
  await expect(ada.page).toHaveURL(new RegExp(`/#board=${board}$`));
});

test("the page may not reach beyond its cluster even if it tries", async ({ browser }) => {
  const page = await browser.newPage();
  await page.goto(urlOf("s1"));
  await expect(page.getByRole("heading")).toHaveText(["Sign in to Tessera"]);
  const blocked = await page.evaluate(
    () =>
      new Promise((resolve) => {
        addEventListener("securitypolicyviolation", (event) => resolve(event.violatedDirective));
        fetch("http://127.0.0.1:9/").catch(() => {});
      }),
  );
  expect(blocked).toBe("connect-src");
  await page.close();
});
