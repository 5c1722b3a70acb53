import { useState } from "react";

/** Runs one request at a time, and keeps the message of its failure. */
export function useAction() {
  const [isBusy, setBusy] = useState(false);
  const [problem, setProblem] = useState<string>();
  async function run(action: () => Promise<unknown>): Promise<void> {
    if (isBusy) return;
    setBusy(true);
    setProblem(undefined);
    await action().catch((error: Error) => setProblem(`That did not work: ${error.message}.`));
    setBusy(false);
  }
  return { isBusy, problem, run };
}
