package tessera.sim.scale;

import static tessera.sim.world.EventQueue.SECONDS;

import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What the machines have spent since the last reading, as the columns of one line. */
final class FleetGauges {
  static final String HEADING =
      "busy%  most   out/s  most in  seed in  dropped/s  monitored  suspicions  views";

  private record Counts(
      @Nullable CostedEventLoop life,
      long worked,
      long dropped,
      long sent,
      long received,
      long suspicions,
      long views) {
    static Counts of(SimulatedMachine machine) {
      CostedEventLoop paid = machine.paid();
      return new Counts(
          paid,
          paid == null ? 0 : paid.workedNanos(),
          paid == null ? 0 : paid.dropped(),
          machine.metric("datagrams_sent_total"),
          machine.datagramsReceived(),
          machine.metric("suspicions_total"),
          machine.metric("views_installed_total"));
    }

    @SuppressWarnings("ReferenceEquality") // A restart begins most counts anew.
    Counts since(Counts then) {
      return life != then.life
          ? new Counts(life, worked, dropped, sent, received - then.received, suspicions, views)
          : new Counts(
              life,
              worked - then.worked,
              dropped - then.dropped,
              sent - then.sent,
              received - then.received,
              suspicions - then.suspicions,
              views - then.views);
    }
  }

  private final LockstepCluster fleet;
  private final int seeds;
  private final Map<SimulatedMachine, Counts> before = new HashMap<>();
  private long readNanos;

  FleetGauges(LockstepCluster fleet, int seeds) {
    this.fleet = fleet;
    this.seeds = seeds;
    this.readNanos = fleet.timeline().nanos();
    fleet.machines().forEach(machine -> before.put(machine, Counts.of(machine)));
  }

  String read() {
    double seconds = (double) (fleet.timeline().nanos() - readNanos) / SECONDS;
    readNanos = fleet.timeline().nanos();
    List<Counts> spent = fleet.machines().stream().map(this::spentBy).toList();
    return String.format(
        Locale.ROOT,
        "%5.0f %5.0f %7.0f %8.0f %8.0f %10.0f %10d %11.0f %6.0f",
        of(spent, Counts::worked).getAverage() / seconds / 1e7,
        of(spent, Counts::worked).getMax() / seconds / 1e7,
        of(spent, Counts::sent).getAverage() / seconds,
        of(spent, Counts::received).getMax() / seconds,
        of(spent.subList(0, seeds), counts -> counts.received + counts.dropped).getAverage()
            / seconds,
        of(spent, Counts::dropped).getSum() / seconds,
        fleet.machines().stream().mapToLong(one -> one.metric("neighbours")).max().orElseThrow(),
        of(spent, Counts::suspicions).getSum(),
        of(spent, Counts::views).getSum());
  }

  private Counts spentBy(SimulatedMachine machine) {
    Counts now = Counts.of(machine);
    Counts then = before.put(machine, now);
    return then == null ? now : now.since(then);
  }

  private static DoubleSummaryStatistics of(List<Counts> all, ToLongFunction<Counts> figure) {
    return all.stream().mapToDouble(figure::applyAsLong).summaryStatistics();
  }
}
