package tessera.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;

/** The counters that all of a server's links share. */
final class LinkMetrics {
  /** A large fleet would otherwise export a series for each pair of its servers. */
  private static final int MAX_EXPORTED_PEERS = 32;

  final Counter datagramsSent;
  final Counter jumbosSent;
  final Counter acksSent;
  final Counter probesSent;
  final Counter sentBytes;
  final Counter resentBytes;
  final Counter sessions;
  final Counter heldBytes;
  final Counter malformedMessages;
  private final Counter dropped;
  private final List<Counter> droppedByReason = new ArrayList<>();
  private final Map<ServerId, PathQuality> pathsByHost = new HashMap<>();

  LinkMetrics(Metrics metrics) {
    datagramsSent = metrics.counter("datagrams_sent_total", "Datagrams sent to peers.");
    jumbosSent = metrics.counter("jumbo_datagrams_total", "Those of over 1,452 bytes.");
    acksSent = metrics.counter("ack_datagrams_sent_total", "Datagrams with nothing but an ack.");
    probesSent = metrics.counter("probe_datagrams_sent_total", "Probes for a lost tail.");
    sentBytes = metrics.counter("sent_bytes_total", "Bytes of the datagrams sent to peers.");
    resentBytes = metrics.counter("resent_bytes_total", "Bytes of messages sent again.");
    heldBytes = metrics.counter("link_unacked_bytes", "Bytes that links hold for sending.");
    sessions = metrics.counter("sessions_total", "Sessions begun with peers.");
    malformedMessages =
        metrics.counter("messages_malformed_total", "Peers' messages that did not decode.");
    dropped = metrics.counter("datagrams_dropped_total", "Datagrams received and dropped.");
    metrics.gaugeByPeer(
        "peer_round_trip_microseconds",
        "The smoothed round trip to each of the busiest peers, up to 200 ms.",
        () -> ofBusiestPeers(PathQuality::roundTripMicros));
    metrics.gaugeByPeer(
        "peer_lost_datagrams_per_million",
        "The share of the latest datagrams to each of the busiest peers that was lost.",
        () -> ofBusiestPeers(PathQuality::lostPerMillion));
    for (DropReason reason : DropReason.values()) {
      droppedByReason.add(
          metrics.counter(
              "datagrams_dropped_" + reason.name().toLowerCase(Locale.ROOT) + "_total",
              "Datagrams dropped because they " + reason.description() + "."));
    }
  }

  PathQuality pathTo(ServerId peer) {
    return pathsByHost.computeIfAbsent(peer.host(), unused -> new PathQuality());
  }

  private Map<ServerId, Long> ofBusiestPeers(ToLongFunction<PathQuality> figure) {
    return pathsByHost.entrySet().stream()
        .filter(path -> path.getValue().datagrams() > 0)
        .sorted(Comparator.comparingLong(path -> -path.getValue().datagrams()))
        .limit(MAX_EXPORTED_PEERS)
        .collect(Collectors.toMap(Map.Entry::getKey, path -> figure.applyAsLong(path.getValue())));
  }

  void count(DropReason reason) {
    dropped.increment();
    droppedByReason.get(reason.ordinal()).increment();
  }
}
