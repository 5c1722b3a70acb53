/**
 * A page object for one browser window. Every test also checks that the page contacts only its own
 * cluster and identity provider.
 */

import {
  type BrowserContext,
  type BrowserContextOptions,
  test as base,
  expect,
  type Locator,
  type Page,
} from "@playwright/test";
import { CONTROLS, healAll, ISSUER, read, SERVERS, tokenOf, type User, urlOf } from "./cluster.ts";
import type { SocketProxy } from "./socket-proxy.ts";

export class Planner {
  readonly page: Page;
  readonly form: Locator;
  readonly alert: Locator;
  readonly history: Locator;
  readonly saving: Locator;

  constructor(page: Page) {
    this.page = page;
    this.form = page.getByRole("form", { name: "Call" });
    this.alert = page.getByRole("alert");
    this.history = page.getByRole("complementary", { name: "History" });
    this.saving = page.getByLabel("Saving");
  }

  button(name: string): Locator {
    return this.page.getByRole("button", { name, exact: true });
  }

  pane(place = 0): Locator {
    return this.page.locator(".pane").nth(place);
  }

  ship(vessel: string, place = 0): Locator {
    return this.pane(place).getByRole("option", { name: `${vessel},` });
  }

  async hull(vessel: string, place = 0) {
    const box = await this.ship(vessel, place).locator(".hull").boundingBox();
    if (box === null) throw new Error(`${vessel} is not on the chart`);
    return { ...box, middle: { x: box.x + box.width / 2, y: box.y + box.height / 2 } };
  }

  /** The height of a berth's or a crane's lane. */
  async lane(name: string, place = 0): Promise<number> {
    const box = await this.pane(place)
      .locator(".gutter")
      .getByTitle(name, { exact: true })
      .boundingBox();
    if (box === null) throw new Error(`there is no lane ${name}`);
    return box.y + box.height / 2;
  }

  async select(vessel: string, place = 0): Promise<void> {
    const { middle } = await this.hull(vessel, place);
    await this.page.mouse.click(middle.x, middle.y);
    await expect(this.form).toBeVisible();
  }

  async find(vessel: string): Promise<void> {
    await this.page.keyboard.press("f");
    await this.page.getByRole("dialog").getByRole("combobox").fill(vessel);
    await this.page.keyboard.press("Enter");
    await expect(this.form.getByRole("heading")).toHaveText(vessel);
  }

  /** Holds a key down for some repeats, as the keyboard would send them. */
  async hold(key: string): Promise<void> {
    for (let i = 0; i < 4; i++) await this.page.keyboard.down(key);
    await this.page.keyboard.up(key);
  }

  /** A double click, between whose halves the page has time to change. */
  async clickTwice(control: Locator, between?: () => Promise<unknown>): Promise<void> {
    await control.click();
    await between?.();
    await this.page.mouse.down({ clickCount: 2 });
    await this.page.mouse.up({ clickCount: 2 });
  }

  /** Leaves while these edits are kept from the servers, and lets the next page send them. */
  async reloadWith(
    edits: number,
    proxy: SocketProxy,
    meanwhile?: () => Promise<unknown>,
  ): Promise<void> {
    await expect.poll(() => this.stored()).toBe(edits);
    const address = this.page.url();
    await this.page.goto("about:blank");
    await meanwhile?.();
    const release = proxy.delayEdits();
    await this.page.goto(address);
    release();
  }

  /** Counts the edits that have reached the browser's disk, which takes a moment after they show. */
  stored(): Promise<number> {
    return this.page.evaluate(async () => {
      const done = <T>(request: IDBRequest<T>) =>
        new Promise<T>((resolve) =>
          request.addEventListener("success", () => resolve(request.result)),
        );
      return done(
        (await done(indexedDB.open("tessera"))).transaction("edits").objectStore("edits").count(),
      );
    });
  }

  /** Presses the mouse button and moves the pointer. `drop` releases the button. */
  async carry(from: { x: number; y: number }, to: { x: number; y: number }): Promise<void> {
    await this.page.mouse.move(from.x, from.y);
    await this.page.mouse.down();
    await this.page.mouse.move(to.x, to.y, { steps: 3 });
  }

  drop(): Promise<void> {
    return this.page.mouse.up();
  }

  async shift(vessel: string, hours: number): Promise<void> {
    const { middle } = await this.hull(vessel);
    await this.carry(middle, { ...middle, x: middle.x + hours * PX_PER_HOUR });
    await this.drop();
  }

  /** Waits until nothing is pending and the page's copy equals the servers' at this `seq`. */
  async expectCaughtUp(board: string, seq: number, place = 0): Promise<void> {
    await expect(this.pane(place).getByTestId("seq")).toHaveText(String(seq));
    await expect(this.saving).toHaveText("Nothing pending");
    const truth = await read(board);
    expect(truth.seq).toBe(seq);
    await expect(this.pane(place).getByTestId("hash")).toHaveText(truth.hash.slice(0, 8));
  }

  /** Returns the server that feeds the first board. */
  async server(): Promise<string> {
    const name = this.pane().getByTestId("server");
    await expect(name).toHaveText(/^s\d$/);
    return name.innerText();
  }
}

/** The zoom level when the page opens. */
export const PX_PER_HOUR = 11;

interface Options {
  readonly through?: string;
  readonly context?: BrowserContextOptions;
  /** Runs before the page is loaded. */
  prepare?(page: Page): Promise<unknown>;
}

/** Without a user, it stays on the sign-in page. */
export type Open = (
  user: User | undefined,
  boards: readonly string[],
  options?: Options,
) => Promise<Planner>;

export const test = base.extend<{ open: Open }>({
  async open({ browser }, use) {
    await healAll();
    const ours = [...SERVERS.map(urlOf), CONTROLS, ISSUER].map((url) => new URL(url).host);
    const contexts: BrowserContext[] = [];
    const offences: string[] = [];
    const check = (url: string) =>
      ours.includes(new URL(url).host) || offences.push(`fetched ${url}`);

    await use(async (user, boards, { through = "s1", context: settings, prepare } = {}) => {
      const context = await browser.newContext(settings);
      contexts.push(context);
      context.on("request", (request) => check(request.url()));
      const page = await context.newPage();
      page.on("websocket", (socket) => check(socket.url()));
      page.on("pageerror", (error) => offences.push(`threw ${error.stack || error}`));
      page.on(
        "console",
        (line) => /Content.Security.Policy/i.test(line.text()) && offences.push(line.text()),
      );
      await prepare?.(page);
      const token = user ? `token=${tokenOf(user)}` : [];
      const fragment = [token, boards.map((id) => `board=${id}`)].flat().join("&");
      await page.goto(`${urlOf(through)}/#${fragment}`);
      const planner = new Planner(page);
      for (const place of user ? boards.keys() : []) {
        await expect(planner.pane(place).getByLabel("Connection")).toHaveText("Live");
      }
      return planner;
    });

    for (const context of contexts) {
      // A route that is renewing a token just now would fail the test when its context closes.
      await context.unrouteAll({ behavior: "ignoreErrors" });
      await context.close();
    }
    expect(offences).toEqual([]);
  },
});
