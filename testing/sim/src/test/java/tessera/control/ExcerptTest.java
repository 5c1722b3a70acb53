package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.Submission;

/**
 * Tests servers that hold only an excerpt of the directory. G, H and I join last, so they hold
 * excerpts.
 */
class ExcerptTest extends FleetScenario {
  private static final Request READ_NORTH = new Request.Read("north", OptionalLong.empty());

  private void beginWithSixKeepers(long seed) {
    begin(seed, 9, 6, G, H, I);
    await(() -> Stream.of(D, E, F).allMatch(server -> fleet.server(server).isReady()));
    fleet.restart(G, H, I);
    await(() -> fleet.servers().stream().mapToLong(one -> one.metric("excerpts_fed")).sum() == 3);
  }

  @Test
  void aBoardMadeThroughOneIsFoundAtOnceThroughAnotherWhichAsksOnlyOnce() {
    beginWithSixKeepers(1);
    long referralsOfItsStart = fleet.server(H).metric("referrals_total");
    assertThat(ask(READ_NORTH, H))
        .isEqualTo(
            new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board north"));

    byte[] init = "{\"berths\":[],\"cranes\":[]}".getBytes(UTF_8);
    assertThat(
            ask(new Request.CreateBoard("north", "berth-plan", 3, "", List.of(D, E, I), init), G))
        .isEqualTo(new Answer.Created(true));

    assertThat(ask(READ_NORTH, H)).isInstanceOf(Answer.Found.class);
    assertThat(ask(READ_NORTH, H)).isInstanceOf(Answer.Found.class);
    assertThat(fleet.server(H).metric("referrals_total")).isEqualTo(referralsOfItsStart + 2);
  }

  @Test
  void requestsForOneUnknownBoardShareALookup() {
    beginWithSixKeepers(1);
    var board = fleet.createBoard("north", D, E, F);
    fleet.runFor(Duration.ofSeconds(1));
    long before = fleet.server(G).metric("referrals_total");
    Stream.of(A, B, C, D, E, F).forEach(keeper -> fleet.network().delay(keeper, G, 50_000_000));

    List<Submission> reads =
        Stream.generate(() -> fleet.planner("ines").via(G).read(board)).limit(20).toList();
    await(() -> reads.stream().allMatch(Submission::isFinal));

    assertThat(reads).allMatch(read -> read.outcome() instanceof Answer.Found);
    assertThat(fleet.server(G).metric("referrals_total") - before).isEqualTo(1);
  }

  @Test
  void manyNewServersThatReachNoKeeperTurnToTheSeedsOnlyAfterAWhile() {
    begin(9, 6, 6);
    await(() -> Stream.of(D, E, F).allMatch(server -> fleet.server(server).isReady()));

    var newcomers = Stream.generate(fleet::addServer).limit(20).toList();
    for (ServerId keeper : List.of(D, E, F)) {
      newcomers.forEach(server -> fleet.network().cut(server.id(), keeper));
    }
    fleet.runFor(Duration.ofSeconds(7));
    // Each of the three seeds makes one exception in 4 s.
    assertThat(Stream.of(A, B, C).mapToLong(id -> fleet.server(id).metric("excerpts_fed")).sum())
        .isLessThanOrEqualTo(3 * 2);

    await(() -> newcomers.stream().allMatch(server -> server.isReady()));
  }

  @Test
  void aServerThatRestartsWithAnExcerptAndReachesNoKeeperIsReadyWithinFiveSeconds() {
    begin(9, 15, 15); // With fewer, a member of the directory would be among its parents.
    await(() -> fleet.servers().stream().allMatch(server -> server.isReady()));
    List<ServerId> keepers = List.copyOf(fleet.serverIds().subList(3, 15));
    var leaf = fleet.addServer();
    await(() -> leaf.isReady());
    fleet.runFor(Duration.ofSeconds(1));
    keepers.forEach(keeper -> fleet.network().cut(leaf.id(), keeper));

    fleet.restart(leaf.id());
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(leaf.isReady()).isTrue();
  }

  @Test
  void aServerThatIsCutOffWithManyKeepersDoesNotAskThemAllBeforeItRefuses() {
    begin(9, 15, 15);
    await(() -> fleet.servers().stream().allMatch(server -> server.isReady()));
    var leaf = fleet.addServer();
    await(() -> leaf.isReady());
    fleet.runFor(Duration.ofSeconds(1));
    fleet.isolate(A, B, C);
    fleet.runFor(Duration.ofSeconds(3));

    for (int i = 0; i < 8; i++) {
      long askedNanos = fleet.world().nanos();
      assertThat(ask(READ_NORTH, leaf.id())).isInstanceOf(Answer.Refused.class);
      assertThat(Duration.ofNanos(fleet.world().nanos() - askedNanos))
          .isLessThan(Duration.ofSeconds(2));
      fleet.runFor(Duration.ofSeconds(3));
    }
  }

  @Test
  void withTheDirectoryDownARestartedServerFindsABoardThatItNeverKnew() {
    beginWithSixKeepers(2);
    var board = fleet.createBoard("north", F, H, I);
    fleet.runFor(Duration.ofSeconds(1));

    fleet.crash(A, B, C, D);
    fleet.restart(G);

    confirm(board, G);
    assertThat(status(G).silent()).containsExactly(A, B, C, D);
  }

  @Test
  void withoutAnyKeeperItsOwnBoardsWorkAndNoOtherIsCalledMissing() {
    beginWithSixKeepers(3);
    fleet.createBoard("north", D, E, F);
    var own = fleet.createBoard("south", G, H, I);
    fleet.runFor(Duration.ofSeconds(1));

    fleet.crash(A, B, C, D, E, F);
    fleet.restart(G);

    confirm(own, G);
    assertThat(ask(READ_NORTH, G)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aRememberedRouteIsPutRightWhenTheWholeRosterHasChanged() {
    beginWithSixKeepers(4);
    order(new Command.Drain(G), G);
    var board = fleet.createBoard("north", D, E, F);
    var watch = fleet.planner("ines").via(G).watch(board);
    confirm(board, G);

    Stream.of(D, E, F).forEach(server -> order(new Command.Drain(server), H));
    awaitRoster(board, 3, D, E, F);

    assertThat(ask(READ_NORTH, G)).isInstanceOf(Answer.Found.class);
    confirm(board, A);
    fleet.runUntil(watch::isUpToDate);
  }

  @Test
  void aReplicaOfABoardThatWasDeletedWhileItsServerWasDownIsErased() {
    beginWithSixKeepers(5);
    fleet.createBoard("north", D, E, G);
    assertThat(ask(READ_NORTH, H)).isInstanceOf(Answer.Found.class);
    var events = new ArrayList<Event>();
    fleet
        .server(I)
        .service()
        .watch("north", OptionalLong.empty(), false, unused -> {}, events::add);
    fleet.runUntil(() -> !events.isEmpty());
    fleet.crash(G);

    order(new Command.Delete("north"), I);
    fleet.restart(G);

    await(() -> fleet.server(G).isReady() && replicasOn(G) == 0);
    await(() -> events.contains(new Event.Ended("north")));
    assertThat(ask(READ_NORTH, H)).isInstanceOf(Answer.Invalid.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWatchOfAWrittenOffBoardLastsUntilThatIsDeleted(boolean returns) {
    beginWithSixKeepers(5);
    var north = fleet.createBoard("north", F, G, H);
    confirm(north, F);
    var seen = new ArrayList<List<Event>>();
    for (ServerId via : List.of(A, I)) {
      var events = new ArrayList<Event>();
      seen.add(events);
      fleet
          .server(via)
          .service()
          .watch("north", OptionalLong.empty(), false, unused -> {}, events::add);
      fleet.runUntil(() -> !events.isEmpty());
    }
    fleet.crash(F, G, H);
    fleet.runFor(Duration.ofSeconds(10));

    order(new Command.AcceptLoss(List.of(F, G, H), "north", true), A);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(seen).noneMatch(events -> events.contains(new Event.Ended("north")));
    if (returns) {
      fleet.restart(F, G, H);
      await(() -> fleet.server(A).directory().board("north") != null);
      confirm(north, F);
      await(() -> seen.stream().allMatch(it -> it.stream().anyMatch(Event.Edit.class::isInstance)));
    } else {
      order(new Command.Delete("north"), A);
      await(() -> seen.stream().allMatch(it -> it.contains(new Event.Ended("north"))));
    }
  }

  @Test
  void aDeletedBoardStaysDeadThoughANewExcerptSaysNothingOfIt() {
    beginWithSixKeepers(8);
    var board = fleet.createBoard("north", G, H, I, D, E);
    confirm(board, D);

    // D and E miss the deletion, and more edits than the links keep for them. D stays in its view.
    fleet.network().partition(List.of(D, E));
    for (int call = 0; call < 150; call++) {
      String book = Ops.book("c" + call, "B1", call, call + 1);
      String annotate = Ops.annotate("c" + call, 4_000);
      fleet.runUntil(fleet.planner("omar").via(G).submit(board, book, annotate)::isConfirmed);
    }
    order(new Command.Delete("north"), G);
    await(() -> replicasOn(G) + replicasOn(H) + replicasOn(I) == 0);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.restart(A, B, C, F);
    fleet.runFor(Duration.ofSeconds(5));

    // E's greeting invites the three that erased the group to open it, and D's view names them.
    fleet.network().heal();
    fleet.network().partition(List.of(A, B, C, F));
    fleet.restart(E);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(replicasOn(G) + replicasOn(H) + replicasOn(I)).isZero();
    keepEditing(board, D);
    fleet.runFor(Duration.ofSeconds(3));

    stopEditing();
    assertThat(edits).isNotEmpty().noneMatch(Submission::isConfirmed);
    assertThat(ask(READ_NORTH, D)).isInstanceOf(Answer.Refused.class);
    fleet.network().heal();
    await(() -> Stream.of(D, E, G, H, I).allMatch(server -> replicasOn(server) == 0));
  }

  /** Seed 1091076 found this. Without G's erased log, the others' logs look like all there was. */
  @Test
  void aDeletedBoardStaysDeletedThoughItsServerRestartsAndAnotherGetsAnOldDisk() {
    beginWithSixKeepers(8);
    var board = fleet.createBoard("north", G, H, I);
    confirm(board, G);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(I);
    var oldDisk = fleet.server(H).image();
    confirm(board, G);
    order(new Command.Delete("north"), G);
    await(() -> replicasOn(G) + replicasOn(H) == 0);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.crash(H);
    fleet.server(H).restoreDisk(oldDisk);

    // G gets a new excerpt, which names no deletion, and then restarts once more.
    fleet.restart(G);
    fleet.runFor(Duration.ofSeconds(5));
    fleet.network().partition(List.of(G, H, I));
    fleet.restart(G, H, I);
    await(() -> replicasOn(H) + replicasOn(I) == 2);
    keepEditing(board, I);
    fleet.runFor(Duration.ofSeconds(5));

    stopEditing();
    assertThat(edits).isNotEmpty().noneMatch(Submission::isConfirmed);
    assertThat(ask(READ_NORTH, I)).isInstanceOf(Answer.Refused.class);
    assertThat(replicasOn(G)).isZero();
    fleet.network().heal();
    await(() -> replicasOn(H) + replicasOn(I) == 0);
  }

  @Test
  void itListsEveryServerAndEveryBoard() {
    beginWithSixKeepers(6);
    makeBoards(520);
    fleet.runFor(Duration.ofSeconds(1));
    var servers = new ArrayList<Service.ServerInfo>();
    var rosters = new HashMap<String, List<ServerId>>();

    fleet.server(G).service().servers(servers::addAll, unused -> {});
    fleet.server(G).service().placement(all -> all.forEachRemaining(rosters::putAll), unused -> {});
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(servers).hasSize(9);
    assertThat(rosters).hasSize(520);
  }

  @Test
  void theNextInItsZoneBecomesAKeeperWhenOneIsRemoved() {
    beginWithSixKeepers(7);
    fleet.createBoard("north", A, B, C);
    assertThat(fleet.server(G).placement().hasNext()).isFalse();

    order(new Command.Remove(D), H);

    await(() -> fleet.server(G).placement().hasNext());
    assertThat(fleet.server(G).placement().next()).containsOnlyKeys("north");
  }

  @Test
  void aServerWhoseKeepersAreOutOfReachIsReadyWithinFiveSeconds() {
    begin(9, 7, 6, G);
    await(() -> Stream.of(D, E, F).allMatch(server -> fleet.server(server).isReady()));
    Stream.of(D, E, F).forEach(keeper -> fleet.network().cut(G, keeper));

    fleet.restart(G);
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(fleet.server(G).isReady()).isTrue();
  }
}
