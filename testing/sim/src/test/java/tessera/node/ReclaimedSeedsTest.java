package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.node.Machines.NOWHERE;
import static tessera.node.Machines.name;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;

/** Tests who stops when {@code init} has founded a second cluster on the seeds of a first. */
final class ReclaimedSeedsTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final Answer CREATED = new Answer.Created(true);

  private final Machines machines = new Machines();

  /** A server that was frozen still believes for a moment that its board works. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneForgottenServerStopsItselfAndNotANewClusterThatHasBoards(boolean wasFrozen) {
    foundFirst();
    machines.cutOff(4);
    machines.get(4).setFrozen(wasFrozen);
    IntStream.of(5, 6).forEach(number -> machines.get(number).kill());
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    assertThat(machines.get(1).create("north", 1, 2, 3)).isEqualTo(CREATED);
    machines.runSeconds(5);

    machines.heal();
    machines.get(4).setFrozen(false);
    machines.runSeconds(60);

    assertRunning(1, 2, 3);
    assertStopped(4);
  }

  @Test
  void theWholeSecondClusterStopsAndNoServerOfTheFirstThoughOneHasNoBoard() {
    foundFirst();
    machines.startEmpty(SEEDS, 10);
    machines.awaitReady(10);
    foundSecond();

    machines.heal();
    machines.runSeconds(60);

    assertStopped(1, 2, 3, 7, 8, 9);
    assertRunning(4, 5, 6, 10);
  }

  @Test
  void theSecondClusterDoesNotReclaimSeedsThatHaveGoneBackToTheFirst() {
    foundFirst();
    foundSecond();

    machines.cutOff(7, 8, 9);
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.runSeconds(10);
    var loss = new Command.AcceptLoss(List.of(name(1), name(2), name(3)), ".directory", true);
    IntStream.of(1, 2, 3).forEach(number -> machines.get(number).kill());
    assertThat(machines.get(4).ask(loss)).isInstanceOf(Report.class);
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.awaitReady(1, 2, 3);
    machines.heal();
    machines.runSeconds(30);

    assertRunning(1, 2, 3, 4, 5, 6);
    assertStopped(7, 8, 9);
  }

  /** That happens if the seeds were once started before their disks were mounted. */
  @Test
  void theSecondClusterDoesNotReclaimSeedsThatHaveTheirFirstFoldersBack() {
    foundFirst();
    List<Machines.Machine> originals = SEEDS.stream().map(machines::get).toList();
    foundSecond();

    originals.forEach(machines::restart);
    machines.heal();
    machines.runSeconds(30);

    assertRunning(1, 2, 3, 4, 5, 6);
    assertStopped(7, 8, 9);
  }

  @Test
  void theSpareServersOfAFoundingThroughRedirectedGreetingsStop() {
    foundFirst();
    machines.route(
        (from, to) ->
            from >= 2 && from <= 6
                ? (to >= 2 && to <= 6 ? to : NOWHERE)
                : to == 2 || to == 3 ? to + 5 : to >= 4 && to <= 6 ? NOWHERE : to);
    machines.startEmpty(SEEDS, 1, 7, 8);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);

    machines.heal();
    machines.runSeconds(20);

    assertStopped(1, 7, 8);
    assertRunning(2, 3, 4, 5, 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void initThroughARenamedSeedFoundsNothingWhileTheDirectoryIsElsewhere(int via) {
    foundFirst();
    for (int seed : SEEDS) {
      machines.get(4).ask(new Command.Drain(name(seed)));
      machines.await(
          "the seed is empty", () -> machines.get(4).node.directory().replicasOn(name(seed)) == 0);
    }
    machines.runSeconds(1);
    IntStream.of(1, 2).forEach(number -> machines.get(number).kill());
    machines.startRenamed(SEEDS, 3);
    machines.runSeconds(2);
    machines.startEmpty(SEEDS, 1, 2);

    assertThat(machines.get(via).init()).isNotEqualTo(CREATED);

    machines.awaitReady(1, 2, 3);
    assertThat(machines.get(3).read("north")).isInstanceOf(Answer.Found.class);
  }

  private void foundFirst() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(CREATED);
    machines.runSeconds(1);
  }

  private void foundSecond() {
    machines.cutOff(1, 2, 3, 7, 8, 9);
    machines.startEmpty(SEEDS, 1, 2, 3, 7, 8, 9);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    machines.awaitReady(7, 8, 9);
    assertThat(machines.get(7).create("north", 7, 8, 9)).isEqualTo(CREATED);
    machines.runSeconds(1);
  }

  private void assertRunning(int... numbers) {
    for (int number : numbers) {
      assertThat(machines.get(number).lastWords).as("the last words of s%d", number).isEmpty();
    }
  }

  private void assertStopped(int... numbers) {
    for (int number : numbers) {
      assertThat(machines.get(number).lastWords)
          .as("the last words of s%d", number)
          .singleElement()
          .asString()
          .contains("another cluster");
    }
  }
}
