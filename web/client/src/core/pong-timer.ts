const LATE_TICKS = 3;
/** After a pause or a large message, the pong comes right behind what had waited. */
const OVERTAKEN_TICKS = 2;
const GAP_TICKS = 5;

/**
 * Finds out whether a server that keeps talking on a connection is slow to listen. A late answer
 * may be its board's fault, but a server answers a ping by itself and at once. Times are in the
 * ticks of a link.
 */
export class PongTimer {
  #pingRef: number | undefined;
  #pingTick = -GAP_TICKS;
  #overtakenTick: number | undefined;
  #talkedTick = -GAP_TICKS;

  mayStart(tick: number): boolean {
    const isTalking = tick - this.#talkedTick <= 1;
    return isTalking && this.#pingRef === undefined && tick - this.#pingTick >= GAP_TICKS;
  }

  start(ref: number, tick: number): void {
    this.#pingRef = ref;
    this.#pingTick = tick;
  }

  /** Takes any message but the pong of a ping that a silence has caused. */
  onMessage(ref: number | undefined, tick: number): void {
    if (ref !== undefined && ref === this.#pingRef) {
      this.stop();
      return;
    }
    this.#talkedTick = tick;
    if (this.#pingRef !== undefined) this.#overtakenTick ??= tick;
  }

  stop(): void {
    this.#pingRef = undefined;
    this.#overtakenTick = undefined;
  }

  /** Whether the pong is late, beyond what the server's distance explains. */
  isLate(tick: number, distanceTicks: number): boolean {
    return (
      tick - (this.#overtakenTick ?? tick) >= OVERTAKEN_TICKS &&
      tick - this.#pingTick >= LATE_TICKS + distanceTicks
    );
  }
}
