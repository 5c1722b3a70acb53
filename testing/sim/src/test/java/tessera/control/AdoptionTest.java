package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;

/**
 * Tests how a recovered directory takes a new cluster id and adopts its servers. The directory is
 * on A, B and C, the board "north" is on D, E and F, and G takes the commands.
 */
final class AdoptionTest extends TwoSidesScenario {
  private static final List<ServerId> OTHERS = List.of(D, E, F, G);

  /** The steps of a recovery that goes on from C, in their order. */
  enum Step {
    ONE_HAS_PROMISED(fleet -> fleet.server(D).identity().promised().id() != 0),
    SURVIVOR_HAS_THE_ID(fleet -> fleet.server(C).identity().clusterId().generation() > 0),
    ANOTHER_HAS_THE_ID(fleet -> fleet.server(D).identity().clusterId().generation() > 0),
    ERA_HAS_BEGUN(fleet -> fleet.server(C).directory().eraNumber() > 0),
    ID_IS_RECORDED(fleet -> fleet.server(C).directory().clusterId().generation() > 0),
    MIRROR_IS_REPLACED(fleet -> fleet.server(D).directory().eraNumber() > 0);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Predicate<SimulatedFleet> isReached;

    Step(Predicate<SimulatedFleet> isReached) {
      this.isReached = isReached;
    }
  }

