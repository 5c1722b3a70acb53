import { expect } from "@playwright/test";
import { createBoard, createQuay, edit, expectCall, hour, read } from "./cluster.ts";
import { test } from "./planner.ts";

test("planners in Amsterdam and Singapore both see and type the port's time", async ({ open }) => {
  const board = await createQuay("zoned");
  const ada = await open("ada", [board]);
  const ben = await open("ben", [board], { context: { timezoneId: "Asia/Singapore" } });
  await expect(ben.pane().getByTestId("zone")).toHaveText("Your time (Singapore)");

  await ada.page.getByRole("button", { name: "Berths and cranes" }).click();
  await ada.page.getByLabel("Time zone of the port").selectOption("America/Sao_Paulo");
  await ada.page.getByRole("dialog").getByRole("button", { name: "Save" }).click();

  // São Paulo is three hours behind UTC all year.
  const inPort = (time: number) => new Date((time - 3 * 3600) * 1000).toISOString().slice(0, 16);
  for (const planner of [ada, ben]) {
    await expect(planner.pane().getByTestId("zone")).toHaveText("Sao Paulo time");
    await expect(planner.ship("Aurora")).toHaveAccessibleName(
      new RegExp(`${inPort(hour(4)).slice(-5)} to `),
    );
  }
  await ben.select("Aurora");
  await ben.form.getByLabel("Arrival").fill(inPort(hour(7)));
  await ben.form.getByRole("button", { name: "Save" }).click();
  await expectCall(board, "a", { start: hour(7) });
  await ada.expectCaughtUp(board, 3);
});

test("berths and cranes are added, renamed, reordered and removed in one edit", async ({
  open,
}) => {
  const board = await createQuay("refit");
  const before = (await read(board)).state;
  const ada = await open("ada", [board]);
  const dialog = ada.page.getByRole("dialog");

  await ada.page.getByRole("button", { name: "Berths and cranes" }).click();
  await expect(dialog.getByLabel("Remove B1")).toBeDisabled();
  await dialog.getByRole("button", { name: "Add a berth" }).click();
  await dialog.getByLabel("Berth 1").fill("Deep");
  await dialog.getByLabel("Move B3 up").click();
  await dialog.getByLabel("Crane 3").fill("Goliath");
  await dialog.getByLabel("Remove QC6").click();
  await dialog.getByRole("button", { name: "Save" }).click();

  await ada.expectCaughtUp(board, 2);
  expect((await read(board)).state).toMatchObject({
    berths: ["Deep", "B3", "B2", "B4"],
    cranes: ["QC1", "QC2", "Goliath", "QC4", "QC5"],
    calls: { a: { berth: "Deep" }, p: { cranes: ["Goliath"] } },
  });
  await ada.page.getByLabel("Undo").click();
  await ada.expectCaughtUp(board, 3);
  expect((await read(board)).state).toMatchObject({ ...before, calls: { a: { berth: "B1" } } });

  // A colleague starts to use a berth while its removal is being typed.
  await ada.page.getByRole("button", { name: "Berths and cranes" }).click();
  await dialog.getByLabel("Remove B3").click();
  await edit(board, [{ op: "amend", id: "p", set: { berth: "B3" } }], "ben");
  await dialog.getByRole("button", { name: "Save" }).click();
  await expect(dialog.getByRole("status")).toContainText("Petrel would be left without it");
});

test("a call gets an IMO number, keeps it through a move, and is found by it", async ({ open }) => {
  const [east, west] = [await createQuay("fields"), await createBoard("fields-west", [])];
  const ada = await open("ada", [east, west]);
  const { keyboard } = ada.page;

  await ada.select("Aurora");
  await ada.form.getByLabel("Name of a new field").fill("IMO");
  await keyboard.type("\n9321483\n");
  await expectCall(east, "a", { fields: { IMO: "9321483" } });
  await ada.select("Petrel");
  await expect(ada.form.getByLabel("IMO")).toHaveValue("");
  await ada.select("Aurora");
  await keyboard.press("m");
  await expectCall(west, "a", { fields: { IMO: "9321483" } });
  await edit(west, [{ op: "amend", id: "a", set: { start: hour(900), end: hour(910) } }]);
  await ada.expectCaughtUp(west, 2, 1);
  await keyboard.press("Escape");
  await expect(ada.ship("Aurora", 1)).toHaveCount(0);

  await keyboard.press("f");
  await keyboard.type("93214");
  await expect(ada.page.getByRole("dialog").getByRole("option")).toHaveText([
    /AuroraFields West · B1/,
  ]);
  await keyboard.press("Enter");

  await expect(ada.ship("Aurora", 1)).toBeInViewport();
  await expect(ada.form.getByLabel("IMO")).toHaveValue("9321483");
});
