package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.api.Request.FoundCluster.Step.BEGIN_RESTORE;
import static tessera.api.Request.FoundCluster.Step.END_RESTORE;
import static tessera.node.Machines.NOWHERE;
import static tessera.node.Machines.name;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ClusterId;
import tessera.discovery.ClusterPin;

/** The seeds of six servers hold the directory, and the other three hold the board north. */
final class PinnedClusterTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final Answer FOUNDED = new Answer.Created(true);

  private final Machines machines = new Machines();
  private long cluster;
  private long otherCluster;

  @BeforeEach
  void foundSix() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    cluster = machines.get(1).cluster();
    otherCluster = cluster ^ (1L << Integer.SIZE);
    machines.pin(cluster, 1, 2, 3, 4, 5, 6);
    machines.restart(1, 2, 3, 4, 5, 6);
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(FOUNDED);
    machines.runSeconds(1);
  }

  @Test
  void initChangesNothingOnWipedSeedsThatAreCutOff() {
    moveDirectoryOffSeeds();
    machines.cutOff(1, 2, 3);
    machines.startEmpty(SEEDS, 1, 2, 3);

    assertPinned(machines.get(1).init());

    assertInNoCluster(1, 2, 3);
    machines.heal();
    assertServeNorth(1, 2, 3);
  }

  /** The two new servers that pass for the other seeds are not pinned. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void initChangesNothingIfGreetingsAreRedirectedToOtherEmptyServers(int via) {
    machines.route(
        (from, to) ->
            from >= 2 && from <= 6
                ? (to >= 2 && to <= 6 ? to : NOWHERE)
                : to == 2 || to == 3 ? to + 5 : to >= 4 && to <= 6 ? NOWHERE : to);
    machines.startEmpty(SEEDS, 1, 7, 8);

    assertThat(machines.get(via).init()).isNotEqualTo(FOUNDED);

    assertInNoCluster(1, 7, 8);
    machines.heal();
    assertServeNorth(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9})
  void onePinnedSeedKeepsTheOthersFromFoundingACluster(int pinned) {
    machines.pin(cluster, pinned);
    machines.startEmpty(List.of(7, 8, 9), 7, 8, 9);

    for (int via = 7; via <= 9; via++) {
      assertThat(machines.get(via).init()).isNotEqualTo(FOUNDED);
    }

    assertInNoCluster(7, 8, 9);
  }

  @Test
  void aNamesakeDoesNotJoinAWrongSeedsClusterThroughItsGroups() {
    machines.pin(otherCluster, 7, 8);

    startNamesakeWithOneWrongSeed();

    assertInNoCluster(7, 8);
  }

  @Test
  void withoutAPinTheNamesakeCostsThatClusterNothingAndAPinThenRefusesItsFolder() {
    startNamesakeWithOneWrongSeed();
    assertThat(machines.get(8).cluster()).isEqualTo(cluster);

    assertServeNorth(1, 2, 3, 4, 5);
    assertThat(machines.get(4).read("south")).isInstanceOf(Answer.Found.class);
    machines.pin(otherCluster, 8);
    assertThatThrownBy(() -> machines.restart(8))
        .isInstanceOf(ClusterPin.WrongFolderException.class)
        .hasMessageContainingAll(Long.toHexString(cluster), Long.toHexString(otherCluster));
  }

  @Test
  void aServerWaitsThoughAllOfItsSeedsAreInAnotherCluster() {
    machines.pin(otherCluster, 7);

    machines.startEmpty(SEEDS, 7);
    machines.runSeconds(40);

    assertInNoCluster(7);
  }

  @Test
  void initOnAServerThatIsStillJoiningFindsTheClusterFounded() {
    machines.startEmpty(SEEDS, 1);

    assertThat(machines.get(1).init()).isEqualTo(new Answer.Created(false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pinnedServersTakeARestoreOfTheirCluster(boolean doesBackupNameIt) {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    int lineage = doesBackupNameIt ? ClusterId.lineageOf(cluster) : 0;

    assertThat(machines.get(4).ask(new Request.FoundCluster(BEGIN_RESTORE, lineage)))
        .isEqualTo(FOUNDED);
    machines.get(4).ask(new Request.FoundCluster(END_RESTORE, 0));

    assertThat(machines.get(4).cluster()).isNotEqualTo(cluster);
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isEqualTo(FOUNDED);
    machines.restart(1, 2, 3, 4, 5, 6);
    assertServeNorth(1, 2, 3, 4, 5, 6);
  }

  @Test
  void theyRefuseARestoreOfAnotherCluster() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);

    assertPinned(machines.get(1).ask(restoreOfOtherCluster()));

    assertInNoCluster(1, 2, 3, 4, 5, 6);
  }

  @Test
  void aPinnedSeedDoesNotServeAnotherClusterThatTheOtherSeedsRestore() {
    machines.pin(cluster, 9);
    machines.startEmpty(List.of(7, 8, 9), 7, 8, 9);

    assertThat(machines.get(7).ask(restoreOfOtherCluster())).isNotEqualTo(FOUNDED);

    assertThat(machines.get(7).cluster()).isNotZero();
    assertThat(machines.get(9).isReady()).isFalse();
  }

  @Test
  void pinnedServersGoOnThroughALossOfTheDirectory() {
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.runSeconds(10);

    var loss = new Command.AcceptLoss(List.of(name(1), name(2), name(3)), ".directory", true);
    assertThat(machines.get(4).ask(loss)).isInstanceOf(Report.class);

    assertServeNorth(1, 2, 3, 4, 5, 6);
    machines.restart(1, 2, 3, 4, 5, 6);
    assertServeNorth(1, 2, 3, 4, 5, 6);
  }

  private Request restoreOfOtherCluster() {
    return new Request.FoundCluster(BEGIN_RESTORE, ClusterId.lineageOf(otherCluster));
  }

  /** Machine 8 runs another cluster's s6, while this cluster's is down. */
  private void startNamesakeWithOneWrongSeed() {
    assertThat(machines.get(4).create("south", 1, 5, 6)).isEqualTo(FOUNDED);
    machines.get(6).kill();
    machines.runSeconds(3);
    machines.startEmpty(List.of(1, 7, 8), 7);
    machines.startNamesake(List.of(1, 7, 8), 8, 6);
    machines.runSeconds(40);
  }

  private void moveDirectoryOffSeeds() {
    for (int seed : SEEDS) {
      assertThat(machines.get(4).ask(new Command.Drain(name(seed)))).isInstanceOf(Report.class);
      machines.await(
          "the seed is empty", () -> machines.get(4).node.directory().replicasOn(name(seed)) == 0);
    }
    machines.runSeconds(1);
  }

  private void assertPinned(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            it -> assertThat(it.message()).contains("pinned", Long.toHexString(cluster)));
  }

  private void assertInNoCluster(int... numbers) {
    for (int number : numbers) {
      assertThat(machines.get(number).node.stack().identity().cluster()).isZero();
      assertThat(machines.get(number).lastWords).isEmpty();
    }
  }

  private void assertServeNorth(int... numbers) {
    machines.awaitReady(numbers);
    IntStream.of(numbers)
        .forEach(it -> assertThat(machines.get(it).read("north")).isInstanceOf(Answer.Found.class));
  }
}
