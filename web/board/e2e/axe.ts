import { AxeBuilder } from "@axe-core/playwright";
import { expect, type Page } from "@playwright/test";

export async function expectAccessible(page: Page, state: string): Promise<void> {
  // Text that is fading in has too little contrast for a moment, so nothing may fade during a scan.
  await page.emulateMedia({ reducedMotion: "reduce" });
  const moving = await page.evaluate(() =>
    [...document.querySelectorAll("*")]
      .filter((element) => {
        const { animationDuration, transitionDuration } = getComputedStyle(element);
        return /[1-9]/.test(animationDuration + transitionDuration);
      })
      .map((element) => `${element.localName}.${element.classList}`),
  );
  expect.soft(moving, `${state} moves for a user who asks for less motion`).toEqual([]);

  const { violations } = await new AxeBuilder({ page })
    .options({ resultTypes: ["violations"], preload: false })
    .setLegacyMode() // The page has no frames, and this saves a second window for each scan.
    .analyze();
  const faults = violations.flatMap(({ id, impact, nodes }) =>
    nodes.map(({ target, failureSummary }) => `${impact} ${id} at ${target}: ${failureSummary}`),
  );
  expect.soft(faults, state).toEqual([]);
  const overflow = await page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
  expect.soft(overflow, `${state} is wider than the window`).toBe(0);
}
