import { defineConfig } from "vitest/config";

export default defineConfig({
  resolve: { conditions: ["@tessera/source"] },
  ssr: { resolve: { conditions: ["@tessera/source", "node"] } },
  // No test judges a time. These only end one that hangs, and allow for a slow machine.
  test: { testTimeout: 120_000, hookTimeout: 900_000, maxWorkers: 2 },
});
