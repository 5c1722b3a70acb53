package tessera.sim.scale;

import static java.util.Objects.requireNonNull;
import static tessera.sim.world.EventQueue.MILLIS;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tessera.api.Service;

/**
 * One phase of a trial, in which the given servers fail. It measures the cost to the servers that
 * are still running at its end.
 */
final class TrialPhase {
  private static final String DATAGRAMS = "datagrams_sent_total";
  private static final String SYNCS = "log_syncs_total";
  private static final String DIRECTORY_REQUESTS = "directory_requests_total";

  private static final String REFERRALS = "referrals_total";
  private static final String HANDSHAKES = "sessions_total";

  private record Counts(
      long datagrams,
      long received,
      long syncs,
      long directoryRequests,
      long referrals,
      long handshakes) {
    Counts(SimulatedMachine machine) {
      this(
          machine.metric(DATAGRAMS),
          machine.datagramsReceived(),
          machine.metric(SYNCS),
          machine.metric(DIRECTORY_REQUESTS),
          machine.metric(REFERRALS),
          machine.metric(HANDSHAKES));
    }
  }

  private final String name;
  private final List<SimulatedMachine> victims;
  private final LockstepCluster fleet;
  private final Figures figures;
  private final OpenLoopClients.Latencies latencies;
  private final long startNanos;
  private final Map<SimulatedMachine, Counts> before = new LinkedHashMap<>();
  private final Map<String, Long> viewsBefore;

  TrialPhase(
      String name,
      List<SimulatedMachine> victims,
      LockstepCluster fleet,
      OpenLoopClients clients,
      Figures figures) {
    this.name = name;
    this.victims = victims;
    this.fleet = fleet;
    this.figures = figures;
    this.latencies = clients.newLatencies();
    this.startNanos = fleet.timeline().nanos();
    this.viewsBefore = views(fleet);
    fleet.running().forEach(machine -> before.put(machine, new Counts(machine)));
  }

  void end(List<BoardModel> boards) {
    double seconds = (fleet.timeline().nanos() - startNanos) / 1e9;
    List<SimulatedMachine> running = fleet.running();
    List<Counts> spent = running.stream().map(this::spentBy).toList();
    figures.putMeanAndWorst(
        name + ".datagrams", spent.stream().mapToDouble(counts -> counts.datagrams / seconds));
    figures.putMeanAndWorst(
        name + ".received", spent.stream().mapToDouble(counts -> counts.received / seconds));
    figures.putMeanAndWorst(
        name + ".referrals", spent.stream().mapToDouble(counts -> counts.referrals / seconds));
    figures.putMeanAndWorst(
        name + ".handshakes", spent.stream().mapToDouble(counts -> counts.handshakes / seconds));
    figures.putMeanAndWorst(
        name + ".dormant", running.stream().mapToDouble(one -> one.metric("peers_dormant")));
    figures.putMeanAndWorst(
        name + ".syncs", spent.stream().mapToDouble(counts -> counts.syncs / seconds));
    figures.putMeanAndWorst(
        name + ".monitored", running.stream().mapToDouble(one -> one.metric("neighbours")));
    figures.putMeanAndWorst(
        name + ".sessions", running.stream().mapToDouble(one -> one.metric("peers")));
    figures.put(
        name + ".directory_requests",
        (double) spent.stream().mapToLong(Counts::directoryRequests).sum());

    Map<String, Long> views = views(fleet);
    List<BoardModel> changed =
        boards.stream()
            .filter(
                board -> !requireNonNull(views.get(board.name)).equals(viewsBefore.get(board.name)))
            .toList();
    figures.put(name + ".new_views", changed.size());
    figures.put(
        name + ".new_views_elsewhere",
        (double)
            changed.stream().filter(board -> Collections.disjoint(victims, board.roster)).count());
  }

  /** Records the latencies. It must be called after every edit has been confirmed. */
  void recordLatencies() {
    for (OpenLoopClients.Kind kind : OpenLoopClients.Kind.values()) {
      long[] nanos = latencies.ascending(kind::equals);
      if (nanos.length > 0) {
        figures.put(
            name + ".wait_ms.p99." + kind.name().toLowerCase(Locale.ROOT),
            (double) nanos[nanos.length * 99 / 100] / MILLIS);
      }
    }
    long[] nanos = latencies.ascending(kind -> true);
    figures.put(name + ".edits", nanos.length);
    figures.put(name + ".wait_ms.p99", (double) nanos[nanos.length * 99 / 100] / MILLIS);
    figures.put(name + ".wait_ms.longest", (double) nanos[nanos.length - 1] / MILLIS);
  }

  private Counts spentBy(SimulatedMachine machine) {
    Counts then = requireNonNull(before.get(machine));
    var now = new Counts(machine);
    return new Counts(
        now.datagrams - then.datagrams,
        now.received - then.received,
        now.syncs - then.syncs,
        now.directoryRequests - then.directoryRequests,
        now.referrals - then.referrals,
        now.handshakes - then.handshakes);
  }

  private static Map<String, Long> views(LockstepCluster fleet) {
    var views = new HashMap<String, Long>();
    for (SimulatedMachine machine : fleet.running()) {
      for (Service.ReplicaInfo replica : machine.replicas()) {
        views.merge(replica.board(), replica.view(), Math::max);
      }
    }
    return views;
  }
}