  static Stream<Arguments> crashes() {
    return Stream.of(Step.values())
        .flatMap(step -> Stream.of(C, D, G).map(victim -> Arguments.of(step, victim)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void everyServerTakesTheNewIdAndAHealthyBoardFailsNoEdit(int keepers) {
    begin(1, 7, keepers);
    SimulatedBoard north = fleet.createBoard("north", D, E, F);
    ClusterId founded = idOf(C);
    fleet.runFor(NOTICED);
    fleet.wipeDirectoryExcept(C);
    keepEditing(north, D);
    fleet.runFor(NOTICED);

    order(lossOf(A, B), G);

    ClusterId recovered = idOf(C);
    assertThat(recovered.ancestors()).containsExactly(founded.id());
    assertThat(ClusterId.lineageOf(recovered.id())).isEqualTo(ClusterId.lineageOf(founded.id()));
    assertThat(OTHERS).allMatch(server -> idOf(server).equals(recovered));
    fleet.runFor(NOTICED);
    assertNoEditFailed();
    fleet.heal();
    fleet.settle();
    assertThat(fleet.servers()).allMatch(it -> it.directory().clusterId().equals(recovered));
  }

  @ParameterizedTest
  @MethodSource("crashes")
  void aRepeatedCommandFinishesTheJobAfterACrashAtAnyStep(Step step, ServerId victim) {
    beginWithNorth();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    fleet.order(lossOf(A, B), G, 1);
    fleet.runUntil(() -> step.isReached.test(fleet));

    fleet.restart(victim);
    fleet.runFor(NOTICED);
    repeatUntilTheDirectoryWorks(lossOf(A, B), C);

    fleet.restart(A, B);
    assertOneClusterWith("before");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 800, 2_000, 10_000, 50_000})
  void aRepeatedCommandFinishesTheJobAfterEveryServerHasLostPower(int micros) {
    beginWithNorth();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    fleet.order(lossOf(A, B), G, 1);
    fleet.runUntil(() -> Step.SURVIVOR_HAS_THE_ID.isReached.test(fleet));
    fleet.runFor(Duration.ofNanos(1_000L * micros));

    fleet.restart(C, D, E, F, G);
    fleet.runFor(NOTICED);
    repeatUntilTheDirectoryWorks(lossOf(A, B), C);

    fleet.restart(A, B);
    assertOneClusterWith("before");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 400, 800, 1_500, 3_000, 6_000, 50_000})
  void aRepeatedCommandFinishesARebuildWhoseServerCrashed(int micros) {
    beginWithNorth();
    fleet.wipe(A, B, C);
    fleet.runFor(NOTICED);
    fleet.order(lossOf(A, B, C), G, 1);
    fleet.runUntil(() -> idOf(G).generation() > 0);
    fleet.runFor(Duration.ofNanos(1_000L * micros));

    fleet.restart(G);
    fleet.runFor(NOTICED);
    repeatUntilTheDirectoryWorks(lossOf(A, B, C), G);

    fleet.restart(A, B, C);
    assertOneClusterWith("before");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDirectoryIsRebuiltIfTheSurvivorIsLostHalfway(boolean haveOthersFollowed) {
    beginWithNorth();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    fleet.order(lossOf(A, B), G, 1);
    Step step = haveOthersFollowed ? Step.ANOTHER_HAS_THE_ID : Step.ONE_HAS_PROMISED;
    fleet.runUntil(() -> step.isReached.test(fleet));

    fleet.wipe(C);
    fleet.runFor(NOTICED);
    repeatUntilTheDirectoryWorks(lossOf(A, B, C), G);

    fleet.restart(A, B, C);
    assertOneClusterWith("before");
  }

  @Test
  void aServerThatWasCutOffAfterItsPromiseFollowsWhileTheDirectoryHasOneMember() {
    beginWithNorth();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    var command = fleet.order(lossOf(A, B), G, 1);
    fleet.runUntil(() -> Step.ONE_HAS_PROMISED.isReached.test(fleet));
    fleet.network().partition(List.of(D));
    fleet.runUntil(command::isAnswered);
    assertThat(idOf(D).generation()).isZero();

    fleet.restart(D);
    fleet.network().heal();

    fleet.runUntil(() -> idOf(D).equals(idOf(C)));
    fleet.restart(A, B);
    assertOneClusterWith("before");
  }

  /** A and B were only cut off. C takes the id, and is cut off before anyone hears of that. */
  @Test
  void aRecoveryThatFailedDrawsNoServerAwayFromADirectoryThatWorksAgain() {
    beginWithNorth();
    ClusterId founded = idOf(C);
    fleet.network().partition(List.of(A, B));
    fleet.runFor(NOTICED);
    fleet.order(lossOf(A, B), G, 1);
    fleet.runUntil(() -> idOf(G).generation() > 0 || isPromisedByAll());
    fleet.network().heal();
    fleet.network().partition(List.of(C, G));
    fleet.runFor(AGES);
    assertThat(idOf(C).generation()).isOne();

    fleet.crash(G);
    fleet.network().heal();
    fleet.runFor(AGES);

    assertThat(List.of(A, B, D, E, F)).allMatch(server -> idOf(server).equals(founded));
    // C cannot tell what G has confirmed.
    order(new Command.AdoptServers(List.of(C), false, true), D);
    fleet.runFor(NOTICED);
    assertThat(add("after", D)).isInstanceOf(Answer.Confirmed.class);
  }

  /**
   * C, D and E have a directory of their own, and on it an era of "north". With seed 7, E has sent
   * a status of that era into its old session with G.
   */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 1", "2, 3", "2, 10", "2, 100", "7, 100"})
  void aRivalsServerThatCrashesAsItIsAdoptedLosesNoEditAndKeepsNoRivalEra(long seed, int millis) {
    fleet = SimulatedFleet.unchecked(seed, FleetLayout.of(7));
    fleet.expectRivalOrders();
    fleet.foundCluster();
    fleet.createBoard("north", D, F, G);
    fleet.runFor(NOTICED);
    fleet.network().partition(List.of(C, D, E));
    fleet.runFor(NOTICED);
    assertThat(add("rightful", F)).isInstanceOf(Answer.Confirmed.class);
    order(new Command.AcceptLoss(List.of(A, B, F, G), Command.ALL_BOARDS, true), C);
    assertThat(add("rival", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(AGES);
    fleet.network().heal();
    fleet.runFor(NOTICED);
    var adoption = new Command.AdoptServers(List.of(C, D, E), false, true);
    fleet.order(adoption, A, 1);
    fleet.runUntil(() -> idOf(D).equals(idOf(A)));
    fleet.runFor(Duration.ofMillis(millis));

    fleet.restart(D);
    fleet.runFor(AGES);
    order(adoption, A);

    await(() -> fleet.servers().stream().allMatch(server -> server.isReady()));
    fleet.runFor(AGES);
    assertThat(fleet.serverIds()).allMatch(server -> idOf(server).generation() == 0);
    assertThat(add("after", D)).isInstanceOf(Answer.Confirmed.class);
    assertNorthGoesOnWith("rightful", "after");
  }

  /** Seed 1737. */
  @Test
  void aRepeatWithTheSameTwoSurvivorsGivesTheDirectoryTheEraOfItsNewId() {
    beginWithNorth();
    order(new Command.Resize(DirectoryApp.NAME, 4), G);
    awaitRoster(fleet.directory(), 4);
    fleet.runFor(NOTICED);
    ServerId other =
        fleet.directory().roster().stream().filter(OTHERS::contains).findAny().orElseThrow();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    fleet.order(lossOf(A, B), G, 1);
    fleet.runUntil(() -> idOf(C).generation() > 0);
    fleet.network().partition(List.of(C));
    fleet.runFor(NOTICED);
    fleet.restart(C);
    fleet.network().heal();
    fleet.runFor(AGES);
    assertThat(isDirectoryStalled()).isTrue();

    order(lossOf(A, B), G);

    assertThat(fleet.directory().roster()).contains(C, other);
    assertThat(fleet.server(C).directory().eraNumber())
        .isEqualTo(2)
        .isEqualTo(idOf(C).generation());
    fleet.restart(A, B);
    assertOneClusterWith("before");
  }

  /** Seed 2403. */
  @Test
  void aServerThatRunsWithTheFormerIdNeedNotBeNamedInASecondRecovery() {
    beginWithNorth();
    fleet.wipe(A, B);
    fleet.crash(F);
    fleet.runFor(NOTICED);
    order(lossOf(A, B, F), G);
    fleet.wipe(C);
    fleet.restart(F);
    fleet.runFor(NOTICED);

    order(lossOf(A, B, C), G);

    fleet.restart(A, B, C);
    assertOneClusterWith("before");
  }

  /** Seed 1617. */
  @Test
  void anEmptyServerLearnsTheAncestorsTogetherWithTheId() {
    beginWithNorth();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    order(lossOf(A, B), G);
    fleet.wipe(D);
    fleet.restart(A, B, D);

    fleet.runUntil(() -> idOf(D).id() != 0);

    assertThat(idOf(D)).isEqualTo(idOf(C));
  }

  /**
   * Seed 52041399. D has met A and B while they were empty, and hears the new id within those
   * sessions. Its own messages are held up, so it opens a replica before it has a mirror.
   */
  @Test
  void aServerThatHearsTheNewIdInASessionDoesNotTakeItWithoutItsAncestors() {
    beginUnchecked(FleetLayout.of(7));
    fleet.createBoard("north", E, F, G, A, D);
    fleet.createBoard("west", E, F, G, B, D);
    assertThat(add("before", E)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
    fleet.wipe(A, B, D);
    fleet.network().partition(List.of(A, B, D));
    fleet.restart(A, B, D);
    fleet.runFor(NOTICED);
    order(lossOf(A, B, D), G);

    fleet.network().heal();
    Stream.of(A, B).forEach(seed -> fleet.network().hold(D, seed));
    Stream.of(C, E, F, G).forEach(other -> fleet.network().cut(D, other));
    fleet.runUntil(() -> idOf(A).equals(idOf(C)) && idOf(B).equals(idOf(C)));
    fleet.runFor(NOTICED);

    assertThat(idOf(D)).isIn(ClusterId.NONE, idOf(C));
    fleet.network().heal();
    assertOneClusterWith("before");
  }

  /** Seed 780. */
  @Test
  void vouchEndsTheWaitForAMemberWhoseDiskIsFromBeforeTheRecovery() {
    beginWithNorth();
    var image = fleet.server(C).image();
    fleet.wipe(A, B);
    fleet.runFor(NOTICED);
    order(lossOf(A, B), G);
    fleet.restart(A, B);
    assertOneClusterWith("before");
    fleet.runFor(AGES);
    List<ServerId> members = fleet.directory().roster();
    assertThat(members).contains(C);

    fleet.server(C).restoreDisk(image);
    members.forEach(fleet::restart);
    fleet.runFor(AGES);
    assertThat(isDirectoryStalled()).isTrue();
    members.stream()
        .filter(server -> !server.equals(C))
        .forEach(server -> order(new Command.Vouch(server, DirectoryApp.NAME, true), G));

    await(() -> idOf(C).equals(idOf(G)) && fleet.server(C).isReady());
    assertNorthGoesOnWith("before", "after");
  }

  @Test
  void aSurvivorThatWasAdoptedBackGivesItsNextRecoveryAnotherId() {
    beginUnchecked(FleetLayout.of(3));
    var ids = new ArrayList<Long>();

    for (int round = 0; round < 2; round++) {
      fleet.network().partition(List.of(C));
      fleet.runFor(NOTICED);
      order(new Command.AcceptLoss(List.of(A, B), DirectoryApp.NAME, true), C);
      ids.add(fleet.server(C).identity().cluster());
      fleet.network().heal();
      fleet.runFor(AGES);
      order(new Command.AdoptServers(List.of(C), false, true), A);
      fleet.runFor(AGES);
    }

    assertThat(ids).doesNotHaveDuplicates();
  }

  private boolean isPromisedByAll() {
    return Stream.of(C, D, E, F, G)
        .allMatch(id -> fleet.server(id).identity().promised().id() != 0);
  }

  private void beginWithNorth() {
    beginUnchecked(FleetLayout.of(7));
    fleet.createBoard("north", D, E, F);
    assertThat(add("before", D)).isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(NOTICED);
  }

  /** A sole survivor that restarts after its era has begun waits for {@code vouch} instead. */
  private void repeatUntilTheDirectoryWorks(Command.AcceptLoss loss, ServerId survivor) {
    Answer answer = null;
    for (int tries = 0; isDirectoryStalled(); tries++) {
      assertThat(tries).as("repeats, the last with %s", answer).isLessThan(2);
      answer = ask(loss, G);
      if (!(answer instanceof Report)) {
        ask(new Command.Vouch(survivor, DirectoryApp.NAME, true), G);
      }
      fleet.runFor(NOTICED);
    }
  }

  private boolean isDirectoryStalled() {
    return status(G).troubles().stream().anyMatch(it -> it.board().equals(DirectoryApp.NAME));
  }

  private void assertOneClusterWith(String berth) {
    await(() -> fleet.servers().stream().allMatch(server -> server.isReady()));
    assertThat(idOf(G).generation()).isPositive();
    assertThat(fleet.serverIds()).allMatch(server -> idOf(server).equals(idOf(G)));
    assertThat(add("after", A)).isInstanceOf(Answer.Confirmed.class);
    assertNorthGoesOnWith(berth, "after");
    assertThat(status(G).keptCopies()).isEmpty();
    fleet.createBoard("south", A, B, C);
  }

  private ClusterId idOf(ServerId server) {
    return fleet.server(server).identity().clusterId();
  }

  private static Command.AcceptLoss lossOf(ServerId... lost) {
    return new Command.AcceptLoss(List.of(lost), DirectoryApp.NAME, true);
  }
}
