package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import org.junit.jupiter.api.Test;

final class SharedCoreLoadTest {
  private static long busyMillis(SharedCoreLoad load, String... cores) throws IOException {
    String stat = "cpu  9 9 9 9 9 9 9 9 0 0\n" + String.join(" 0 0\n", cores) + " 0 0\nintr 7\n";
    return NANOSECONDS.toMillis(load.busyNanosBy(new BufferedReader(new StringReader(stat))));
  }

  @Test
  void chosenCoresAreAveraged() throws IOException {
    var load = new SharedCoreLoad(CpuList.parse("0,12"));

    assertThat(
            busyMillis(
                load,
                "cpu0 40 0 20 20 5 5 10 0",
                "cpu1 100 0 0 0 0 0 0 0",
                "cpu12 25 0 0 75 0 0 0 0"))
        .isEqualTo(500);
  }

  @Test
  void stolenTimeMakesHalfIdleCoresNoBusierAndFullOnesNoIdler() throws IOException {
    var load = new SharedCoreLoad(CpuList.parse("0"));

    assertThat(busyMillis(load, "cpu0 30 0 0 30 0 0 0 40")).isEqualTo(500);
    assertThat(busyMillis(load, "cpu0 90 0 0 30 0 0 0 80")).isEqualTo(1_500);
  }
}
