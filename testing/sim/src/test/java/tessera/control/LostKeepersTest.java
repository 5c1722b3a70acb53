package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;

/** Tests running servers with an excerpt that reach no keeper but the directory's members. */
class LostKeepersTest extends FleetScenario {
  private final List<ServerId> leaves = new ArrayList<>();

  @Test
  void oneServerSoonFindsBoardsAndGoesOnDoingSoWhileItRetriesItsKeepers() {
    cutOffFromTheirKeepers(1);
    fleet.runFor(Duration.ofSeconds(4));

    assertEveryLookupWorksFor(30);
  }

  @Test
  void manyServersDoSoOnceTheyHaveWaited() {
    cutOffFromTheirKeepers(12);
    fleet.runFor(Duration.ofSeconds(22));

    assertEveryLookupWorksFor(25);
  }

  @Test
  @ExpectedToFail(
      value = "a crowd waits for 8 s or more, so that a fleet never falls on the seeds at once",
      withExceptions = AssertionError.class)
  void manyServersFindBoardsWithinFiveSeconds() {
    cutOffFromTheirKeepers(12);
    fleet.runFor(Duration.ofSeconds(4));

    assertEveryLookupWorksFor(1);
  }

  @Test
  void aServerLeavesTheSeedsAloneOnceItsKeepersAreBack() {
    cutOffFromTheirKeepers(1);
    fleet.runFor(Duration.ofSeconds(4));

    fleet.network().heal();
    fleet.runFor(Duration.ofSeconds(15));

    assertThat(Stream.of(A, B, C)).allMatch(id -> fleet.server(id).metric("excerpts_fed") == 0);
    assertEveryLookupWorksFor(1);
  }

  private void cutOffFromTheirKeepers(int count) {
    begin(9, 15, 15); // With fewer, a member of the directory would be among their parents.
    await(this::allAreReady);
    List<ServerId> keepers = List.copyOf(fleet.serverIds().subList(3, 15));
    Stream.generate(fleet::addServer).limit(count).map(server -> server.id()).forEach(leaves::add);
    await(this::allAreReady);
    fleet.runFor(Duration.ofSeconds(1));
    leaves.forEach(leaf -> keepers.forEach(keeper -> fleet.network().cut(leaf, keeper)));
  }

  private boolean allAreReady() {
    return fleet.servers().stream().allMatch(server -> server.isReady());
  }

  /** A board that does not exist is never cached, and only the directory can say so. */
  private void assertEveryLookupWorksFor(int seconds) {
    var read = new Request.Read("north", OptionalLong.empty());
    var reads = new ArrayList<Submission>();
    for (int round = 0; round < 2 * seconds; round++) {
      // A second attempt would go to another server.
      leaves.forEach(leaf -> reads.add(fleet.planner("ines").withAttempts(1).send(read, leaf)));
      fleet.runFor(Duration.ofMillis(500));
    }
    await(() -> reads.stream().allMatch(Submission::isAnswered));

    assertThat(reads.stream().map(Submission::lastAnswer))
        .containsOnly(
            new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board north"));
  }
}
