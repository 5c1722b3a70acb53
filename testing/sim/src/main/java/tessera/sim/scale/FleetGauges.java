package tessera.sim.scale;

import static tessera.sim.world.EventQueue.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Measures what the machines have spent between one reading and the next. */
final class FleetGauges {
  /**
   * One reading. Counts are totals for the fleet, and rates are per machine.
   *
   * @param seedReceivedPerSecond the datagrams that reached a seed server on average, read or not.
   *     The seeds are the directory's members.
   */
  record Reading(
      double meanCpuPercent,
      double maxCpuPercent,
      long ready,
      long sent,
      double meanSentPerSecond,
      double maxReceivedPerSecond,
      double seedReceivedPerSecond,
      long dropped,
      long suspicions,
      long views,
      long reminders) {}

  private record Counts(
      int restarts,
      long workedNanos,
      long dropped,
      long sent,
      long received,
      long suspicions,
      long views,
      long reminders) {
    static Counts of(SimulatedMachine machine) {
      return new Counts(
          machine.restarts(),
          machine.workedNanos(),
          machine.datagramsDropped(),
          machine.metric("datagrams_sent_total"),
          machine.datagramsReceived(),
          machine.metric("suspicions_total"),
          machine.metric("views_installed_total"),
          machine.metric("votes_repeated_total"));
    }

    Counts since(Counts then) {
      return restarts != then.restarts
          ? this // A restart resets the counts.
          : new Counts(
              restarts,
              workedNanos - then.workedNanos,
              dropped - then.dropped,
              sent - then.sent,
              received - then.received,
              suspicions - then.suspicions,
              views - then.views,
              reminders - then.reminders);
    }
  }

  private final LockstepCluster fleet;
  private final Map<SimulatedMachine, Counts> before = new HashMap<>();
  private long readNanos;

  FleetGauges(LockstepCluster fleet) {
    this.fleet = fleet;
    this.readNanos = fleet.timeline().nanos();
    fleet.machines().forEach(machine -> before.put(machine, Counts.of(machine)));
  }

  Reading read() {
    double nanos = (double) (fleet.timeline().nanos() - readNanos);
    double seconds = nanos / SECONDS;
    readNanos = fleet.timeline().nanos();
    List<Counts> spent = fleet.machines().stream().map(this::spentBy).toList();
    List<Counts> bySeeds = spent.subList(0, fleet.seeds().size());
    return new Reading(
        100 * of(spent, Counts::workedNanos).getAverage() / nanos,
        100 * of(spent, Counts::workedNanos).getMax() / nanos,
        fleet.running().stream().filter(one -> one.node().service().isReady()).count(),
        of(spent, Counts::sent).getSum(),
        of(spent, Counts::sent).getAverage() / seconds,
        of(spent, Counts::received).getMax() / seconds,
        of(bySeeds, counts -> counts.received + counts.dropped).getAverage() / seconds,
        of(spent, Counts::dropped).getSum(),
        of(spent, Counts::suspicions).getSum(),
        of(spent, Counts::views).getSum(),
        of(spent, Counts::reminders).getSum());
  }

  private Counts spentBy(SimulatedMachine machine) {
    Counts now = Counts.of(machine);
    Counts then = before.put(machine, now);
    return then == null ? now : now.since(then);
  }

  private static LongSummaryStatistics of(List<Counts> all, ToLongFunction<Counts> figure) {
    return all.stream().mapToLong(figure).summaryStatistics();
  }
}
