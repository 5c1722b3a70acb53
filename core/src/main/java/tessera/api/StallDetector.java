package tessera.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.OptionalLong;

/**
 * Timestamps the edits that arrive without {@code at}, unless they may have waited too long to be
 * read.
 *
 * <p>Bytes in a socket carry no arrival time. If an edit that had waited through a long pause were
 * stamped with the time at which it is read, it would look new, and a board that had forgotten its
 * resend would apply it again. So the server keeps an upper bound on how long it has left each
 * connection unread. An edit's stamp is moved back by that much, and if the bound is over {@link
 * #MAX_WAIT_MILLIS}, the edit gets no stamp and must be refused.
 *
 * <p>The thread that reads the sockets calls {@link #tick} regularly, and a late tick reveals a
 * stall. Time counts as elapsed if either clock says so: the monotonic clock stops while a machine
 * is suspended, and the wall clock may be set back. A wall clock that jumps ahead therefore counts
 * as a stall too.
 *
 * <p>Each thread that reads from clients owns one detector.
 */
public final class StallDetector {
  public static final long TICK_MILLIS = 500;

  /**
   * A board keeps an outcome for three minutes longer than a resend is valid. One of those minutes
   * is allowed here, and another on the way to the board.
   */
  public static final long MAX_WAIT_MILLIS = 60_000;

  /**
   * Input that accumulated during a stall counts as read after this many consecutive timely ticks.
   */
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

  /** The total duration of the stalls from which the server has not yet recovered. */
  private long stalledMillis;

  private int punctualTicks;

  /** Counts every tick that was not late. */
  private long punctualTicksInAll;

  /** Incremented by every tick that finds the stalls too long, up to the tick that recovers. */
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
    if (lateMillis == 0) {
      punctualTicksInAll++;
    }
    if (lateMillis > 0 || isBacklogged) {
      punctualTicks = 0;
    } else if (stalledMillis > 0 && ++punctualTicks == TICKS_TO_RECOVER) {
      stalledMillis = 0;
    }
  }

  /**
   * Returns the stamper for a new connection. It must be called when the connection is accepted.
   */
  public Stamper newStamper() {
    return new Stamper(generation);
  }

  /**
   * Whether it is too late to pass on an edit that this server has stamped, or a batch with one.
   * The server may have stalled since, and a board could not tell that from the stamp if this
   * server's clock is fast. Here the error of that clock cancels out, unless it has been set back
   * in the meantime.
   */
  public static boolean hasWaitedTooLong(Request request, long wallMillis) {
    if (request instanceof Request.Referral referral
        && referral.request() instanceof Request.Batch batch) {
      return batch.requests().stream().anyMatch(each -> hasWaitedTooLong(each, wallMillis));
    }
    return request instanceof Request.Edit edit
        && edit.isStampedHere()
        && Math.abs(wallMillis - edit.atMillis()) > MAX_WAIT_MILLIS;
  }

  /** Returns the length of the stall: the time since the last tick beyond two tick periods. */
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
    private boolean isReading = true;

    // The state when reading was last turned on or off.
    private long switchedNanos;
    private long switchedAtTick;
    private long heldBackNanos;

    private boolean hasRefused;

    private Stamper(long acceptedInGeneration) {
      this.acceptedInGeneration = acceptedInGeneration;
    }

    /** Records whether the server reads this connection from now on, or deliberately does not. */
    public void setReading(boolean isReading, long nanos) {
      if (isReading != this.isReading) {
        heldBackNanos = heldBackNanosAt(nanos);
        switchedNanos = nanos;
        switchedAtTick = punctualTicksInAll;
        this.isReading = isReading;
      }
    }

    /** What waited in the socket counts as read by the same rule as after a stall. */
    private long heldBackNanosAt(long nanos) {
      if (!isReading) {
        return heldBackNanos + nanos - switchedNanos;
      }
      boolean hasRecovered =
          punctualTicksInAll - switchedAtTick > TICKS_TO_RECOVER
              && NANOSECONDS.toMillis(heldBackNanos) <= maxWaitMillis;
      return hasRecovered ? 0 : heldBackNanos;
    }

    /**
     * Returns the {@code at} for a completely read edit, or nothing if the edit must be refused.
     */
    public OptionalLong stamp(long nanos, long wallMillis) {
      long waitMillis =
          NANOSECONDS.toMillis(heldBackNanosAt(nanos))
              + stalledMillis
              + lateMillis(nanos, wallMillis);
      hasRefused |= waitMillis > maxWaitMillis || generation != acceptedInGeneration;
      return hasRefused ? OptionalLong.empty() : OptionalLong.of(wallMillis - waitMillis);
    }

    /**
     * Returns whether a stamp was refused. If so, the connection should be closed, so that its
     * client opens a new one.
     */
    public boolean hasRefused() {
      return hasRefused;
    }
  }
}
