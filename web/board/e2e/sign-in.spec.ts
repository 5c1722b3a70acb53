import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { expect, type Page } from "@playwright/test";
import { expectAccessible } from "./axe.ts";
import {
  createQuay,
  expectCall,
  expiredTokenOf,
  ISSUER,
  SECRET_FILE,
  tokenOf,
  urlOf,
} from "./cluster.ts";
import { type Open, type Planner, test } from "./planner.ts";
import { CLIENT } from "./provider.ts";
import { SocketProxy } from "./socket-proxy.ts";
import { TESSERA } from "./start.ts";

const INES = "Ines de Vries";
const OMAR = "Omar Søndergård";

/** Also returns the provider's answers to all requests for tokens, as they come. */
async function signIn(open: Open, name: string, board: string) {
  const planner = await open(undefined, [board]);
  const { page } = planner;
  const answers: { access_token?: string; refresh_token: string }[] = [];
  await page.context().route(`${ISSUER}/token`, async (route) => {
    const response = await route.fetch();
    answers.push(await response.json());
    await route.fulfill({ response });
  });
  await page.getByRole("button", { name: "Sign in with your account" }).click();
  await page.getByRole("link", { name }).click();
  await expect(planner.pane().getByLabel("Connection")).toHaveText("Live");
  return { planner, answers };
}

const notices = (page: Page) => page.getByRole("region", { name: "Notices" });

/**
 * A page turns read-only two seconds after it has lost its token. A test that did not wait for that
 * could click "Save" just as the button is disabled.
 */
function expectReadOnly(planner: Planner): Promise<void> {
  return expect(planner.pane().getByLabel("Connection")).toHaveText("Read-only");
}

function toProvider(path: string, fields: Record<string, string>): Promise<Response> {
  const body = new URLSearchParams({ client_id: CLIENT, ...fields });
  return fetch(`${ISSUER}${path}`, { method: "POST", body });
}

test("planners sign in, see each other's names, and cannot use another's", async ({ open }) => {
  const board = await createQuay("named");
  const { planner: ines, answers } = await signIn(open, INES, board);
  expect(ines.page.url()).toBe(`${urlOf("s1")}/#board=${board}`);
  await expect(ines.page.getByRole("banner")).toContainText(INES);
  await expect(ines.page.getByRole("link")).toHaveText(["Berth plan"]);
  const ben = await open("ben", [board], { through: "s2" });

  await ines.shift("Aurora", 2);

  await expect(ben.page.locator(".peer-cursor")).toHaveText(INES);
  await expect(ben.history).toContainText(`${INES} moved Aurora`);
  const forged = await fetch(`${urlOf("s1")}/v1/edits`, {
    method: "POST",
    headers: { authorization: `Bearer ${tokenOf("ben")}` },
    body: JSON.stringify({
      client: "x".repeat(64) + INES,
      n: 1,
      boards: { [board]: [{ op: "cancel", id: "a" }] },
    }),
  });
  expect(forged.status).toBe(400);
  expect(await forged.text()).toContain("1 to 64 characters");

  // Signing out ends the sign-in in every tab and at the provider, and the history keeps the name.
  const second = await ines.page.context().newPage();
  await second.goto(urlOf("s1"));
  await second.getByLabel("Sign out").click();
  await second.getByRole("button", { name: "Log out" }).click();
  for (const page of [second, ines.page]) {
    await expect(page.getByRole("heading")).toHaveText(["Sign in to Tessera"]);
  }
  const { refresh_token = "" } = answers.at(-1) ?? {};
  expect((await toProvider("/token", { grant_type: "refresh_token", refresh_token })).status).toBe(
    400,
  );
  await ben.page.reload();
  await expect(ben.history).toContainText(`${INES} moved Aurora`);
});

