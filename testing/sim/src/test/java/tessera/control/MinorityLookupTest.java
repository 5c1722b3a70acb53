package tessera.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Violation;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.Submission;

/** Tests servers that are cut off from the directory, and are asked about a board that is new. */
final class MinorityLookupTest extends FleetScenario {
  @Test
  void everyEditIsRefusedWithinASecond() {
    begin(1, 14, 7);
    makeBoards(9);
    fleet.runFor(CALM);
    List<ServerId> cutOff = fleet.serverIds().subList(3, 14); // Some of them are keepers.
    fleet.network().partition(cutOff);
    SimulatedBoard board = fleet.createBoard("north", A, B, C);
    fleet.runFor(ofSeconds(2));
    SimulatedClient planner = fleet.planner("omar").withTimeout(ofSeconds(5)).withAttempts(1);

    long longestNanos = 0;
    for (int round = 0; round < 40; round++) {
      long sentNanos = fleet.world().nanos();
      List<Submission> sent = cutOff.stream().map(it -> planner.via(it).submit(board)).toList();
      fleet.runUntil(() -> sent.stream().allMatch(Submission::isAnswered));
      assertThat(sent).allMatch(it -> it.lastAnswer() instanceof Answer.Refused);
      longestNanos = Math.max(longestNanos, fleet.world().nanos() - sentNanos);
      fleet.runFor(ofMillis(50L * round));
    }

    Violation.require(
        longestNanos <= SECONDS.toNanos(1),
        "a server that is cut off refuses promptly",
        "it took %s",
        Duration.ofNanos(longestNanos));
  }

  @Test
  @ExpectedToFail(
      value = "the first keeper's answer is awaited for the whole timeout",
      withExceptions = Violation.class)
  void aLookupOverSlowLinksIsRefusedPromptlyAsTheDirectoryFails() {
    begin(1, 14, 7);
    fleet.runFor(CALM);
    List<ServerId> others = fleet.serverIds().subList(3, 14);
    for (ServerId from : fleet.serverIds()) {
      fleet.serverIds().forEach(to -> fleet.network().delay(from, to, ofMillis(100).toNanos()));
    }
    fleet.runFor(CALM);
    SimulatedClient planner = fleet.planner("omar").withTimeout(ofSeconds(5)).withAttempts(1);
    var read = new Request.Read("unknown", OptionalLong.empty());

    fleet.crash(A, B);
    List<Submission> sent = others.stream().map(it -> planner.send(read, it)).toList();
    fleet.runFor(ofSeconds(1));

    long open = sent.stream().filter(it -> !it.isAnswered()).count();
    Violation.require(open == 0, "a server that is cut off refuses promptly", "%d wait", open);
  }
}
