import { readFileSync } from "node:fs";
import { runInNewContext } from "node:vm";
import { expect, test } from "vitest";

const WORKER = readFileSync(new URL("../../public/offline.js", import.meta.url), "utf8");

test.each([
  [200, "fresh"],
  [401, "fresh"],
  [502, "kept"],
])("a reload that is answered with %s shows the %s page", async (status, shown) => {
  const page: Response = await runInNewContext(`${WORKER}; freshOrKept()`, {
    URL,
    setTimeout() {},
    self: { location: { href: "http://quay/offline.js" }, addEventListener() {} },
    fetch: async () => new Response("fresh", { status }),
    caches: { open: async () => ({ put() {} }), match: async () => new Response("kept") },
  });

  expect(await page.text()).toBe(shown);
});