test("two tabs outlive their tokens, on the same sockets and with the typing in place", async ({
  open,
}) => {
  const board = await createQuay("renewed");
  const { planner: omar, answers } = await signIn(open, OMAR, board);
  const fleet = await omar.page.context().newPage();
  await fleet.goto(`${urlOf("s1")}/#board=${board}&page=fleet`);
  await omar.select("Aurora");
  await omar.form.getByLabel("Note").fill("Two tugs");
  // A socket that the server closed would make the status change, however briefly.
  const changes = await omar.pane().evaluateHandle((pane) => {
    const seen: unknown[] = [];
    new MutationObserver((records) => seen.push(...records)).observe(pane, {
      attributeFilter: ["data-status"],
    });
    return seen;
  });

  const headers = { authorization: `Bearer ${answers.at(-1)?.access_token}` };
  const statusOfOldToken = async () =>
    (await fetch(`${urlOf("s1")}/v1/cluster`, { headers })).status;
  await expect.poll(statusOfOldToken, { intervals: [200] }).toBe(401);

  await omar.form.getByRole("button", { name: "Save" }).click();
  await expectCall(board, "a", { note: "Two tugs" });
  const report = await fleet.waitForResponse("**/v1/status*");
  expect(report.status()).toBe(200);
  expect(await changes.evaluate((seen) => seen.length)).toBe(0);
  expect(answers.length).toBeGreaterThan(1);
  expect(answers.filter((answer) => !answer.access_token)).toEqual([]);
});

test("when the provider ends a sign-in, the chart and the typing wait for a new one", async ({
  open,
}) => {
  const board = await createQuay("revoked");
  const { planner: ines, answers } = await signIn(open, INES, board);
  await ines.select("Aurora");
  await ines.form.getByLabel("Note").fill("Shore power");

  await toProvider("/token/revocation", { token: answers.at(-1)?.refresh_token ?? "" });

  await expect(notices(ines.page)).toContainText("Your sign-in has ended");
  await expectReadOnly(ines);
  await expect(ines.ship("Petrel")).toBeVisible();
  await ines.page.context().clearCookies();
  const popup = ines.page.waitForEvent("popup");
  await ines.page.getByRole("button", { name: "Sign in again" }).click();
  await (await popup).getByRole("link", { name: INES }).click();

  await ines.form.getByRole("button", { name: "Save" }).click();
  await expectCall(board, "a", { note: "Shore power" });
  await expect(notices(ines.page)).toBeEmpty();
});

test("a planner can sign in again after the browser has closed the page's databases", async ({
  open,
}) => {
  const board = await createQuay("cleared");
  const { planner: ines } = await signIn(open, INES, board);
  await ines.select("Aurora");
  await ines.form.getByLabel("Note").fill("Shore power");

  // A renewal that is under way would store the sign-in again.
  await ines.page.evaluate(
    () =>
      new Promise<void>((locked) => {
        void navigator.locks.request(
          "tessera.sign-in",
          () =>
            new Promise((release) => {
              addEventListener("cleared", release);
              locked();
            }),
        );
      }),
  );
  const devTools = await ines.page.context().newCDPSession(ines.page);
  await devTools.send("Storage.clearDataForOrigin", {
    origin: urlOf("s1"),
    storageTypes: "indexeddb",
  });
  await ines.page.evaluate(() => dispatchEvent(new Event("cleared")));

  await expect(notices(ines.page)).toContainText("Your sign-in has ended");
  await expectReadOnly(ines);
  await ines.button("Sign in again").click();
  await ines.button("Save").click();
  await expectCall(board, "a", { note: "Shore power" });
});

test("when a pasted token is no longer taken, another replaces it without a reload", async ({
  open,
}) => {
  const board = await createQuay("expiring");
  const flags = ["--secret-file", SECRET_FILE, "--subject=Ada", "--write=*", "--ttl=999"];
  const { stdout: fresh } = await promisify(execFile)(TESSERA, ["token", ...flags]);
  const tap = new SocketProxy();
  const ada = await open("ada", [board], { prepare: tap.prepare });
  await ada.select("Aurora");
  await ada.form.getByLabel("Note").fill("Crew change");

  await tap.spoil(tokenOf("ada"));

  await expect(notices(ada.page)).toContainText("Your sign-in has ended");
  await expectReadOnly(ada);
  await expectAccessible(ada.page, "the notice");
  await ada.page.getByRole("button", { name: "Sign in again" }).click();
  await ada.page.getByLabel("Token").fill(expiredTokenOf("ada"));
  await ada.page.keyboard.press("Enter");
  await expect(ada.alert).toContainText(/not accepted.*expired/);
  await ada.page.getByLabel("Token").fill(fresh);
  await ada.page.keyboard.press("Enter");

  await ada.form.getByRole("button", { name: "Save" }).click();
  await expectCall(board, "a", { note: "Crew change" });
});
