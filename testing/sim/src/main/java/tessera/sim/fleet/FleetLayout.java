package tessera.sim.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.berthplan.BerthPlanApp;
import tessera.control.fleet.FleetSettings;
import tessera.group.api.GroupSettings;
import tessera.log.LogSettings;
import tessera.node.NodeConfig;
import tessera.sim.world.ObservedApp;

/**
 * The configuration of a simulated fleet.
 *
 * @param seeds how many of the servers, starting with A, hold the directory
 * @param small whether segments, checkpoints and budgets are so small that a few edits exhaust them
 * @param fleet the fleet settings, whose default timeouts are so long that a roster changes only on
 *     an operator's command
 * @param lanes how many lanes each server has. The list repeats if there are more servers
 */
public record FleetLayout(
    int servers,
    int seeds,
    boolean small,
    boolean smallLog,
    FleetSettings fleet,
    List<Integer> lanes) {
  /** The property {@code tessera.lanes}, such as "3" or "3,1,2", runs any scenario with lanes. */
  private static final List<Integer> USUAL_LANES =
      Stream.of(System.getProperty("tessera.lanes", "1").split(",")).map(Integer::valueOf).toList();

  private static final long YEAR_NANOS = Duration.ofDays(365).toNanos();
  private static final byte[] SECRET = "a secret that only simulated servers share".getBytes(UTF_8);
  private static final int PORT = 7400;
  private static final int ZONES = 3;
  private static final int SEGMENT_BYTES = 128 << 10;

  public FleetLayout(int servers, int seeds, boolean small, FleetSettings fleet) {
    this(servers, seeds, small, small, fleet, USUAL_LANES);
  }

  public FleetLayout(int servers, int seeds, boolean small) {
    this(servers, seeds, small, new FleetSettings(YEAR_NANOS, YEAR_NANOS / 100));
  }

  public static FleetLayout of(int servers) {
    return new FleetLayout(servers, 3, false);
  }

  public FleetLayout withSeeds(int count) {
    return new FleetLayout(servers, count, small, smallLog, fleet, lanes);
  }

  // Small settings let a few edits reach checkpoints, reclaiming and the budgets. They are off
  // because they are not the production ones. Turn them on in a scenario about those limits. The
  // gain was not measured. No journal entry covers it, and no other document does.
  public FleetLayout withSmallSettings() {
    return new FleetLayout(servers, seeds, true, true, fleet, lanes);
  }

  /** Lets donors keep thousands of entries, whatever the groups' settings are. */
  public FleetLayout withOrdinaryLog() {
    return new FleetLayout(servers, seeds, small, false, fleet, lanes);
  }

  public FleetLayout with(FleetSettings settings) {
    return new FleetLayout(servers, seeds, small, smallLog, settings, lanes);
  }

  public FleetLayout withLanes(Integer... counts) {
    return new FleetLayout(servers, seeds, small, smallLog, fleet, List.of(counts));
  }

  int lanesOf(int index) {
    return lanes.get(index % lanes.size());
  }

  static ServerId name(int index) {
    return new ServerId(Character.toString('A' + index));
  }

  static String zone(int index) {
    return "zone-" + index % ZONES;
  }

  NodeConfig config(int index) {
    return new NodeConfig(
        name(index),
        address(index),
        zone(index),
        IntStream.range(0, seeds).mapToObj(FleetLayout::address).toList(),
        SECRET,
        List.of(new ObservedApp(new BerthPlanApp())),
        smallLog ? LogSettings.small() : ordinaryLog(),
        small ? GroupSettings.small() : GroupSettings.DEFAULT,
        fleet.withoutListening());
  }

  /**
   * Returns production settings with smaller segments, because scanning their zeros would take most
   * of a run.
   */
  private static LogSettings ordinaryLog() {
    LogSettings log = LogSettings.DEFAULT;
    return new LogSettings(
        SEGMENT_BYTES,
        SEGMENT_BYTES / 4,
        log.spareSegments(),
        log.budgetBytes(),
        log.backlogBytes(),
        log.lingerNanos(),
        log.reclaimPauseNanos(),
        log.retryNanos());
  }

  private static Address address(int index) {
    return new Address("10.0.0." + (index + 1), PORT);
  }
}
