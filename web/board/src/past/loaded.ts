import { useEffect, useState } from "react";

export interface Loaded<T> {
  readonly value?: T;
  readonly error?: string;
}

export const messageOf = (error: unknown) => (error instanceof Error ? error.message : `${error}`);

/** Calls `load` once for each new function. The result has neither field until it has ended. */
export function useLoaded<T>(load: () => Promise<T>): Loaded<T> {
  const [ended, setEnded] = useState<{ load: typeof load; result: Loaded<T> }>();
  useEffect(() => {
    let isWanted = true;
    const end = (result: Loaded<T>) => isWanted && setEnded({ load, result });
    load().then(
      (value) => end({ value }),
      (error) => end({ error: messageOf(error) }),
    );
    return () => {
      isWanted = false;
    };
  }, [load]);
  return ended?.load === load ? ended.result : {};
}
