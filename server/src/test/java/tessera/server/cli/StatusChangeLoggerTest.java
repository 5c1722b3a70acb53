package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.base.Counter;
import tessera.base.Metrics;

final class StatusChangeLoggerTest {
  private final Metrics metrics = new Metrics();

  @Test
  void aMassEventTakesOneLineAndCalmNone() {
    StatusChangeLogger.metricsRead().forEach(this::counter);
    var statusLogger = new StatusChangeLogger();
    counter("replicas").add(10_000);
    assertThat(statusLogger.next(metrics.read())).isEmpty();

    counter("views_installed_total").add(1_200);
    counter("replicas_stalled").add(3);
    assertThat(statusLogger.next(metrics.read()))
        .contains("Of 10,000 boards here, 1,200 changed view; now 3 without a majority");
    assertThat(statusLogger.next(metrics.read())).isEmpty();

    counter("replicas_stalled").add(-3);
    assertThat(statusLogger.next(metrics.read()))
        .contains("Of 10,000 boards here, now all at work");
  }

  private Counter counter(String name) {
    return metrics.counter(name, "");
  }
}
