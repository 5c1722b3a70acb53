import { join } from "node:path";
import { expect, test } from "@playwright/test";
import { build } from "vite";
import { api, healAll, tokenOf, urlOf } from "./cluster.ts";

let script = "";

test.beforeAll(async () => {
  await healAll();
  const entry = join(import.meta.dirname, "notes.tsx");
  const built = await build({
    configFile: false,
    logLevel: "error",
    define: { "process.env.NODE_ENV": '"production"' },
    resolve: { conditions: ["@tessera/source", "browser"] },
    build: { write: false, lib: { entry, formats: ["es"] } },
  });
  const [result] = [built].flat();
  if (result && "output" in result) script = result.output[0].code;
});

test.use({ bypassCSP: true });

for (const [who, delay, typed] of [
  ["person", 150, "B12"],
  ["scanner", 0, "MSKU9070323-TGHU7599330-CSQU3054383"],
] as const) {
  test(`a field that is bound to a board keeps what a ${who} types in its middle`, async ({
    page,
  }) => {
    const id = `notes-of-a-${who}`;
    await api("PUT", `/v1/boards/${id}`, { app: "json", init: { notes: "Berth  is closed" } });
    await page.goto(urlOf("s1"));
    const settings = { id, token: tokenOf("ada") };
    await page.evaluate((data) => void Object.assign(document.body.dataset, data), settings);
    await page.addScriptTag({ content: script, type: "module" });
    const field = page.getByLabel("Notes");
    await field.focus();
    await field.evaluate((area: HTMLTextAreaElement) => area.setSelectionRange(6, 6));

    await page.keyboard.type(typed, { delay });

    const notes = `Berth ${typed} is closed`;
    await expect(field).toHaveAttribute("aria-busy", "false");
    expect(await field.inputValue()).toBe(notes);
    expect(await api("GET", `/v1/boards/${id}`)).toMatchObject({ state: { notes } });
  });
}
