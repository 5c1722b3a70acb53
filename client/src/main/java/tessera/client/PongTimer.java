package tessera.client;

/**
 * Finds out whether a server that keeps talking on a connection is slow to listen. A late answer
 * may be its board's fault, but a server answers a ping by itself and at once. Times are in the
 * ticks of a {@link ServerLink}.
 */
final class PongTimer {
  private static final int LATE_TICKS = 4;

  /** After a pause, the pong comes right behind the other messages that had waited. */
  private static final int OVERTAKEN_TICKS = 2;

  private static final int GAP_TICKS = 10;
  private static final long NONE = -1;

  private long pingRef = NONE;
  private long pingTick = -GAP_TICKS;
  private long overtakenTick = NONE;
  private long talkedTick = -GAP_TICKS;

  boolean mayStart(long tick) {
    return pingRef == NONE && tick - talkedTick <= 1 && tick - pingTick >= GAP_TICKS;
  }

  void start(long ref, long tick) {
    pingRef = ref;
    pingTick = tick;
  }

  /** Takes any message but the pong of a ping that a silence has caused. */
  void onMessage(long ref, long tick) {
    if (ref == pingRef) {
      stop();
      return;
    }
    talkedTick = tick;
    if (pingRef != NONE && overtakenTick == NONE) {
      overtakenTick = tick;
    }
  }

  void stop() {
    pingRef = NONE;
    overtakenTick = NONE;
  }

  /** Whether the pong is late, beyond what the server's distance explains. */
  boolean isLate(long tick, long distanceTicks) {
    return overtakenTick != NONE
        && tick - overtakenTick >= OVERTAKEN_TICKS
        && tick - pingTick >= LATE_TICKS + distanceTicks;
  }
}
