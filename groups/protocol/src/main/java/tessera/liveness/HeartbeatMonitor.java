package tessera.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.base.Invariants.invariant;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.liveness.Heartbeat.Kind;
import tessera.liveness.Liveness.Verdict;

/**
 * Exchanges heartbeats with one server and tracks the evidence that it is alive.
 *
 * <p>The only accepted evidence is an echo of one of our own timestamps. An echo shows that the
 * path works in both directions. It is also dated by our own clock, so a heartbeat that was delayed
 * in a queue cannot be mistaken for a recent one.
 */
final class HeartbeatMonitor {
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** After this long a heartbeat is missing, and probing starts. */
  static final long OVERDUE_NANOS = MILLISECONDS.toNanos(130);

  static final long SUSPECT_AFTER_NANOS = MILLISECONDS.toNanos(375);

  /**
   * Heartbeats that are piggybacked on data come twice as often. A neighbour whose last few all
   * came within this gap is <em>punctual</em>: it is busy, so clients depend on it, and neither it
   * nor the path has had recent delays. Its silence is stronger evidence of failure, so it has a
   * shorter timeout.
   */
  private static final long PUNCTUAL_GAP_NANOS = MILLISECONDS.toNanos(80);

  private static final long PUNCTUAL_AFTER_NANOS = MILLISECONDS.toNanos(500);

  private static final long PUNCTUAL_SILENCE_NANOS = MILLISECONDS.toNanos(200);

  private final ServerId server;
  private final FlapDamper flapDamper = new FlapDamper();
  private final LagDetector lag = new LagDetector();
  private int monitors;

  /** When two-way contact was last proven, or else when monitoring began. */
  private long inTouchNanos;

  private boolean hasEvidence;
  private boolean hadSession;
  private @Nullable Heartbeat latest;
  private long heardNanos;
  private long sentNanos;
  private boolean probing;
  private long punctualSinceNanos;

  HeartbeatMonitor(ServerId server) {
    this.server = server;
  }

  ServerId server() {
    return server;
  }

  FlapDamper flapDamper() {
    return flapDamper;
  }

  LagDetector lag() {
    return lag;
  }

  boolean isMonitored() {
    return monitors > 0;
  }

  /** Increments the monitor count. Returns true if monitoring has just started. */
  boolean monitor(long nowNanos) {
    if (monitors++ > 0) {
      return false;
    }
    inTouchNanos = nowNanos;
    punctualSinceNanos = nowNanos;
    hasEvidence = false;
    probing = true;
    return true;
  }

  /** Decrements the monitor count. Returns true if monitoring has just stopped. */
  boolean release(long nowNanos) {
    invariant(monitors > 0, "each release undoes one call to monitor");
    if (--monitors > 0) {
      return false;
    }
    flapDamper.forget(nowNanos);
    return true;
  }

  boolean isSlow() {
    return latest != null && latest.isSlow();
  }

  /**
   * Returns whether the neighbour reports that this server lags. The report is ignored unless the
   * neighbour is still alive.
   */
  boolean complains() {
    return latest != null && latest.complains() && flapDamper.verdict() == Verdict.ALIVE;
  }

  long load() {
    return latest == null ? 0 : latest.load();
  }

  boolean hasRoom() {
    return latest == null || latest.hasRoom();
  }

  /** Estimates the neighbour's wall clock, if its current incarnation has been heard. */
  OptionalLong wallMillis(long nowNanos) {
    return latest == null
        ? OptionalLong.empty()
        : OptionalLong.of(latest.wallMillis() + NANOSECONDS.toMillis(nowNanos - heardNanos));
  }

  long latestStampNanos() {
    return latest == null ? 0 : latest.stampNanos();
  }

  /**
   * Records a new session. Returns true if that changed the neighbour's steadiness, slowness or
   * disk space status.
   */
  boolean onSession(long nowNanos) {
    boolean changed = !hasRoom() || isSlow();
    changed |= hadSession && flapDamper.flap(nowNanos);
    hadSession = true;
    flapDamper.onRestarted();
    // The stamps of another incarnation's clock must be neither echoed nor compared.
    latest = null;
    hasEvidence = false;
    probing = true;
    return changed;
  }

