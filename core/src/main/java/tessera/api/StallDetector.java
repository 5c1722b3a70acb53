package tessera.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.OptionalLong;

/**
 * Stamps the edits that come without {@code at}, unless they may have waited too long to be read.
 *
 * <p>Bytes in a socket do not say when they arrived. If an edit that has waited out a long pause
 * were stamped with the time at which it is read, it would look new, and a board that had forgotten
 * its resend would apply it again. So the server keeps an upper bound on how long it has left each
 * connection unread. An edit's stamp is moved back by that much, and if the bound is over {@link
 * #MAX_WAIT_MILLIS}, the edit gets no stamp and must be refused.
 *
 * <p>Whoever reads the sockets calls {@link #tick} regularly, and a late tick reveals a stall. Time
 * counts as passed if either clock says so: the monotonic clock stands still while a machine is
 * suspended, and the wall clock may be set back. A wall clock that jumps ahead therefore counts as
 * a stall too.
 *
 * <p>Each thread that reads from clients owns one detector.
 */
public final class StallDetector {
  public static final long TICK_MILLIS = 500;

  /**
   * A board keeps an outcome for three minutes longer than a resend is lawful. One of these is
   * allowed here, and another on the way to the board.
   */
  public static final long MAX_WAIT_MILLIS = 60_000;

  /** What piled up in a stall counts as read after this many punctual ticks in a row. */
  private static final int TICKS_TO_RECOVER = 4;

  /** A connection that is opened this long after a stall is not affected by it. */
  public static final long RECOVERY_MILLIS = (TICKS_TO_RECOVER + 1) * TICK_MILLIS;

  /** The answer to an edit that got no stamp. */
  public static final Answer.Refused REFUSAL =
      new Answer.Refused(
          Answer.Refused.Reason.CATCHING_UP,
          "this server was stalled, and cannot tell how long an edit without \"at\" has waited;"
              + " send \"at\", or use a new connection",
          (int) TICK_MILLIS);

  private final long maxWaitMillis;
  private long tickNanos;
  private long tickWallMillis;

  /** The length of all stalls that the server has not yet recovered from. */
  private long stalledMillis;

  private int punctualTicks;

  /** Grows with every tick that finds the stalls too long, up to the one that recovers. */
  private long generation;

  public StallDetector(long maxWaitMillis, long nanos, long wallMillis) {
    this.maxWaitMillis = maxWaitMillis;
    this.tickNanos = nanos;
    this.tickWallMillis = wallMillis;
  }

  /**
   * Says that every thread that reads from clients has polled its sockets since the last tick.
   *
   * @param isBacklogged whether connections may have been left waiting to be accepted
   */
  public void tick(long nanos, long wallMillis, boolean isBacklogged) {
    long lateMillis = lateMillis(nanos, wallMillis);
    tickNanos = nanos;
    tickWallMillis = wallMillis;
    stalledMillis += lateMillis;
    if (stalledMillis > maxWaitMillis) {
      generation++;
    }
    if (lateMillis > 0 || isBacklogged) {
      punctualTicks = 0;
    } else if (stalledMillis > 0 && ++punctualTicks == TICKS_TO_RECOVER) {
      stalledMillis = 0;
    }
  }

  /** To be called as a connection is accepted. */
  public Stamper newStamper() {
    return new Stamper(generation);
  }

  /**
   * Whether it is too late to pass on an edit that this server has stamped. The server may have
   * stalled since, and a board could not tell that from the stamp if this server's clock is fast.
   * Here the error of that clock cancels out, unless it has been set back in the meantime.
   */
  public static boolean hasWaitedTooLong(Request.Edit edit, long wallMillis) {
    return edit.isStampedHere() && Math.abs(wallMillis - edit.atMillis()) > MAX_WAIT_MILLIS;
  }

  /** A tick may take twice its time before the rest counts as a stall. */
  private long lateMillis(long nanos, long wallMillis) {
    long passedMillis =
        Math.max(NANOSECONDS.toMillis(nanos - tickNanos), wallMillis - tickWallMillis);
    return Math.max(0, passedMillis - 2 * TICK_MILLIS);
  }

  /**
   * Stamps one connection's edits. A connection that has been through a long stall never gets a
   * stamp again, because nothing tells where its old bytes end: TCP may retransmit them minutes
   * after the server has woken.
   */
  public final class Stamper {
    private final long acceptedInGeneration;
    private long heldBackNanos;
    private boolean hasRefused;

    private Stamper(long acceptedInGeneration) {
      this.acceptedInGeneration = acceptedInGeneration;
    }

    /** Says that the server chose not to read this connection for that long. */
    public void onHeldBack(long nanos) {
      heldBackNanos += nanos;
    }

    /** The {@code at} for an edit that has been read whole, or nothing if it must be refused. */
    public OptionalLong stamp(long nanos, long wallMillis) {
      long waitMillis =
          NANOSECONDS.toMillis(heldBackNanos) + stalledMillis + lateMillis(nanos, wallMillis);
      hasRefused |= waitMillis > maxWaitMillis || generation != acceptedInGeneration;
      return hasRefused ? OptionalLong.empty() : OptionalLong.of(wallMillis - waitMillis);
    }

    /** If so, the connection should be closed, so that its client opens a new one. */
    public boolean hasRefused() {
      return hasRefused;
    }
  }
}
