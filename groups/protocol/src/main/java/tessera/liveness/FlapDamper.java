package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.liveness.Liveness.Verdict;

/** The verdict on one server, and the damping of its flaps. It is told the facts by others. */
final class FlapDamper {
  static final long GONE_AFTER_NANOS = SECONDS.toNanos(15);

  /** How long a server with no recent flap must be alive to be steady. */
  static final long STEADY_AFTER_NANOS = SECONDS.toNanos(1);

  /**
   * And one with a single flap. A server that pauses every few seconds must not get there in
   * between.
   */
  static final long STEADY_AFTER_FLAP_NANOS = SECONDS.toNanos(10);

  /** That time doubles with each flap, up to 80 s. */
  private static final int MAX_FLAPS = 4;

  /** Each stretch of unbroken life this long makes up for one flap. */
  private static final long FORGIVE_NANOS = SECONDS.toNanos(60);

  /** A server that is back this soon after it was suspected had only been slow. */
  private static final long MISTAKE_NANOS = MILLISECONDS.toNanos(1_500);

  /** Caps the patience at 1.5 s, within which a minority must still find out that it is one. */
  private static final int MAX_MISTAKES = 4;

  private static final long FORGET_MISTAKE_NANOS = SECONDS.toNanos(10);

  private Verdict verdict = Verdict.UNKNOWN;
  private int mistakes;
  private long mistakenNanos;
  private long sinceNanos;
  private int flaps;
  private boolean steady;
  private boolean isVindicated;
  private boolean isLate;

  Verdict verdict() {
    return verdict;
  }

  boolean isSteady() {
    return steady;
  }

  /**
   * How many times the usual silence it takes to suspect this server. On a machine that is short of
   * processors each false suspicion starts view changes, whose work causes the next. So patience
   * grows with each mistake after the first, as in Chandra and Toueg's detector, and wears off.
   */
  int patience(long nowNanos) {
    return Math.max(1, recentMistakes(nowNanos));
  }

  /** A restart shows that a suspicion was right, however soon it comes. */
  void onRestarted() {
    isVindicated = true;
  }

  /** True if the verdict or the steadiness changed. */
  boolean onAlive(long nowNanos) {
    if (verdict == Verdict.SUSPECTED && !isVindicated && nowNanos - sinceNanos < MISTAKE_NANOS) {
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
    return settles;
  }

  /**
   * Says whether it is silent for the usual timeout. That is a flap even if patience spares it the
   * suspicion, so that tokens keep away from it. True if its steadiness changed.
   */
  boolean setLate(boolean late, long nowNanos) {
    boolean changed = late && !isLate && flap(nowNanos);
    if (isLate && verdict == Verdict.ALIVE) {
      sinceNanos = nowNanos;
    }
    isLate = late;
    return changed;
  }

  /** True if the verdict changed. */
  boolean onMissed(long nowNanos) {
    if (verdict == Verdict.ALIVE || verdict == Verdict.UNKNOWN) {
      if (!isLate) {
        flap(nowNanos);
      }
      become(Verdict.SUSPECTED, nowNanos);
      return true;
    }
    if (verdict == Verdict.SUSPECTED && nowNanos - sinceNanos >= GONE_AFTER_NANOS) {
      become(Verdict.GONE, nowNanos);
      return true;
    }
    return false;
  }

  /** Ends a stretch of life, as does a restart too quick to be missed. True if it was steady. */
  boolean flap(long nowNanos) {
    boolean wasSteady = steady;
    if (verdict == Verdict.ALIVE) {
      long unforgiven = Math.max(0, flaps - (nowNanos - sinceNanos) / FORGIVE_NANOS);
      flaps = (int) Math.min(unforgiven + 1, MAX_FLAPS);
      become(Verdict.ALIVE, nowNanos);
    }
    return wasSteady;
  }

  /** Drops the verdict, and keeps the record of flaps. */
  void forget(long nowNanos) {
    become(Verdict.UNKNOWN, nowNanos);
  }

  private int recentMistakes(long nowNanos) {
    return (int) Math.max(0, mistakes - (nowNanos - mistakenNanos) / FORGET_MISTAKE_NANOS);
  }

  private void become(Verdict next, long nowNanos) {
    isVindicated = false;
    verdict = next;
    sinceNanos = nowNanos;
    steady = false;
  }
}
