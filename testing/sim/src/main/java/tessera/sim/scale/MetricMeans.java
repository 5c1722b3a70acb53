package tessera.sim.scale;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Reports chosen metrics as the mean over the running servers. A counter shows its growth since the
 * previous report, and a gauge its present value.
 */
final class MetricMeans {
  private record Key(SimulatedMachine machine, int restarts, String name) {}

  private final LockstepCluster fleet;
  private final List<String> names;
  private final Map<Key, Long> before = new HashMap<>();

  MetricMeans(LockstepCluster fleet, List<String> names) {
    this.fleet = fleet;
    this.names = names;
  }

  String read() {
    return names.stream()
        .map(name -> String.format(Locale.ROOT, "  %s %.1f", name, mean(name)))
        .collect(Collectors.joining());
  }

  private double mean(String name) {
    return fleet.running().stream().mapToLong(machine -> read(machine, name)).average().orElse(0);
  }

  private long read(SimulatedMachine machine, String name) {
    long now = machine.metric(name);
    Long then = before.put(new Key(machine, machine.restarts(), name), now);
    return then != null && name.endsWith("_total") ? now - then : now;
  }
}
