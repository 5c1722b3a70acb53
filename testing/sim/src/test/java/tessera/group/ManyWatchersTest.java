package tessera.group;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Service;

/** Tests a server with very many watchers of one board, who share one subscription. */
class ManyWatchersTest extends GroupScenario {
  private static final int WATCHERS = 200_000;

  /** That costs about a tenth of opening them, and far more with a scan for each watcher. */
  @Test
  void cancellingAWatchDoesNotScanTheOthers() {
    begin(THREE);
    confirmVia(D);
    Service service = fleet.server(D).service();
    var latestFirst = new ArrayDeque<Service.Watch>();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long beforeOpening = threads.getCurrentThreadCpuTime();
    while (latestFirst.size() < WATCHERS) {
      latestFirst.push(
          service.watch(
              board.name(), OptionalLong.of(board.on(D).seq()), false, reply -> {}, event -> {}));
    }
    fleet.runFor(MOMENT);
    confirmVia(D);
    assertThat(fleet.server(D).metric("watchers_open")).isGreaterThanOrEqualTo(WATCHERS);
    long before = threads.getCurrentThreadCpuTime();

    latestFirst.forEach(Service.Watch::cancel);

    assertThat(threads.getCurrentThreadCpuTime() - before).isLessThan(before - beforeOpening);
  }
}
