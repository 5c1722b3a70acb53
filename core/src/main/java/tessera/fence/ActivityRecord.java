package tessera.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.base.ClusterId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * What a lane remembers for {@link OwnEdits}. It keeps times by the monotonic clock, and uses its
 * wall clock only to carry them across a restart. So a clock that is steadily wrong does no harm.
 */
final class ActivityRecord {
  private static final int LEDGER = 5;

  private final Ledger ledger;
  private final Clock clock;
  private final Map<Long, Long> leftNanosById = new LinkedHashMap<>();
  private long changedIn;
  private long confirmedNanos = Clock.NEVER;

  ActivityRecord(Log log, Clock clock) {
    this.ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    this.clock = clock;
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      changedIn = in.fixed64();
      confirmedNanos = in.flag() ? readTime(in) : Clock.NEVER;
      in.list(each -> Map.entry(each.fixed64(), readTime(each)))
          .forEach(left -> leftNanosById.put(left.getKey(), left.getValue()));
    }
  }

  /** Returns the cluster's id at the latest change that a client has asked for, or 0. */
  long changedIn() {
    return changedIn;
  }

  @Nullable Long millisSinceConfirming() {
    return confirmedNanos == Clock.NEVER ? null : millisSince(confirmedNanos);
  }

  /** Returns null if this lane was never in that cluster. */
  @Nullable Long millisSinceLeaving(long cluster) {
    Long nanos = leftNanosById.get(cluster);
    return nanos == null ? null : millisSince(nanos);
  }

  void onChangedIn(ClusterId cluster) {
    changedIn = cluster.id();
  }

  void onConfirmed(long nanos) {
    confirmedNanos = nanos;
  }

  void onMoved(ClusterId former, ClusterId present) {
    leftNanosById.put(former.id(), clock.nanos());
    leftNanosById.keySet().retainAll(present.ancestors());
  }

  void save() {
    var out = new Encoder().fixed64(changedIn).flag(confirmedNanos != Clock.NEVER);
    if (confirmedNanos != Clock.NEVER) {
      writeTime(confirmedNanos, out);
    }
    out.list(
        leftNanosById.entrySet(),
        (left, to) -> writeTime(left.getValue(), to.fixed64(left.getKey())));
    ledger.putState(out.toBytes());
  }

  private void writeTime(long nanos, Encoder out) {
    out.fixed64(clock.wallMillis() - millisSince(nanos));
  }

  private long readTime(Decoder in) {
    long agoMillis = Math.max(0, clock.wallMillis() - in.fixed64());
    return clock.nanos() - Math.min(MILLISECONDS.toNanos(agoMillis), Long.MAX_VALUE / 2);
  }

  private long millisSince(long nanos) {
    return NANOSECONDS.toMillis(clock.nanos() - nanos);
  }
}
