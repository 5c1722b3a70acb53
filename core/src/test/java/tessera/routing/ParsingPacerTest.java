package tessera.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.ServerHeap;
import tessera.runtime.Clock;

/** Each large request here takes a tenth of a second to parse. */
final class ParsingPacerTest {
  private static final int LARGE = 240_000;
  private static final long COST_NANOS = MILLISECONDS.toNanos(100);

  private final Clock clock = new Clock();
  private final ParsingPacer pacer = new ParsingPacer(new ServerHeap(1 << 30), clock);
  private final List<String> started = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();

  ParsingPacerTest() {
    clock.setStopwatch(() -> COST_NANOS * started.size());
  }

  @Test
  void aFloodGetsAThirdOfTheLaneAndEveryRequestAnAnswer() {
    flood(60);
    assertThat(started).hasSize(1);

    pass(3_000);
    assertThat(started).hasSize(11);

    pass(2_000);
    assertThat(started.size() + refused.size()).isEqualTo(60);
    assertThat(started).doesNotHaveDuplicates().doesNotContainAnyElementsOf(refused);
    assertThat(pacer.paces("omar", 100)).isFalse();
  }

  @Test
  void subjectsTakeTurnsAndEachKeepsItsOrder() {
    flood(3);
    assertThat(pacer.paces("ines", 100)).isFalse();
    assertThat(pacer.paces("omar", 100)).isTrue();
    submit("omar", "small", 100);
    submit("ines", "large", LARGE);

    pass(3_000);

    assertThat(started).containsExactly("omar 0", "omar 1", "ines large", "omar 2", "omar small");
  }

  @Test
  void largeRequestsThatAreQuickToParseDoNotWait() {
    clock.setStopwatch(() -> 100_000L * started.size());

    flood(60);

    assertThat(started).hasSize(60);
  }

  private void flood(int requests) {
    for (int i = 0; i < requests; i++) {
      submit("omar", "" + i, LARGE);
    }
  }

  private void submit(String subject, String what, int bytes) {
    String name = subject + " " + what;
    pacer.submit(subject, bytes, () -> started.add(name), unused -> refused.add(name));
  }

  private void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      clock.advance(clock.nanos() + MILLISECONDS.toNanos(1), 0);
      clock.runDueTimers();
    }
  }
}
