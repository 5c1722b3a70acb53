package tessera.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SurgeTest {
  private static final double USUAL = 1_000;
  private static final double CAPACITY = 40_000;

  @Test
  void itFindsWhatTheClusterCarriesAndThenOffersThreeTimesThat() throws IOException {
    Workload workload = Workload.load("overload", Map.of());
    int warmup = workload.count("warmup");
    int from = warmup + workload.count("faultAt");
    int to = from + workload.count("faultFor");
    var surge = new Surge(workload, USUAL);

    var offered = new double[warmup + workload.count("seconds")];
    for (int second = 0; second < offered.length; second++) {
      double ramp = Math.min(1, (double) second / RateSchedule.of(workload).rampSeconds());
      offered[second] = USUAL * (ramp + surge.pace().factorAt().applyAsDouble(second));
      surge.onSecond(Math.round(Math.min(CAPACITY, offered[second])));
    }

    assertThat(offered[warmup / 2]).isCloseTo(1.2 * CAPACITY, within(1.0));
    assertThat(offered[warmup]).isEqualTo(USUAL);
    assertThat(offered[from - 1]).isEqualTo(USUAL);
    assertThat(offered[from]).isCloseTo(3 * CAPACITY, within(1.0));
    assertThat(offered[to - 1]).isCloseTo(3 * CAPACITY, within(1.0));
    assertThat(offered[to]).isEqualTo(USUAL);
  }

  @Test
  void oneSecondInWhichABacklogDrainedIsNotTheBestRate() {
    assertThat(Surge.bestRate(new long[] {10, 10, 0, 0, 30, 10, 10})).isEqualTo(10);
  }
}
