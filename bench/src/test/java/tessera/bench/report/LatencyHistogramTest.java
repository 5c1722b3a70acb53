package tessera.bench.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

final class LatencyHistogramTest {
  @Test
  void anUnansweredEditWaitsForEver() {
    var waits = new LatencyHistogram();
    LongStream.rangeClosed(1, 99).forEach(micros -> waits.add(micros * 1_000));

    waits.begin(1);

    assertThat(waits.millisAt(50)).isEqualTo(0.050);
    assertThat(waits.millisAt(99)).isEqualTo(0.099);
    assertThat(waits.millisAt(99.9)).isInfinite();
  }

  @Test
  void histogramsMergeThroughJsonWithTheirUnansweredEdits() {
    var fast = new LatencyHistogram();
    var slow = new LatencyHistogram();
    IntStream.range(0, 980).forEach(i -> fast.add(MILLISECONDS.toNanos(1)));
    IntStream.range(0, 19).forEach(i -> slow.add(SECONDS.toNanos(20)));
    slow.begin(1);

    LatencyHistogram merged = throughJson(fast);
    merged.add(throughJson(slow));

    assertThat(merged.millisAt(98)).isEqualTo(1);
    assertThat(merged.millisAt(99)).isCloseTo(20_000, within(20.0));
    assertThat(merged.unanswered()).isEqualTo(1);
  }

  private static LatencyHistogram throughJson(LatencyHistogram waits) {
    return JsonMapper.shared()
        .readValue(JsonMapper.shared().writeValueAsString(waits), LatencyHistogram.class);
  }
}
