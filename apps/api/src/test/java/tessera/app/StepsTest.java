package tessera.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StepsTest {
  private static final String OP = "{\"op\":\"cancel\",\"id\":\"c1\",\"ifVersion\":1}";
  private static final String FULL = "[" + String.join(",", Collections.nCopies(100, OP)) + "]";

  @Test
  void operationsThatJustFitAreOneStep() {
    assertThat(stepsOf(100)).containsExactly(FULL);
  }

  @Test
  void eachOfSeveralStepsStillFitsWithSpacesAfterCommasAndColons() {
    List<String> steps = stepsOf(101);

    assertThat(steps)
        .hasSize(2)
        .allSatisfy(
            step ->
                assertThat(step.replaceAll("[,:]", "$0 ")).hasSizeLessThanOrEqualTo(FULL.length()));
    assertThat(String.join("", steps).replace("][", ","))
        .isEqualTo(FULL.replace("]", "," + OP + "]"));
  }

  private static List<String> stepsOf(int operations) {
    var steps = new Steps(FULL.length(), 0);
    for (int i = 0; i < operations; i++) {
      steps.add(OP.getBytes(UTF_8));
    }
    return steps.finish().stream().map(step -> new String(step, UTF_8)).toList();
  }
}
