package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.api.Request.FoundCluster.Step.BEGIN_RESTORE;
import static tessera.node.Machines.ALIAS;
import static tessera.node.Machines.name;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ClusterId;
import tessera.base.Encoder;
import tessera.log.Log;

/** A healthy fleet must go on when the machines of its former seeds get another use. */
final class OutdatedSeedsTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);
  private static final List<Integer> ALIASES = List.of(ALIAS + 1, ALIAS + 2, ALIAS + 3);
  private static final Answer FOUNDED = new Answer.Created(true);

  /** With three keepers, some servers have only an excerpt. */
  private final Machines machines = new Machines(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrialRestoreOnRemovedSeedsStopsNobody(boolean byAlias) {
    found(byAlias ? ALIASES : SEEDS);
    retire(1, 2, 3);
    restartFleet(); // An excerpt keeps a server that it has once had, until the next start.

    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(beginRestore()).isEqualTo(FOUNDED);

    assertFleetGoesOn();
  }

  @Test
  void aTrialRestoreUnderOtherNamesOnSeedsThatWereOnlyDrainedStopsNobody() {
    found(SEEDS);
    SEEDS.forEach(seed -> empty(seed, new Command.Drain(name(seed))));

    machines.startRenamed(SEEDS, 1, 2, 3);
    assertThat(beginRestore()).isEqualTo(FOUNDED);

    assertFleetGoesOn();
  }

  /** The servers that are down are otherwise called in turn, which takes seconds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void seedsThatHaveLongBeenDownAreCalledBackBeforeATrialRestoreBegins(int extraSeconds) {
    found(SEEDS);
    SEEDS.forEach(seed -> empty(seed, new Command.Drain(name(seed))));
    SEEDS.forEach(seed -> machines.get(seed).kill());
    restartFleet();
    machines.runSeconds(30 + extraSeconds);

    machines.startEmpty(SEEDS, 1, 2, 3);

    assertThat(beginRestore()).isNotEqualTo(FOUNDED);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aServerThatJoinedWithAnOutdatedListGoesOn(boolean wasFoundedByAlias, boolean byAlias) {
    found(wasFoundedByAlias ? ALIASES : SEEDS);
    retire(1, 2);
    int[] newcomers = {10, 11, 12}; // Two of them take the places of the former keepers.
    machines.startEmpty(byAlias ? ALIASES : SEEDS, newcomers);
    machines.awaitReady(newcomers);

    machines.startEmpty(List.of(1, 2), 1, 2);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.runSeconds(50);

    machines.awaitReady(newcomers);
  }

  /** The list names machines that this cluster has never had, or has forgotten. */
  @Test
  void aServerThatWasUpgradedWithAnOutdatedListGoesOn() {
    found(SEEDS);
    machines.startEmpty(List.of(3), 10);
    machines.awaitReady(10);
    var formatSeven = new Encoder().number(7);
    name(10).write(formatSeven);
    formatSeven.fixed64(machines.get(10).cluster());
    machines
        .get(10)
        .node
        .stack()
        .log()
        .ledger(Log.Namespace.SERVER, 0)
        .putState(formatSeven.toBytes());
    machines.runSeconds(1);
    machines.restartWith(List.of(3, 11, 12), 10);
    machines.awaitReady(10);
    machines.runSeconds(1);

    machines.startEmpty(List.of(11, 12), 11, 12);
    assertThat(machines.get(11).init()).isEqualTo(FOUNDED);
    machines.runSeconds(50);

    assertThat(machines.get(10).lastWords).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorsOfARealRestoreAreStillFenced(boolean byAlias) {
    found(byAlias ? ALIASES : SEEDS);
    SEEDS.forEach(seed -> empty(seed, new Command.Drain(name(seed))));
    machines.cutOff(1, 2, 3);
    machines.startEmpty(SEEDS, 1, 2, 3);
    assertThat(beginRestore()).isEqualTo(FOUNDED);
    machines.get(1).ask(new BackupRequest.Succeed(machines.get(4).cluster(), true, List.of()));

    machines.heal();

    awaitAllFenced(IntStream.rangeClosed(4, 9).boxed().toList());
  }

  @Test
  void survivorsWithoutADirectoryAreFencedWhateverTheNewSeedsAreCalled() {
    found(SEEDS);
    SEEDS.forEach(seed -> empty(seed, new Command.Drain(name(seed))));
    List<Integer> lost = numbers().filter(this::holdsDirectory).boxed().toList();
    lost.forEach(number -> machines.get(number).kill());
    machines.startRenamed(SEEDS, 1, 2, 3);

    assertThat(beginRestore()).isEqualTo(FOUNDED);

    awaitAllFenced(numbers().filter(number -> !lost.contains(number)).boxed().toList());
  }

  /** A backup of an earlier format does not say which cluster it is from. */
  @Test
  void survivorsThatListTheirSeedsByAliasSeeThatTheirDirectoryIsTaken() {
    found(ALIASES);
    machines.runSeconds(5);
    machines.startEmpty(SEEDS, 1, 2, 3);

    assertThat(machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, 0))).isEqualTo(FOUNDED);

    awaitAllFenced(numbers().boxed().toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void initOnCutOffSeedsThatHeldTheDirectoryStopsNobodyElse(boolean byAlias) {
    found(byAlias ? ALIASES : SEEDS);
    restartFleet();
    machines.cutOff(1, 2, 3);
    machines.startEmpty(SEEDS, 1, 2, 3);
    machines.get(1).init();

    machines.heal();

    awaitAllFenced(SEEDS);
    machines.runSeconds(50);
    assertThat(numbers()).noneMatch(number -> machines.get(number).isFenced());
    numbers().forEach(number -> assertThat(machines.get(number).lastWords).isEmpty());
  }

  private void found(List<Integer> seeds) {
    machines.startEmpty(seeds, 1, 2, 3);
    assertThat(machines.get(1).init()).isEqualTo(FOUNDED);
    machines.startEmpty(seeds, numbers().toArray());
    machines.awaitReady(numbers().toArray());
  }

  private static IntStream numbers() {
    return IntStream.rangeClosed(4, 9);
  }

  private boolean holdsDirectory(int number) {
    return machines.get(1).node.directory().roster().contains(name(number));
  }

  private void retire(int... seeds) {
    for (int seed : seeds) {
      empty(seed, new Command.Remove(name(seed)));
    }
    machines.runSeconds(2);
    IntStream.of(seeds).forEach(seed -> machines.get(seed).kill());
  }

  private void empty(int seed, Command command) {
    assertThat(machines.get(4).ask(command)).isInstanceOf(Report.class);
    machines.await(
        "the seed is empty", () -> !machines.get(4).node.directory().roster().contains(name(seed)));
    machines.runSeconds(1);
  }

  private void restartFleet() {
    machines.restart(numbers().toArray());
    machines.awaitReady(numbers().toArray());
  }

  private Answer beginRestore() {
    int lineage = ClusterId.lineageOf(machines.get(4).cluster());
    return machines.get(1).ask(new Request.FoundCluster(BEGIN_RESTORE, lineage));
  }

  private void assertFleetGoesOn() {
    machines.runSeconds(50);
    numbers()
        .forEach(number -> assertThat(machines.get(number).lastWords).as("s" + number).isEmpty());
    restartFleet();
    machines.runSeconds(10);
    machines.awaitReady(numbers().toArray());
  }

  private void awaitAllFenced(List<Integer> survivors) {
    machines.await(
        "all are fenced",
        () -> survivors.stream().allMatch(number -> machines.get(number).isFenced()));
  }
}
