package tessera.server.gateway.timing;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Metrics;

/** The {@link EditTimes} of all of a server's event loops. Any thread may use it. */
public final class ServerEditTimes {
  private static final Logger LOG = LoggerFactory.getLogger(ServerEditTimes.class);

  private final List<EditTimes> loops = new CopyOnWriteArrayList<>();
  private final AtomicLong loggedNanos = new AtomicLong(System.nanoTime() - MINUTES.toNanos(1));

  public EditTimes newLoop() {
    var times = new EditTimes(this::logAtMostOnceAMinute);
    loops.add(times);
    return times;
  }

  /** Covers so many minutes, and up to one more. */
  public TimeSummary ofLast(long minutes) {
    var sum = new TimeSummary();
    long sinceNanos = System.nanoTime() - MINUTES.toNanos(minutes);
    loops.forEach(loop -> loop.addTo(sum, sinceNanos));
    return sum;
  }

  public void report(Metrics metrics) {
    for (Stage stage : Stage.ALL) {
      metrics.gauge(
          "edit_" + stage.label() + "_nanos_total",
          "Time that edits have waited because " + stage.meaning() + ".",
          Metrics.Merge.MAX,
          () -> loops.stream().mapToLong(loop -> loop.totalNanos(stage)).sum());
    }
  }

  private void logAtMostOnceAMinute(SlowEdit edit) {
    long last = loggedNanos.get();
    long now = System.nanoTime();
    if (now - last >= MINUTES.toNanos(1) && loggedNanos.compareAndSet(last, now)) {
      LOG.info(
          "An edit of board {} took {} ms, mostly because {}{}. `tessera slow` shows more.",
          edit.board(),
          edit.micros() / 1_000,
          edit.longestStage().meaning(),
          edit.awaited() == null ? "" : " (it waited for " + edit.awaited().host().name() + ")");
    }
  }
}
