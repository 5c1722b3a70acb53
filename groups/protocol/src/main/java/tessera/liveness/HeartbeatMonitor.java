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
 * The exchange of heartbeats with one server, and the evidence that it gives.
 *
 * <p>The only evidence is the echo of one of our own stamps. It shows that the path works both
 * ways, and it is dated by our own clock, so a heartbeat that sat in a queue can't pass for news.
 */
final class HeartbeatMonitor {
  static final long BEAT_NANOS = MILLISECONDS.toNanos(100);

  /** A beat has gone missing, so it is time to probe. */
  static final long OVERDUE_NANOS = MILLISECONDS.toNanos(130);

  static final long SUSPECT_AFTER_NANOS = MILLISECONDS.toNanos(375);

  /**
   * Beats that ride on data come twice as often. A neighbour whose last few all came that soon is
   * <em>punctual</em>: it is busy, so that clients wait for it, and neither it nor the path has
   * been stumbling. Its silence says more, and sooner.
   */
  private static final long PUNCTUAL_GAP_NANOS = MILLISECONDS.toNanos(80);

  private static final long PUNCTUAL_AFTER_NANOS = MILLISECONDS.toNanos(500);

  private static final long PUNCTUAL_SILENCE_NANOS = MILLISECONDS.toNanos(200);

  private final ServerId server;
  private final FlapDamper flapDamper = new FlapDamper();
  private final LagDetector lag = new LagDetector();
  private int monitors;

  /** When it was last known to be in touch, or else when monitoring began. */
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

  /** True for the first monitor. */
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

  /** True for the last monitor. */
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

  /** The last word of one that has since fallen silent does not count. */
  boolean complains() {
    return latest != null && latest.complains() && flapDamper.verdict() == Verdict.ALIVE;
  }

  long load() {
    return latest == null ? 0 : latest.load();
  }

  boolean hasRoom() {
    return latest == null || latest.hasRoom();
  }

  /** Its wall clock, if the present incarnation has been heard. */
  OptionalLong wallMillis(long nowNanos) {
    return latest == null
        ? OptionalLong.empty()
        : OptionalLong.of(latest.wallMillis() + NANOSECONDS.toMillis(nowNanos - heardNanos));
  }

  long latestStampNanos() {
    return latest == null ? 0 : latest.stampNanos();
  }

  /** True if that changed its steadiness, slowness or room. */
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

  /** True if the heartbeat should be answered at once. */
  boolean onHeartbeat(Heartbeat beat, long nowNanos) {
    if (latest != null && beat.stampNanos() < latest.stampNanos()) {
      return false;
    }
    boolean endsSilence = isOverdue(nowNanos);
    if (latest == null || beat.kind() != Kind.BEAT || nowNanos - heardNanos > PUNCTUAL_GAP_NANOS) {
      punctualSinceNanos = nowNanos;
    }
    latest = beat;
    heardNanos = nowNanos;
    if (beat.echoNanos() != Heartbeat.NO_STAMP) {
      // The wait for its next regular beat is not held against it. A longer wait means that it has
      // stopped hearing us.
      long provenNanos = beat.echoNanos() + Math.min(beat.heldNanos(), BEAT_NANOS);
      inTouchNanos = Math.max(inTouchNanos, Math.min(provenNanos, nowNanos));
      hasEvidence |= nowNanos - provenNanos < patienceNanos(nowNanos);
    }
    if (!isMonitored()) {
      return beat.kind() != Kind.ANSWER;
    }
    // Only after silence, or two servers with a very slow path would probe each other without end.
    boolean probeBack = endsSilence && lacksEvidence(nowNanos);
    probing |= probeBack;
    return probeBack || beat.kind() == Kind.PROBE;
  }

  /** Whether a verdict is about to turn on the next few heartbeats. */
  boolean isInQuestion(long nowNanos) {
    Verdict verdict = flapDamper.verdict();
    return (verdict == Verdict.ALIVE || verdict == Verdict.UNKNOWN) && lacksEvidence(nowNanos);
  }

  /** True if a heartbeat must leave now, allowing for ticks that are {@code slackNanos} off. */
  boolean onTick(long nowNanos, long slackNanos) {
    probing = lacksEvidence(nowNanos);
    return isInQuestion(nowNanos) || nowNanos - sentNanos >= BEAT_NANOS - slackNanos;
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
    return nowNanos - inTouchNanos >= patienceNanos(nowNanos)
        || (isPunctual()
            && nowNanos - heardNanos >= PUNCTUAL_SILENCE_NANOS * flapDamper.patience(nowNanos))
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
    long heldNanos = Math.min(nowNanos - heardNanos, BEAT_NANOS);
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

  private long patienceNanos(long nowNanos) {
    return SUSPECT_AFTER_NANOS * flapDamper.patience(nowNanos);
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
