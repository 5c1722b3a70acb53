package tessera.server.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.MetricValues;
import tessera.node.Lane;

/**
 * Periodically logs one line that counts the changes to a server's boards, and logs nothing if
 * there were none. One failure affects thousands of boards, so they do not log individually.
 */
final class StatusChangeLogger {
  private static final int PERIOD_SECONDS = 5;

  private record Item(String metric, String words) {}

  private static final List<Item> EVENTS =
      List.of(
          new Item("views_installed_total", "changed view"),
          new Item("tokens_passed_total", "passed the token on"),
          new Item("snapshots_installed_total", "took a peer's snapshot"),
          new Item("replicas_retired_total", "moved away"),
          new Item("replicas_dissolved_total", "were erased"),
          new Item("replicas_rebuilt_total", "were rebuilt after diverging"));

  private static final List<Item> STATES =
      List.of(
          new Item("replicas_catching_up", "catching up"),
          new Item("replicas_stalled", "without a majority"),
          new Item("replicas_in_doubt", "in doubt"));

  private final Map<String, Long> told = new HashMap<>();
  private String toldStates = "";

  static Stream<String> metricsRead() {
    return Stream.concat(EVENTS.stream(), STATES.stream()).map(Item::metric);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the process ends.
  void publishOn(Lane node, Executor protocol) {
    // Reading them now makes a renamed metric fail the first test rather than a running server.
    metricsRead().forEach(node.metrics()::value);
    Logger log = LoggerFactory.getLogger("Boards");
    Runnable publish = () -> node.service().metrics(now -> next(now).ifPresent(log::info));
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(
            () -> protocol.execute(publish), PERIOD_SECONDS, PERIOD_SECONDS, SECONDS);
  }

  Optional<String> next(MetricValues metrics) {
    String events = list(EVENTS, counter -> growthOf(counter, metrics));
    String states = list(STATES, metrics::value);
    if (events.isEmpty() && states.equals(toldStates)) {
      return Optional.empty();
    }
    toldStates = states;
    return Optional.of(
        String.format(
            Locale.ROOT,
            "Of %,d boards here, %snow %s",
            metrics.value("replicas"),
            events.isEmpty() ? "" : events + "; ",
            states.isEmpty() ? "all at work" : states));
  }

  private long growthOf(String counter, MetricValues metrics) {
    long before = told.getOrDefault(counter, 0L);
    told.put(counter, metrics.value(counter));
    return metrics.value(counter) - before;
  }

  private static String list(List<Item> items, ToLongFunction<String> countOf) {
    return items.stream()
        .map(item -> Map.entry(countOf.applyAsLong(item.metric()), item.words()))
        .filter(counted -> counted.getKey() > 0)
        .map(counted -> String.format(Locale.ROOT, "%,d %s", counted.getKey(), counted.getValue()))
        .collect(Collectors.joining(", "));
  }
}
