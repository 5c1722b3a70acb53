package tessera.kept;

import static java.util.stream.Collectors.toSet;
import static tessera.api.Report.KeptCopy.HOLDERS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;

/**
 * Says where the kept copies are and where they should be, by one state of the directory. That may
 * be out of date, so no copy is given up on its word alone.
 */
record CopyPlacement(Directory directory) {
  /** A copy that its new holders cannot read must not spread to the whole fleet. */
  private static final int MAX_HOLDERS = 5;

  private static final int MAX_TARGETS = 6;

  /** Returns the servers to ask for a copy, the best first. None is known to have only a part. */
  List<ServerId> holdersOf(String name) {
    List<Report.KeptCopy> held = directory.keptCopies(name);
    Stream<ServerId> recorded =
        held.stream()
            .filter(copy -> held.stream().noneMatch(other -> hasMore(other, copy)))
            .sorted(
                Comparator.comparing((Report.KeptCopy it) -> it.seq() == null)
                    .thenComparing(it -> !KeptCopyName.mayBeOn(name, it.server())))
            .map(copy -> copy.server().host());
    Stream<ServerId> makers =
        directory.positions().stream()
            .map(FleetPosition::id)
            .filter(server -> KeptCopyName.mayBeOn(name, server) && !isAmong(server, held));
    return Stream.concat(recorded, makers)
        .distinct()
        .sorted(Comparator.comparing(server -> positionOf(server).anyMatch(FleetPosition::isDown)))
        .toList();
  }

  private boolean hasMore(Report.KeptCopy one, Report.KeptCopy other) {
    return one.covers(other) && !other.covers(one) && !directory.isRemoved(one.server());
  }

  /** Returns a copy that the asking server may have lost, and that can still be made good. */
  @Nullable String awaitedBy(Command.PlanCopies asked) {
    Stream<String> names =
        asked.boards().isEmpty()
            ? directory.keptCopies().stream().map(Report.KeptCopy::board).distinct()
            : asked.boards().stream();
    // The record may not show yet that an old disk lacks the copies which it names.
    Predicate<Report.KeptCopy> isTrue =
        it -> asked.boards().isEmpty() || !it.server().sameHost(asked.lane());
    return names
        .filter(
            name ->
                isAwaited(
                    directory.keptCopies(name).stream().filter(isTrue).toList(), asked.lane()))
        .findFirst()
        .orElse(null);
  }

  /** A server that has the copy again has done its part, even if others find no room for it. */
  private boolean isAwaited(List<Report.KeptCopy> held, ServerId waiter) {
    List<Report.KeptCopy> sources = held.stream().filter(this::isSource).toList();
    // Before that format, a copy that is being read looks like one that never will be.
    boolean isBeingRead =
        directory.format() >= Formats.COPY_NOTES
            && sources.stream().anyMatch(it -> it.seq() == null);
    List<Report.KeptCopy> read = sources.stream().filter(it -> it.seq() != null).toList();
    for (Report.KeptCopy source : read) {
      List<Report.Site> whole = wholeAmong(held, source);
      if (whole.size() < HOLDERS
          && whole.stream().noneMatch(it -> it.server().sameHost(waiter))
          && (isBeingRead || !orderFor(source, held).targets().isEmpty())) {
        return true;
      }
    }
    return read.isEmpty() && isBeingRead;
  }

  private boolean isSource(Report.KeptCopy copy) {
    return copy.note() == null
        && (copy.setAsideAt() != null || directory.format() >= Formats.DUPLICATED_FROZEN)
        && !directory.isRemoved(copy.server())
        && positionOf(copy.server()).noneMatch(FleetPosition::isDown);
  }

  Report.CopyPlan plan(Command.PlanCopies asked) {
    var orders = new ArrayList<Report.CopyPlan.Order>();
    for (String name : asked.boards()) {
      if (directory.isDeletedCopy(name)) {
        orders.add(new Report.CopyPlan.Order(name, true, 0, List.of(), List.of()));
      }
      List<Report.KeptCopy> held = directory.keptCopies(name);
      held.stream()
          .filter(own -> own.server().equals(asked.lane()) && own.seq() != null)
          .map(own -> orderFor(own, held))
          .filter(order -> !order.targets().isEmpty() || !order.heirs().isEmpty())
          .forEach(orders::add);
    }
    return new Report.CopyPlan(orders);
  }

  private Report.CopyPlan.Order orderFor(Report.KeptCopy own, List<Report.KeptCopy> held) {
    List<Report.KeptCopy> staying = stayingAmong(held).toList();
    List<Report.Site> whole = wholeAmong(held, own);
    int missing = Math.max(0, Math.min(HOLDERS - whole.size(), MAX_HOLDERS - staying.size()));
    boolean isLeaving =
        positionOf(own.server()).noneMatch(FleetPosition::isActive)
            || staying.stream().anyMatch(it -> hasMore(it, own));
    return new Report.CopyPlan.Order(
        own.board(),
        false,
        missing,
        missing > 0 ? targetsFor(own, held) : List.of(),
        isLeaving ? whole : List.of());
  }

  private Stream<Report.KeptCopy> stayingAmong(List<Report.KeptCopy> held) {
    return held.stream().filter(it -> positionOf(it.server()).anyMatch(CopyPlacement::stays));
  }

  private List<Report.Site> wholeAmong(List<Report.KeptCopy> held, Report.KeptCopy copy) {
    return stayingAmong(held)
        .filter(it -> it.covers(copy))
        .flatMap(it -> positionOf(it.server()))
        .map(CopyPlacement::siteOf)
        .distinct()
        .toList();
  }

  /** All holders of a copy get the same list, so they do not each make a duplicate of their own. */
  private List<Report.Site> targetsFor(Report.KeptCopy own, List<Report.KeptCopy> held) {
    Predicate<FleetPosition> hasJar = it -> it.server().apps().contains(own.app());
    boolean needsJar = positionOf(own.server()).anyMatch(hasJar);
    Set<String> zones =
        held.stream()
            .flatMap(it -> positionOf(it.server()))
            .map(it -> it.server().zone())
            .collect(toSet());
    var servers = new ArrayList<>(directory.positions());
    Collections.rotate(servers, own.board().hashCode());
    return servers.stream()
        .filter(it -> stays(it) && it.hasRoom() && !isAmong(it.id(), held))
        .filter(it -> !needsJar || hasJar.test(it))
        .sorted(Comparator.comparing(it -> zones.contains(it.server().zone())))
        .limit(MAX_TARGETS)
        .map(CopyPlacement::siteOf)
        .toList();
  }

  private Stream<FleetPosition> positionOf(ServerId server) {
    return Stream.ofNullable(directory.position(server.host()));
  }

  private static boolean stays(FleetPosition server) {
    return server.isActive() && !server.isDown();
  }

  private static boolean isAmong(ServerId server, List<Report.KeptCopy> held) {
    return held.stream().anyMatch(copy -> copy.server().sameHost(server));
  }

  private static Report.Site siteOf(FleetPosition it) {
    return new Report.Site(it.id(), it.server().address(), it.server().zone());
  }
}
