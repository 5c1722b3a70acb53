import { defineConfig } from "vitest/config";

export default defineConfig({
  resolve: { conditions: ["@tessera/source"] },
  ssr: { resolve: { conditions: ["@tessera/source", "node"] } },
  // No test asserts on timing. These limits only end a test that hangs, even on a slow machine.
  test: { testTimeout: 120_000, hookTimeout: 900_000, maxWorkers: 2 },
});
