package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import org.junit.jupiter.api.Test;

final class ProcessorTimeTest {
  private static final String ONE_CORE =
      "cpu  1 2 4 5000 6000 8 16 32 0 0\ncpu0 1 2 4 5000 6000 8 16 32 0 0\n";

  private static long busyNanos(String stat) throws IOException {
    return ProcessorTime.nanosOfOnlyCore(
        new BufferedReader(new StringReader(stat)), ProcessorTime.BUSY_COLUMNS);
  }

  @Test
  void interruptsAndStolenTimeCountButIdleTimeDoesNot() throws IOException {
    assertThat(busyNanos(ONE_CORE + "intr 7\n")).isEqualTo(630_000_000);
  }

  @Test
  void aMachineWithSeveralCoresOrNoFiguresIsNotMeasuredAsAWhole() throws IOException {
    assertThat(busyNanos(ONE_CORE + "cpu1 0 0 0 0 0 0 0 0 0 0\n")).isZero();
    assertThat(busyNanos("")).isZero();
  }
}
