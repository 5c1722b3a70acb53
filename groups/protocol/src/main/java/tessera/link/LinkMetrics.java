package tessera.link;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tessera.base.Counter;
import tessera.base.Metrics;

/** The counters that all of a server's links share. */
final class LinkMetrics {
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
    for (DropReason reason : DropReason.values()) {
      droppedByReason.add(
          metrics.counter(
              "datagrams_dropped_" + reason.name().toLowerCase(Locale.ROOT) + "_total",
              "Datagrams dropped because they " + reason.description() + "."));
    }
  }

  void count(DropReason reason) {
    dropped.increment();
    droppedByReason.get(reason.ordinal()).increment();
  }
}