  /** Records a heartbeat. Returns true if it should be answered at once. */
  boolean onHeartbeat(Heartbeat heartbeat, long nowNanos) {
    if (latest != null && heartbeat.stampNanos() < latest.stampNanos()) {
      return false;
    }
    boolean endsSilence = isOverdue(nowNanos);
    if (latest == null
        || heartbeat.kind() != Kind.BEAT
        || nowNanos - heardNanos > PUNCTUAL_GAP_NANOS) {
      punctualSinceNanos = nowNanos;
    }
    latest = heartbeat;
    heardNanos = nowNanos;
    if (heartbeat.echoNanos() != Heartbeat.NO_STAMP) {
      // Allow for the neighbour holding our stamp until its next regular heartbeat. A longer delay
      // means that it has stopped hearing us.
      long provenNanos = heartbeat.echoNanos() + Math.min(heartbeat.heldNanos(), INTERVAL_NANOS);
      inTouchNanos = Math.max(inTouchNanos, Math.min(provenNanos, nowNanos));
      hasEvidence |= nowNanos - provenNanos < suspicionTimeoutNanos(nowNanos);
    }
    if (!isMonitored()) {
      return heartbeat.kind() != Kind.ANSWER;
    }
    // Probe back only after a silence. Otherwise two servers on a very slow path would probe each
    // other forever.
    boolean probeBack = endsSilence && lacksEvidence(nowNanos);
    probing |= probeBack;
    return probeBack || heartbeat.kind() == Kind.PROBE;
  }

  /** Returns whether the next few heartbeats will decide the verdict. */
  boolean isInQuestion(long nowNanos) {
    Verdict verdict = flapDamper.verdict();
    return (verdict == Verdict.ALIVE || verdict == Verdict.UNKNOWN) && lacksEvidence(nowNanos);
  }

  /**
   * Returns true if a heartbeat must be sent now, allowing for ticks that are off by {@code
   * slackNanos}.
   */
  boolean onTick(long nowNanos, long slackNanos) {
    probing = lacksEvidence(nowNanos);
    return isInQuestion(nowNanos) || nowNanos - sentNanos >= INTERVAL_NANOS - slackNanos;
  }

  boolean isAlive(long nowNanos) {
    return hasEvidence && !isMissed(nowNanos);
  }

  boolean isOverdue(long nowNanos) {
    return latest == null || nowNanos - heardNanos > OVERDUE_NANOS;
  }

  boolean isLate(long nowNanos) {
    return nowNanos - inTouchNanos >= SUSPECT_AFTER_NANOS;
  }

  boolean isMissed(long nowNanos) {
    return nowNanos - inTouchNanos >= suspicionTimeoutNanos(nowNanos)
        || (isPunctual()
            && nowNanos - heardNanos
                >= PUNCTUAL_SILENCE_NANOS * flapDamper.timeoutMultiplier(nowNanos))
        || (latest != null && latest.diskStalled());
  }

  Heartbeat compose(
      long nowNanos,
      long wallMillis,
      boolean diskStalled,
      boolean hasRoom,
      long load,
      SlownessDetector own) {
    Kind kind = !isMonitored() ? Kind.ANSWER : probing ? Kind.PROBE : Kind.BEAT;
    probing = false;
    sentNanos = nowNanos;
    long echoNanos = latest == null ? Heartbeat.NO_STAMP : latest.stampNanos();
    long heldNanos = Math.min(nowNanos - heardNanos, INTERVAL_NANOS);
    return new Heartbeat(
        kind,
        nowNanos,
        echoNanos,
        heldNanos,
        wallMillis,
        diskStalled,
        hasRoom,
        load,
        own.isSlow(),
        own.mayComplain() && lag.isChronic());
  }

  private long suspicionTimeoutNanos(long nowNanos) {
    return SUSPECT_AFTER_NANOS * flapDamper.timeoutMultiplier(nowNanos);
  }

  private boolean lacksEvidence(long nowNanos) {
    return !hasEvidence
        || nowNanos - inTouchNanos > OVERDUE_NANOS
        || (isPunctual() && nowNanos - heardNanos > PUNCTUAL_GAP_NANOS);
  }

  private boolean isPunctual() {
    return latest != null && heardNanos - punctualSinceNanos >= PUNCTUAL_AFTER_NANOS;
  }
}
