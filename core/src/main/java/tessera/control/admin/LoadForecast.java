package tessera.control.admin;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;
import tessera.liveness.Vitals;

/**
 * Estimates how busy the servers would be if some were lost. Their work would go to the others of
 * their cell. The estimate errs high, since a busier server batches more.
 */
final class LoadForecast {
  /** A server that has told how busy its lanes are on average. */
  record Host(ServerId id, String zone, int cell, int lanes, int busyPercent) {}

  private static final int KEEPS_UP_BELOW_PERCENT = 80;

  private final List<Host> hosts;
  private final Map<Integer, List<Host>> cells;

  LoadForecast(List<Host> hosts) {
    this.hosts = hosts;
    this.cells = hosts.stream().collect(groupingBy(Host::cell));
  }

  static LoadForecast of(Directory directory, Report.Findings findings) {
    var hosts = new ArrayList<Host>();
    for (Report.Vitals vitals : findings.vitals()) {
      FleetPosition position = directory.position(vitals.server());
      Integer busyPercent = vitals.busyPercent();
      if (position != null && position.isActive() && busyPercent != null) {
        hosts.add(
            new Host(
                vitals.server(),
                position.server().zone(),
                position.cell(),
                vitals.lanes(),
                busyPercent));
      }
    }
    return new LoadForecast(hosts);
  }

  /** Returns the worst cases of losing a server and a zone, or null if no server could be lost. */
  Report.@Nullable Reserve reserve() {
    OptionalInt withoutServer =
        hosts.stream()
            .flatMapToInt(
                lost ->
                    meanWithout(cells.getOrDefault(lost.cell, List.of()), lost::equals).stream())
            .max();
    if (withoutServer.isEmpty()) {
      return null;
    }
    OptionalInt withoutZone =
        hosts.stream()
            .map(Host::zone)
            .distinct()
            .flatMapToInt(zone -> busiestCellWithout(host -> host.zone.equals(zone)).stream())
            .max();
    return new Report.Reserve(
        busiestCellWithout(host -> false).orElseThrow(),
        outlook(withoutServer.getAsInt()),
        withoutZone.isPresent() ? outlook(withoutZone.getAsInt()) : null);
  }

  /** Returns null if no server that would be left has told how busy it is. */
  Report.@Nullable Outlook without(Collection<ServerId> stopped) {
    OptionalInt percent = busiestCellWithout(host -> stopped.contains(host.id));
    return percent.isPresent() ? outlook(percent.getAsInt()) : null;
  }

  private static Report.Outlook outlook(int busyPercent) {
    return new Report.Outlook(busyPercent, busyPercent < KEEPS_UP_BELOW_PERCENT);
  }

  private OptionalInt busiestCellWithout(Predicate<Host> isLost) {
    return cells.values().stream().flatMapToInt(cell -> meanWithout(cell, isLost).stream()).max();
  }

  private static OptionalInt meanWithout(List<Host> cell, Predicate<Host> isLost) {
    double work = 0;
    int lanesLeft = 0;
    for (Host host : cell) {
      boolean stays = !isLost.test(host);
      work +=
          host.lanes
              * (stays ? host.busyPercent : new Vitals(host.busyPercent, 0, 0).movablePercent());
      lanesLeft += stays ? host.lanes : 0;
    }
    return lanesLeft == 0
        ? OptionalInt.empty()
        : OptionalInt.of((int) Math.round(work / lanesLeft));
  }
}
