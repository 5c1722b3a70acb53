import { type Fleet, MAX_MILLIS_PER_BYTE } from "./fleet.ts";
import type { Link } from "./link.ts";

/** A silence of this length is worth a ping. */
const QUIET_MILLIS = 300;
/** Servers answer within 5 s. */
const SILENCE_MILLIS = 10_000;
/** An answer that has begun may be what delays the pongs, so it may pause for this long. */
const PAUSE_MILLIS = 4_000;
const MAX_UPLOAD_MILLIS = 600_000;

/**
 * Makes one HTTP request of a link's server, and reads the whole answer. That may take any time. It
 * is given up only when no bytes arrive, and soon if the link has found the server silent too.
 *
 * @param graceMillis for this long the link's silence does not count
 */
export async function exchange(
  fleet: Fleet,
  link: Link,
  path: string,
  init: RequestInit,
  graceMillis: number,
): Promise<Response> {
  const { environment } = fleet;
  const own = new AbortController();
  const signal = init.signal ? AbortSignal.any([init.signal, own.signal]) : own.signal;
  // `fetch` does not show how far an upload has come.
  const bytes = typeof init.body === "string" ? init.body.length : 0;
  let limitMillis = SILENCE_MILLIS + Math.min(bytes * MAX_MILLIS_PER_BYTE, MAX_UPLOAD_MILLIS);
  let leastMillis = graceMillis;
  // It is counted in ticks, so a tab that was itself frozen suspects no server.
  let quietMillis = 0;
  let cancelTick = () => {};

  const givenUp = new Promise<never>((_, reject) => {
    const tick = () => {
      quietMillis += QUIET_MILLIS;
      const isSilent = link.health === "silent" && quietMillis > leastMillis;
      // A caller who gives a signal decides for how long a live server may take.
      if (fleet.closed || isSilent || (quietMillis > limitMillis && !init.signal)) {
        own.abort(new DOMException(`${link.server.name} is silent`, "TimeoutError"));
        return reject(own.signal.reason);
      }
      link.keepAsking();
      cancelTick = environment.after(QUIET_MILLIS, tick);
    };
    cancelTick = environment.after(QUIET_MILLIS, tick);
  });

  const read = async () => {
    const response = await environment.fetch(link.server.url + path, { ...init, signal });
    [limitMillis, leastMillis] = [SILENCE_MILLIS, Math.max(leastMillis, PAUSE_MILLIS)];
    // The original keeps what is read from its clone.
    const reader = response.clone().body?.getReader();
    do quietMillis = 0;
    while (reader && !(await reader.read()).done);
    return response;
  };
  return Promise.race([read(), givenUp]).finally(() => cancelTick());
}
