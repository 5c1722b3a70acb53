package tessera.group.membership;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Notices when a group's messages have for some time all come from members that are far away. */
final class FarSenders {
  /** A pass delays the messages that are under way by a round trip, so a short run causes none. */
  private static final int LEAST_MESSAGES = 8;

  private static final long LEAST_NANOS = SECONDS.toNanos(5);

  private long lastPosition;
  private long messages;
  private long sinceNanos;

  /**
   * Notes a far member's message.
   *
   * @return the run's messages per second if it is now long enough, and otherwise a negative number
   */
  long onMessage(long position, long nowNanos) {
    if (position != lastPosition + 1) {
      messages = 0;
      sinceNanos = nowNanos;
    }
    lastPosition = position;
    if (++messages < LEAST_MESSAGES || nowNanos - sinceNanos < LEAST_NANOS) {
      return -1;
    }
    lastPosition = 0;
    return SECONDS.toNanos(messages) / (nowNanos - sinceNanos);
  }
}
