package tessera.bench.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes counter logs as load machines would, and judges their phases. */
final class PhaseTableTest {
  private final Path dir;
  private final long zero = System.currentTimeMillis() / 1_000 - 1_000;
  private final long zeroNanos =
      System.nanoTime() - MILLISECONDS.toNanos(System.currentTimeMillis() - 1_000 * zero);

  PhaseTableTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @Test
  void aWaitCountsInThePhaseInWhichItsEditWasDue() throws IOException {
    RunLog log =
        RunLog.read(
            List.of(
                write(1, part -> edit(part, Kind.QUIET, 5, 20)),
                write(2, part -> edit(part, Kind.BUSY, 15, 30_000))));

    assertThat(table(log, "kill", 0, 10).allHeld()).isTrue();
    assertThat(table(log, "kill", 10, 20).allHeld()).isFalse();
    assertThat(log.between(zero, zero + 20).millisAt(Kind.QUIET, 99)).isBetween(20.0, 20.7);
    assertThat(log.between(zero + 40, zero + 50).get("applied")).isEqualTo(1);
    assertThat(log.backlogSeconds(zero + 20, zero + 60)).isCloseTo(26.5, within(0.5));
  }

  @Test
  void anEditThatFailsWaitsForEverButLeavesNoBacklog() throws IOException {
    Path failed =
        write(
            1,
            part -> {
              part.onDue(Kind.QUIET, nanos(5), nanos(5));
              part.onFailed(nanos(5));
            });
    Path open = write(2, part -> part.onDue(Kind.QUIET, nanos(15), nanos(15)));
    RunLog log = RunLog.read(List.of(failed, open));

    assertThat(table(log, "zone", 0, 10).text()).contains("longest ms inf MISSES 3000");
    assertThat(log.backlogSeconds(zero, zero + 10)).isFinite();
    assertThat(log.backlogSeconds(zero, zero + 20)).isInfinite();
  }

  @Test
  void aRestartedServersBoardsMustGoOnBeforeTheZoneReturns() throws IOException {
    RunLog log = RunLog.read(List.of(write(1, part -> edit(part, Kind.QUIET, 5, 20_000))));

    assertThat(table(log, "away", 0, 40).text()).contains("away         held");
    assertThat(table(log, "away", 0, 20).text()).contains("away         MISSED");
  }

  @Test
  void theServersCountersAreSummedAndProveNothingWhereTheyWereNotRead() throws IOException {
    Consumer<CounterLog> calm =
        part -> {
          RunLog.EDITS.forEach(kind -> edit(part, kind, 5, 20));
          part.onServerSample((double) zero, zero + 10.0, 0.003, 10, 0);
        };
    RunLog log =
        RunLog.read(
            List.of(
                write(
                    1,
                    calm.andThen(part -> part.onServerSample(zero + 10.0, zero + 15.0, 0, 0, 2))),
                write(2, calm)));

    assertThat(table(log, "calm-2", 0, 10).allHeld()).isTrue();
    assertThat(log.between(zero, zero + 10).get("cpuMicros")).isEqualTo(6_000);
    assertThat(log.between(zero + 10, zero + 20).get("views")).isEqualTo(2);
    assertThat(table(log, "loss", 20, 30).allHeld()).isFalse();
  }

  @Test
  void aLogThatIsCopiedDuringTheRunCanBeReadButAPartCountsOnlyOnce() throws IOException {
    Path file = write(1, part -> edit(part, Kind.QUIET, 5, 20));
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 10));

    assertThat(table(RunLog.read(List.of(file)), "kill", 0, 10).text())
        .contains("missing parts 1 MISSES 0", "kill         held");
    assertThatThrownBy(() -> RunLog.read(List.of(file, file))).hasMessageContaining("repeats");
  }

  private PhaseTable table(RunLog log, String name, int from, int to) {
    return new PhaseTable(
        log, List.of(Phase.parse(name + ":" + (zero + from) + ":+" + (to - from))));
  }

  private Path write(int part, Consumer<CounterLog> events) throws IOException {
    Path file = dir.resolve(part + ".gz");
    var floor = new LatencyHistogram();
    try (var log = CounterLog.to(file)) {
      log.onPart(part, 2, 2, new LatencyFloor(floor, floor, floor));
      log.onBoardsMade(10, nanos(-20), nanos(-10));
      events.accept(log);
    }
    return file;
  }

  private void edit(CounterLog log, Kind kind, int second, long waitMillis) {
    log.onDue(kind, nanos(second), nanos(second));
    log.onConfirmed(kind, nanos(second), nanos(second) + MILLISECONDS.toNanos(waitMillis));
  }

  /** Returns the middle of a second. */
  private long nanos(int second) {
    return zeroNanos + SECONDS.toNanos(second) + MILLISECONDS.toNanos(500);
  }
}
