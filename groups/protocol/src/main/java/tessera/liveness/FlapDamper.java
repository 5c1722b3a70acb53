package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.liveness.Liveness.Verdict;

/**
 * Holds the verdict on one server and damps flapping: the more often the server has failed
 * recently, the longer it must stay alive to count as <em>steady</em>. The caller supplies the
 * observations.
 */
final class FlapDamper {
  static final long GONE_AFTER_NANOS = SECONDS.toNanos(15);

  /** This is shorter, so that every neighbour of a dead server says so before any finds it gone. */
  private static final long LONG_MISSED_NANOS = SECONDS.toNanos(12);

  /** How long a server with no recent flap must be alive to be steady. */
  static final long STEADY_AFTER_NANOS = SECONDS.toNanos(1);

  /**
   * How long a server with one recent flap must be alive to be steady. A server that pauses every
   * few seconds must not become steady between its pauses.
   */
  static final long STEADY_AFTER_FLAP_NANOS = SECONDS.toNanos(10);

  /** The time to become steady doubles with each flap, up to 80 s. */
  private static final int MAX_FLAPS = 4;

  /** Each period of this length without a failure cancels one flap. */
  private static final long FLAP_DECAY_NANOS = SECONDS.toNanos(60);

  /** If a server answers this soon after it was suspected, the suspicion was a mistake. */
  private static final long MISTAKE_NANOS = MILLISECONDS.toNanos(1_500);

  /**
   * Caps the suspicion timeout at 1.5 s, since a server in a minority partition must still find
   * that out in time.
   */
  private static final int MAX_MISTAKES = 3;

  private static final long FORGET_MISTAKE_NANOS = SECONDS.toNanos(10);

  private Verdict verdict = Verdict.UNKNOWN;
  private int mistakes;
  private long mistakenNanos;
  private long sinceNanos;
  private int flaps;
  private boolean steady;
  private boolean wasSuspicionCorrect;
  private boolean isLate;
  private boolean wasLongMissed;
  private boolean wasMet;

  Verdict verdict() {
    return verdict;
  }

  boolean isSteady() {
    return steady;
  }

  /**
   * Returns whether the server has yet to be met, or has not been steady since it was long missed.
   */
  boolean wasLongMissed() {
    return wasLongMissed || !wasMet;
  }

  /**
   * Returns a suspicion timeout, extended for this server. On a machine that is short of CPU, each
   * false suspicion starts view changes, whose work causes the next one. The timeout therefore
   * grows with each mistake after the first, as in Chandra and Toueg's detector, and decays over
   * time.
   */
  long extend(long timeoutNanos, long nowNanos) {
    return timeoutNanos + Math.max(0, recentMistakes(nowNanos) - 1) * timeoutNanos * 3 / 2;
  }

  /** Records a restart, which shows that a suspicion was right however soon the server returns. */
  void onRestarted() {
    wasSuspicionCorrect = true;
  }

  /** Records that the server is alive. Returns true if the verdict or the steadiness changed. */
  boolean onAlive(long nowNanos) {
    wasMet = true;
    if (verdict == Verdict.SUSPECTED
        && !wasSuspicionCorrect
        && nowNanos - sinceNanos < MISTAKE_NANOS) {
      mistakes = Math.min(recentMistakes(nowNanos) + 1, MAX_MISTAKES);
      mistakenNanos = nowNanos;
    }
    if (verdict != Verdict.ALIVE) {
      become(Verdict.ALIVE, nowNanos);
      return true;
    }
    boolean settles =
        !steady
            && nowNanos - sinceNanos
                >= (flaps == 0 ? STEADY_AFTER_NANOS : STEADY_AFTER_FLAP_NANOS << (flaps - 1));
    steady |= settles;
    wasLongMissed &= !steady;
    return settles;
  }

  /**
   * Records whether the server has been silent for the base timeout. That counts as a flap even if
   * an extended timeout avoids a suspicion, so that ordering tokens are not moved to the server.
   * Returns true if its steadiness changed.
   */
  boolean setLate(boolean late, long nowNanos) {
    boolean changed = late && !isLate && flap(nowNanos);
    if (isLate && verdict == Verdict.ALIVE) {
      sinceNanos = nowNanos;
    }
    isLate = late;
    return changed;
  }

  /** Records that the server failed a check. Returns true if the verdict changed. */
  boolean onMissed(long nowNanos) {
    if (verdict == Verdict.ALIVE || verdict == Verdict.UNKNOWN) {
      if (!isLate) {
        flap(nowNanos);
      }
      become(Verdict.SUSPECTED, nowNanos);
      return true;
    }
    wasLongMissed |= nowNanos - sinceNanos >= LONG_MISSED_NANOS;
    if (verdict == Verdict.SUSPECTED && nowNanos - sinceNanos >= GONE_AFTER_NANOS) {
      become(Verdict.GONE, nowNanos);
      return true;
    }
    return false;
  }

  /**
   * Records a flap, such as a restart too quick to cause a suspicion. Returns true if the server
   * was steady.
   */
  boolean flap(long nowNanos) {
    boolean wasSteady = steady;
    if (verdict == Verdict.ALIVE) {
      long recentFlaps = Math.max(0, flaps - (nowNanos - sinceNanos) / FLAP_DECAY_NANOS);
      flaps = (int) Math.min(recentFlaps + 1, MAX_FLAPS);
      become(Verdict.ALIVE, nowNanos);
    }
    return wasSteady;
  }

  /** Drops the verdict, and keeps the record of flaps. */
  void forget(long nowNanos) {
    become(Verdict.UNKNOWN, nowNanos);
    wasMet = false;
  }

  private int recentMistakes(long nowNanos) {
    return (int) Math.max(0, mistakes - (nowNanos - mistakenNanos) / FORGET_MISTAKE_NANOS);
  }

  private void become(Verdict next, long nowNanos) {
    wasSuspicionCorrect = false;
    verdict = next;
    sinceNanos = nowNanos;
    steady = false;
  }
}
