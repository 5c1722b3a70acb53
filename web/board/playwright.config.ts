import { existsSync } from "node:fs";
import { defineConfig } from "@playwright/test";

const CHROMIUMS = [
  process.env.CHROMIUM ?? "",
  "/usr/bin/chromium",
  "/usr/bin/chromium-browser",
  "/usr/bin/google-chrome",
  "/Applications/Google Chrome.app/Contents/MacOS/Google Chrome",
];

export default defineConfig({
  globalSetup: "./e2e/start.ts",
  workers: 1, // The tests share one cluster, and some of them break it.
  reporter: "list",
  // Generous timeouts, for a slow machine. No test asserts on speed.
  timeout: 120_000,
  expect: { timeout: 30_000 },
  use: {
    launchOptions: { executablePath: CHROMIUMS.find(existsSync) },
    viewport: { width: 1440, height: 860 },
    timezoneId: "Europe/Amsterdam",
    locale: "en-GB",
    screenshot: "only-on-failure",
  },
  projects: [
    { name: "e2e", testDir: "e2e" },
    {
      name: "screenshots",
      testDir: "tools",
      testMatch: "screenshots.ts",
      use: { deviceScaleFactor: 1.5 },
    },
    { name: "frames", testDir: "tools", testMatch: "frames.ts" },
  ],
});
