package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.sim.fleet.Submission;

/** Tests a flood of new boards whose {@code init}s each take a tenth of a second to build. */
final class CostlyInitsTest extends FleetScenario {
  @Test
  void theyTakeAtMostHalfOfTheLaneAndAllAreAnswered() {
    begin(1, 3);
    makeBoards(1);
    fleet.server(A).setDeliveryNanos(ofMillis(100).toNanos());
    // Only building this shows that it is no plan, so each such answer stands for one build.
    byte[] init = ("{\"berths\":[" + "\"B1\",".repeat(5_000) + "\"B1\"]}").getBytes(UTF_8);
    List<Submission> puts =
        IntStream.range(0, 48)
            .mapToObj(i -> new Request.CreateBoard("p" + i, "berth-plan", 3, "", List.of(), init))
            .map(request -> beginAsking(request, A))
            .toList();

    fleet.runFor(ofSeconds(1));

    assertThat(puts)
        .filteredOn(put -> put.isAnswered() && put.lastAnswer() instanceof Answer.Invalid)
        .hasSizeBetween(1, 5);
    fleet.runFor(ofSeconds(3));
    assertThat(puts).allMatch(Submission::isAnswered);
  }
}
