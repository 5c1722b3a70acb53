package tessera.liveness;

import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.liveness.Liveness.Verdict;

/** The verdict on one server, and the damping of its flaps. It is told the facts by others. */
final class Reputation {
  static final long GONE_AFTER_NANOS = SECONDS.toNanos(15);

  /** How long a server with no recent flap must be alive to be steady. */
  static final long STEADY_AFTER_NANOS = SECONDS.toNanos(1);

  /** Caps that time at 64 s. */
  private static final int MAX_FLAPS = 6;

  /** Each stretch of unbroken life this long makes up for one flap. */
  private static final long FORGIVE_NANOS = SECONDS.toNanos(60);

  private Verdict verdict = Verdict.UNKNOWN;
  private long sinceNanos;
  private int flaps;
  private boolean steady;

  Verdict verdict() {
    return verdict;
  }

  boolean isSteady() {
    return steady;
  }

  /** True if the verdict or the steadiness changed. */
  boolean onAlive(long nowNanos) {
    if (verdict != Verdict.ALIVE) {
      become(Verdict.ALIVE, nowNanos);
      return true;
    }
    boolean settles = !steady && nowNanos - sinceNanos >= STEADY_AFTER_NANOS << flaps;
    steady |= settles;
    return settles;
  }

  /** True if the verdict changed. */
  boolean onMissed(long nowNanos) {
    if (verdict == Verdict.ALIVE || verdict == Verdict.UNKNOWN) {
      flap(nowNanos);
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

  private void become(Verdict next, long nowNanos) {
    verdict = next;
    sinceNanos = nowNanos;
    steady = false;
  }
}
