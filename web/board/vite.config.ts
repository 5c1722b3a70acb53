import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { gzipSync } from "node:zlib";
import react from "@vitejs/plugin-react";
import { defaultClientConditions, defaultServerConditions, defineConfig, type Plugin } from "vite";

/** Packs scripts and styles once, here, so that no server spends its time on it. */
const gzipped: Plugin = {
  name: "gzipped",
  writeBundle({ dir = "dist" }) {
    for (const name of readdirSync(join(dir, "assets"))) {
      const file = join(dir, "assets", name);
      if (/\.(js|css)$/.test(name)) writeFileSync(`${file}.gz`, gzipSync(readFileSync(file)));
    }
  },
};

export default defineConfig({
  base: "./", // A proxy may serve the page under any path.
  plugins: [react(), gzipped],
  resolve: { conditions: ["@tessera/source", ...defaultClientConditions] },
  ssr: { resolve: { conditions: ["@tessera/source", ...defaultServerConditions] } },
  build: {
    target: ["chrome123", "firefox128", "safari17.5"], // These have light-dark().
    // The server sends the page as one file, so that a balancer cannot mix the files of two builds.
    assetsInlineLimit: () => true,
    chunkSizeWarningLimit: 1000,
  },
  // `npm run dev` reloads on every change, and takes its boards from `./tessera dev`.
  server: { proxy: { "/v1": { target: "http://localhost:7400", ws: true } } },
});
