package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import tessera.base.ServerId;
import tessera.directory.FleetPosition;
import tessera.directory.RebalanceScope.Absences;

/**
 * Times the absences of servers, as the mirror shows them. A stand-in and the return from it each
 * copy a board's state, so a reboot and a server that flaps must not cause them time after time.
 */
final class AbsenceTracker {
  /** A server that was stopped on purpose usually returns by itself, as in a rolling reboot. */
  private static final long REBOOT_NANOS = MINUTES.toNanos(2);

  /** A server takes its places back when it has been up for this long. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(5);

  /** The least time between a server's first two returns. It doubles with each further one. */
  private static final long FIRST_GAP_NANOS = SECONDS.toNanos(30);

  private static final int MAX_DOUBLINGS = 2;

  /** A server that has been up for this long starts afresh. */
  private static final long MEMORY_NANOS = MINUTES.toNanos(10);

  private static final class Attendance {
    boolean isDown;
    boolean wasStopped;
    long sinceNanos;
    int returns;
    long nextReturnNanos = Long.MIN_VALUE;

    long settledNanos() {
      return Math.max(sinceNanos + SETTLING_NANOS, nextReturnNanos);
    }
  }

  private final long standInAfterNanos;

  /** One for each server that has been down. */
  private final Map<ServerId, Attendance> records = new TreeMap<>();

  AbsenceTracker(long standInAfterNanos) {
    this.standInAfterNanos = standInAfterNanos;
  }

  void onPositionChanged(FleetPosition position, long nowNanos) {
    Attendance record = records.get(position.id());
    if (position.isDown() == (record != null && record.isDown)) {
      return;
    } else if (record == null || (!record.isDown && nowNanos - record.sinceNanos > MEMORY_NANOS)) {
      record = new Attendance();
      records.put(position.id(), record);
    } else if (position.isDown() && nowNanos >= record.settledNanos()) {
      long gapNanos = FIRST_GAP_NANOS << Math.min(record.returns++, MAX_DOUBLINGS);
      record.nextReturnNanos = record.settledNanos() + gapNanos;
    }
    record.isDown = position.isDown();
    record.wasStopped = position.wasStopped() != null;
    record.sinceNanos = nowNanos;
  }

  /**
   * Returns the servers that have been down for this long.
   *
   * @param isPast tells whether a time has passed, and is asked for each at which the answer
   *     changes
   */
  List<ServerId> downFor(long nanos, LongPredicate isPast) {
    return records.entrySet().stream()
        .filter(it -> it.getValue().isDown && isPast.test(it.getValue().sinceNanos + nanos))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean isAnyDown() {
    return records.values().stream().anyMatch(record -> record.isDown);
  }

  /** No server counts as missing unless {@code mayStandIn}. See {@link #downFor} for the rest. */
  Absences absences(boolean mayStandIn, LongPredicate isPast) {
    var missing = new ArrayList<ServerId>();
    var unsettled = new ArrayList<ServerId>();
    records.forEach(
        (server, record) -> {
          long patienceNanos = Math.max(standInAfterNanos, record.wasStopped ? REBOOT_NANOS : 0);
          if (record.isDown && mayStandIn && isPast.test(record.sinceNanos + patienceNanos)) {
            missing.add(server);
          } else if (!record.isDown && !isPast.test(record.settledNanos())) {
            unsettled.add(server);
          }
        });
    return new Absences(missing, unsettled);
  }
}
