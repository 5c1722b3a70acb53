package tessera.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.sim.fleet.Submission;

/**
 * Tests commands that a server forwards to its keeper. Work takes no time in the simulator, so a
 * pause stands for the time in which a keeper goes through the boards of a large fleet.
 */
final class BusyKeeperTest extends FleetScenario {
  @Test
  void theStatusOfACutZoneComesFromAKeeperThatStandsStillAtTheEndOfItsSurvey() {
    ServerId via = beginWithServerThatIsNoKeeper();
    ServerId keeper = keeperOf(via);
    List<ServerId> zone =
        fleet.serverIds().stream()
            .map(fleet::zoneOf)
            .filter(it -> !it.contains(via) && !it.contains(keeper))
            .findFirst()
            .orElseThrow();
    fleet.network().partition(zone);
    Submission asked = beginAsking(new Command.Status(), via);
    fleet.runFor(ofMillis(1_800));

    assertThat(answerAfterStandstill(keeper, asked))
        .isInstanceOfSatisfying(
            Report.Fleet.class, status -> assertThat(status.silent()).containsAll(zone));
  }

  @Test
  void otherCommandsAboutTheWholeFleetAlsoWaitForSuchAKeeper() {
    ServerId via = beginWithServerThatIsNoKeeper();
    for (Command command : List.of(new Command.ListBoards(), new Command.CheckStop(List.of(via)))) {
      ServerId keeper = keeperOf(via);

      assertThat(answerAfterStandstill(keeper, beginAsking(command, via)))
          .isInstanceOf(Report.class);

      fleet.runFor(ofSeconds(30));
    }
  }

  @Test
  void aKeeperThatIsCutOffIsGivenUpInTimeToAskAnother() {
    ServerId via = beginWithServerThatIsNoKeeper();
    ServerId keeper = keeperOf(via);
    fleet.isolate(keeper);
    Submission asked = beginAsking(new Command.Status(), via);

    fleet.runFor(ofSeconds(3));

    assertThat(asked.isAnswered()).isTrue();
    assertThat(status(via).silent()).containsExactly(keeper);
  }

  private ServerId beginWithServerThatIsNoKeeper() {
    begin(1, 14, 7);
    makeBoards(9);
    fleet.runFor(CALM);
    return fleet.serverIds().stream()
        .filter(server -> !keeperOf(server).equals(server))
        .findFirst()
        .orElseThrow();
  }

  private ServerId keeperOf(ServerId server) {
    return status(server).gatheredBy();
  }

  private Answer answerAfterStandstill(ServerId keeper, Submission asked) {
    assertThat(asked.isAnswered()).isFalse();
    fleet.pause(keeper);
    fleet.runFor(ofSeconds(1));
    fleet.resume(keeper);
    fleet.runUntil(asked::isAnswered);
    return asked.lastAnswer();
  }
}
