package tessera.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.node.Machines.NOWHERE;
import static tessera.node.Machines.name;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;

/** Tests who is fenced when {@code init} has founded a second cluster on the seeds of a first. */
final class ReclaimedSeedsTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final Answer CREATED = new Answer.Created(true);

  private final Machines machines = new Machines();

  /** The same would be seen if its cluster had never been retired. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneForgottenServerStopsANewClusterOnlyUntilItIsWiped(boolean wasFrozen) {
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

    assertFenced(1, 2, 3, 4);
    machines.startEmpty(SEEDS, 4);
    machines.runSeconds(10);
    assertServing(1, 2, 3, 4);
  }

  @Test
  void aSecondClusterWithoutBoardsIsFencedAndNoServerOfTheFirstThoughOneHasNoBoard() {
    foundFirst();
    machines.startEmpty(SEEDS, 10);
    machines.awaitReady(10);
    foundEmptySecond();

    machines.heal();
    machines.runSeconds(60);

    assertFenced(1, 2, 3, 7, 8, 9);
    assertServing(4, 5, 6, 10);
  }

  @Test
  void theSecondClusterDoesNotReclaimSeedsThatHaveGoneBackToTheFirst() {
    foundFirst();
    foundEmptySecond();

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

    assertServing(1, 2, 3, 4, 5, 6);
    assertFenced(7, 8, 9);
  }

  /** That happens if the seeds were once started before their disks were mounted. */
  @Test
  void theSecondClusterDoesNotReclaimSeedsThatHaveTheirFirstFoldersBack() {
    foundFirst();
    List<Machines.Machine> originals = SEEDS.stream().map(machines::get).toList();
    foundEmptySecond();

    originals.forEach(machines::restart);
    machines.heal();
    machines.runSeconds(30);

    assertServing(1, 2, 3, 4, 5, 6);
    assertFenced(7, 8, 9);
  }

  @Test
  void theSpareServersOfAFoundingThroughRedirectedGreetingsAreFenced() {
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

    assertFenced(1, 7, 8);
    assertServing(2, 3, 4, 5, 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void initThroughARenamedSeedFoundsNothingWhileTheDirectoryIsElsewhere(int via) {
    foundFirst();
    drainSeeds();
    IntStream.of(1, 2).forEach(number -> machines.get(number).kill());
    machines.startRenamed(SEEDS, 3);
    machines.runSeconds(2);
    machines.startEmpty(SEEDS, 1, 2);

    assertThat(machines.get(via).init()).isNotEqualTo(CREATED);

    machines.awaitReady(1, 2, 3);
    assertThat(machines.get(3).read("north")).isInstanceOf(Answer.Found.class);
  }

  /** Seeds that have restarted no longer know that they founded the second cluster. */
  @ParameterizedTest
  @CsvSource({"true, 0, false", "true, -1, true", "false, -1, false", "false, 0, true"})
  void neitherServesUntilTheFirstClusterHasAdoptedTheSecond(
      boolean keepsDirectory, int clockShiftDays, boolean seedsRestart) {
    confirmOnBothSides(keepsDirectory, clockShiftDays, seedsRestart);

    machines.heal();
    machines.runSeconds(60);

    assertFenced(1, 2, 3, 4, 5, 6);
    recoverDirectoryUnless(keepsDirectory);
    adopt(4, 1, 2, 3);
    assertNorthHas("first", "second");
  }

  /** Nothing but the clocks tells these two apart. */
  @Test
  void wrongClocksLetNeitherServe() {
    confirmOnBothSides(false, -1, true);

    machines.heal();
    machines.runSeconds(60);

    assertFenced(1, 2, 3, 4, 5, 6);
    recoverDirectoryUnless(false);
    adopt(4, 1, 2, 3);
    assertNorthHas("first", "second");
  }

  @Test
  void anOperatorCanLetTheSecondClusterGoOnAndKeepTheBoardsOfTheFirst() {
    confirmOnBothSides(true, 0, false);
    machines.heal();
    machines.runSeconds(20);

    adopt(1, 4, 5, 6);

    assertNorthHas("second", "first");
  }

  @Test
  void serversOfEitherClusterRestartBeforeTheAdoption() {
    confirmOnBothSides(false, 0, false);
    machines.heal();
    machines.runSeconds(20);

    machines.restart(1, 2, 3, 4);
    machines.runSeconds(60);

    assertFenced(1, 2, 3, 4, 5, 6);
  }

  /** They have no directory to join, and so might be strays. */
  @Test
  void aFirstClusterThatHasRestartedWithoutItsDirectoryKeepsItsBoards() {
    confirmOnBothSides(false, 0, false);
    machines.restart(4, 5, 6);
    machines.runSeconds(10);

    machines.heal();
    machines.runSeconds(60);

    assertFenced(4, 5, 6);
    adopt(1, 4, 5, 6);
    assertNorthHas("second", "first");
  }

  @Test
  void adoptedFoundersAreNotReclaimedByTheRestOfTheSecondCluster() {
    foundFirst();
    drainSeeds();
    foundEmptySecond();
    machines.cutOff(7, 8, 9);
    machines.runSeconds(20);
    adopt(4, 1, 2, 3);

    machines.heal();
    machines.runSeconds(60);

    assertServing(1, 2, 3, 4, 5, 6);
    assertFenced(7, 8, 9);
  }

  private void confirmOnBothSides(
      boolean keepsDirectory, int clockShiftDays, boolean seedsRestart) {
    machines.shiftClocks(DAYS.toMillis(2));
    foundFirst();
    book(4, "first");
    if (keepsDirectory) {
      drainSeeds();
    }
    machines.cutOff(1, 2, 3);
    machines.shiftClocks(DAYS.toMillis(clockShiftDays));
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    assertThat(machines.get(1).create("north", 1, 2, 3)).isEqualTo(CREATED);
    book(1, "second");
    machines.runSeconds(5);
    if (seedsRestart) {
      machines.restart(1, 2, 3);
      machines.awaitReady(1, 2, 3);
    }
  }

  private void recoverDirectoryUnless(boolean isKept) {
    if (!isKept) {
      var loss = new Command.AcceptLoss(List.of(name(1), name(2), name(3)), ".directory", true);
      assertThat(machines.get(4).ask(loss)).isInstanceOf(Report.class);
      machines.runSeconds(10);
    }
  }

  private void foundFirst() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(CREATED);
    machines.runSeconds(1);
  }

  private void foundEmptySecond() {
    machines.cutOff(1, 2, 3, 7, 8, 9);
    machines.startEmpty(SEEDS, 1, 2, 3, 7, 8, 9);
    assertThat(machines.get(1).init()).isEqualTo(CREATED);
    machines.awaitReady(7, 8, 9);
    machines.runSeconds(1);
  }

  private void drainSeeds() {
    for (int seed : SEEDS) {
      machines.get(4).ask(new Command.Drain(name(seed)));
      machines.await(
          "the seed is empty", () -> machines.get(4).node.directory().replicasOn(name(seed)) == 0);
    }
    machines.runSeconds(1);
  }

  private void book(int via, String call) {
    assertThat(machines.get(via).book("north", call)).isInstanceOf(Answer.Confirmed.class);
  }

  private void adopt(int via, int... numbers) {
    List<ServerId> servers = IntStream.of(numbers).mapToObj(Machines::name).toList();
    assertThat(machines.get(via).ask(new Command.AdoptServers(servers, false, true)))
        .isInstanceOf(Report.Adoption.class);
    machines.runSeconds(10);
  }

  private void assertNorthHas(String call, String callInCopy) {
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertServing(1, 2, 3, 4, 5, 6);
    assertThat(stateOf(machines.get(1).read("north"))).contains(call).doesNotContain(callInCopy);
    assertThat(((Report.Fleet) machines.get(1).ask(new Command.Status())).keptCopies())
        .isNotEmpty()
        .allMatch(it -> stateOf(machines.get(4).read(it.board())).contains(callInCopy));
  }

  private static String stateOf(Answer read) {
    return new String(((Answer.Found) read).snapshot().stateJson(), UTF_8);
  }

  private void assertServing(int... numbers) {
    assertRunning(false, numbers);
  }

  private void assertFenced(int... numbers) {
    assertRunning(true, numbers);
  }

  private void assertRunning(boolean isFenced, int... numbers) {
    for (int number : numbers) {
      assertThat(machines.get(number).lastWords).as("the last words of s%d", number).isEmpty();
      assertThat(machines.get(number).isFenced()).as("s%d is fenced", number).isEqualTo(isFenced);
    }
  }
}
