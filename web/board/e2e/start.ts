import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { startProvider } from "./provider.ts";

export const TESSERA = join(import.meta.dirname, "../../../tessera");
const run = promisify(execFile);

/** Runs `./tessera dev`, five real server processes, and an identity provider for as long as the tests take. */
export default async function start(): Promise<() => Promise<void>> {
  await run(TESSERA, ["build"]);
  const dir = mkdtempSync(join(tmpdir(), "tessera-page-"));
  // Stay below the ephemeral ports, so that a killed server's port is free when it restarts.
  const port = process.env.TESSERA_PORT ?? String(30_000 + Math.floor(Math.random() * 2_000));
  const provider = await startProvider();
  const dev = spawn(TESSERA, ["dev", "--dir", dir, "--port", port, "--no-colleagues"], {
    // Short-lived servers on few cores do not benefit from the optimising compiler.
    env: {
      TESSERA_JAVA_OPTS: "-XX:TieredStopAtLevel=1 -Xmx512m",
      ...provider.environment,
      ...process.env,
    },
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exited = once(dev, "exit");
  process.on("exit", () => dev.kill());

  let said = "";
  const [, firstPort, admin] = await new Promise<string[]>((resolve, reject) => {
    dev.stdout.on("data", (text) => {
      said += text;
      const address = /http:\/\/localhost:(\d+)\/#token=([\w.-]+)&/.exec(said);
      if (address) resolve(address);
    });
    exited.then(() => reject(new Error(`./tessera dev ended, having said: ${said}`)));
  });

  provider.admit(`http://127.0.0.1:${firstPort}`);

  const tokenOf = async (subject: string, right: string) => {
    const secret = ["--secret-file", join(dir, "secret")];
    return (
      await run(TESSERA, ["token", ...secret, "--subject", subject, right, "*"])
    ).stdout.trim();
  };
  const [ada, ben, guest] = await Promise.all([
    tokenOf("Ada", "--write"),
    tokenOf("Ben", "--write"),
    tokenOf("<i>Guest</i>", "--read"),
  ]);
  const tokens = { admin, ada, ben, guest };
  process.env.TESSERA_CLUSTER = JSON.stringify({
    firstPort: Number(firstPort),
    issuer: provider.issuer,
    tokens,
    secretFile: join(dir, "secret"),
  });

  return async () => {
    dev.kill();
    provider.close();
    await exited;
    rmSync(dir, { recursive: true });
  };
}
