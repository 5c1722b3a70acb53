package tessera.node;

import static java.time.Duration.ofSeconds;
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
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedClient;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.SimulatedWatch;
import tessera.sim.fleet.Submission;

/**
 * Tests the routing of requests. The board is on D, E and F. The client connects to G, which holds
 * no replica, and tries each edit once.
 */
class RoutingTest {
  private final SimulatedFleet fleet = SimulatedFleet.withSeed(1, FleetLayout.of(7));
  private final SimulatedBoard board = fleet.createBoard("north", D, E, F);
  private final SimulatedClient ines =
      fleet.planner("ines").via(G).withTimeout(Duration.ofSeconds(5)).withAttempts(1);

  @Test
  void anEditUnderWayWhenItsSequencerDiesIsConfirmedWithinASecond() {
    await(ines.submit(board));
    Submission edit = ines.submit(board);
    fleet.runUntil(() -> board.seq() == 2);

    fleet.crash(D);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(edit.answers()).containsExactly(new Answer.Confirmed(Map.of("north", 2L)));
  }

  @Test
  void anEditThatLeftBeforeTheCutWasNoticedIsUnknownAndLaterOnesAreRefused() {
    await(ines.submit(board));

    fleet.isolate(G);

    assertThat(await(ines.submit(board))).isInstanceOf(Answer.Unknown.class);
    assertThat(await(ines.submit(board))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aServerThatHasLongNotUsedTheRosterRefusesItsFirstEditAfterACut() {
    await(ines.submit(board));
    fleet.runFor(Duration.ofSeconds(70));

    fleet.isolate(G, F);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(await(ines.submit(board))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void anAttemptEndsAfterTwoRefusalsAndTheNextOneAsksOtherMembers() {
    fleet.createBoard("makes-them-neighbours", C, D, E, G, A, B); // G then asks in roster order.
    SimulatedBoard wide = fleet.createBoard("wide", A, B, C, D, E);
    await(ines.submit(wide));
    for (ServerId stalled : List.of(A, B)) {
      List.of(C, D, E).forEach(other -> fleet.network().cut(stalled, other));
    }
    fleet.runFor(Duration.ofSeconds(3));

    assertThat(await(ines.read(wide))).isInstanceOf(Answer.Refused.class);
    assertThat(await(ines.read(wide))).isInstanceOf(Answer.Found.class);
  }

  @Test
  void aRefusalForLoadIsNotTakenToTheOtherMembers() {
    fleet.createBoard("makes-them-neighbours", E, F, G, D); // G then asks in roster order.
    await(ines.submit(board));
    fleet.pause(E, F);
    long forwardedByD = fleet.server(D).metric("requests_forwarded_total");
    while (fleet.server(D).metric("requests_forwarded_total") == forwardedByD) {
      var read = new Request.Read("north", OptionalLong.empty());
      fleet.server(D).service().submit(read, 5_000, unused -> {});
    }

    assertThat(await(ines.read(board)))
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Answer.Refused.Reason.OVERLOADED));
    assertThat(fleet.server(D).metric("suspicions_total")).as("it waited for nobody").isZero();
  }

  @Test
  void aForwardedEditThatArrivesAfterItsDeadlineIsNotApplied() {
    await(ines.submit(board));
    fleet.network().hold(G, D);

    Submission late = ines.withTimeout(Duration.ofMillis(40)).submit(board);
    assertThat(await(late)).isInstanceOf(Answer.Unknown.class);
    fleet.runFor(Duration.ofMillis(40));
    fleet.heal();
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(board.seq()).isEqualTo(1);
    assertThat(fleet.server(D).metric("calls_expired_total")).isEqualTo(1);
  }

  @Test
  void aReadOfALargeBoardIsCarriedInPieces() {
    for (int call = 0; call < 400; call++) {
      await(
          ines.submit(
              board, Ops.book("c" + call, "B1", call, call + 1), Ops.annotate("c" + call, 4000)));
    }

    assertThat(await(ines.read(board)))
        .isInstanceOfSatisfying(
            Answer.Found.class,
            found ->
                assertThat(found.snapshot().stateJson().length)
                    .isGreaterThan(Links.MAX_MESSAGE_BYTES));
  }

  @Test
  void anAnswerNamesTheSequencerUnlessThatGaveIt() {
    var sooner = new TreeMap<ServerId, Optional<ServerId>>();
    for (ServerId server : List.of(D, E, G)) {
      fleet
          .server(server)
          .service()
          .submit(
              new Request.Read("north", OptionalLong.empty()),
              5000,
              reply -> sooner.put(server, Optional.ofNullable(reply.sooner())));
    }
    fleet.runUntil(() -> sooner.size() == 3);

    assertThat(sooner.values()).containsExactly(Optional.empty(), Optional.of(D), Optional.of(D));
  }

  @Test
  void aStalledReplicaRefusesWithoutAskingAPeerThatIsStalledToo() {
    SimulatedBoard wide = fleet.createBoard("wide", A, B, C, D, E);
    fleet.isolate(D, E);
    fleet.runFor(Duration.ofSeconds(2));

    fleet.pause(E);
    Submission edit = fleet.planner("omar").via(D).withAttempts(1).submit(wide);

    assertThat(await(edit)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aCutOffServerRefusesThoughTheMemberOnItsSideFallsSilent() {
    await(ines.submit(board));
    fleet.isolate(G, F);
    fleet.runFor(Duration.ofSeconds(2));
    await(ines.submit(board));

    fleet.pause(F);

    assertThat(await(ines.submit(board))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aServerThatReachesOneMemberEditsThroughItIfThatReachesTheRest() {
    fleet.network().cut(G, D);
    fleet.network().cut(G, E);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(await(ines.submit(board))).isInstanceOf(Answer.Confirmed.class);
    assertThat(await(ines.submit(board))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aLocalWatcherIsToldWhenARestartedReplicaCannotCatchUp() {
    fleet.settle(); // Until F has the new board on its disk, it would restart with no replica.
    fleet.crash(F);
    fleet.isolate(D, E);
    fleet.restart(F);
    fleet.runFor(Duration.ofSeconds(1));
    var events = new ArrayList<Event>();

    fleet
        .server(F)
        .connect(() -> {})
        .orElseThrow()
        .watch("north", OptionalLong.empty(), true, answer -> {}, events::add);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(events).singleElement().isInstanceOf(Event.Stalled.class);
    fleet.heal();
    fleet.runUntil(() -> events.contains(new Event.Live("north")));
    assertThat(events).hasAtLeastOneElementOfType(Event.Snapshot.class);
  }

  @Test
  void aLocalWatchIsInvalidOffTheRoster() {
    var answers = new ArrayList<Answer>();

    fleet
        .server(G)
        .connect(() -> {})
        .orElseThrow()
        .watch("north", OptionalLong.empty(), true, answers::add, event -> {});
    fleet.runUntil(() -> !answers.isEmpty());

    assertThat(answers.get(0))
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            invalid -> assertThat(invalid.reason()).isEqualTo(Answer.Invalid.Reason.NOT_A_REPLICA));
  }

  @Test
  void historyThatOneMemberLacksComesFromAnother() {
    var small = SimulatedFleet.withSeed(2, FleetLayout.of(5).withSmallSettings());
    var south = small.createBoard("south", A, B, C);
    for (int i = 0; i < 20; i++) {
      small.runUntil(small.planner("omar").submit(south)::isConfirmed);
    }
    small.server(C).disk().archive().allow(0);
    small.runFor(ofSeconds(5));

    Submission history = small.planner("omar").via(C).withAttempts(1).history(south, 0, 2);
    long forwarded = small.server(C).metric("requests_forwarded_total");
    small.runUntil(history::isAnswered);

    assertThat(small.server(C).metric("requests_forwarded_total")).isGreaterThan(forwarded);
    assertThat(history.lastAnswer())
        .isInstanceOfSatisfying(
            Answer.Edits.class,
            edits -> assertThat(edits.events()).map(Event.Edit::seq).containsExactly(1L, 2L));
  }

  @Test
  void aWatchMovesOnWhicheverMemberFeedsIt() {
    var watch = ines.watch(board);
    for (ServerId member : List.of(D, E, F)) {
      fleet.crash(member);
      fleet.runUntil(fleet.planner("omar").submit(board)::isConfirmed);
      fleet.runUntil(watch::isUpToDate);
      fleet.restart(member);
      fleet.runUntil(board::isCaughtUp);
    }

    assertThat(watch.events()).filteredOn(Event.Snapshot.class::isInstance).hasSize(1);
    assertThat(watch.events()).noneMatch(Event.Stalled.class::isInstance);
  }

  @Test
  void aWatcherIsToldOfACutAndOfItsEnd() {
    var watch = ines.watch(board);
    fleet.runUntil(watch::isUpToDate);

    fleet.isolate(G);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(watch.events()).last().isInstanceOf(Event.Stalled.class);

    fleet.runUntil(fleet.planner("omar").submit(board)::isConfirmed);
    fleet.heal();
    fleet.runFor(Duration.ofSeconds(3));
    assertThat(watch.isUpToDate()).isTrue();
  }

  @Test
  void aWatchOnAMemberThatIsCutOffFromItsGroupStalls() {
    var watch = fleet.planner("omar").via(F).watch(board);
    fleet.runUntil(watch::isUpToDate);

    fleet.isolate(F);
    fleet.runFor(Duration.ofSeconds(5));
    assertThat(watch.events()).filteredOn(Event.Stalled.class::isInstance).hasSize(1);
    assertThat(watch.events()).last().isInstanceOf(Event.Stalled.class);

    fleet.heal();
    fleet.runUntil(watch::isUpToDate);
  }

  @Test
  void watchersOfOneBoardComeToShareOneFeed() {
    await(ines.submit(board));
    var watches =
        List.of(ines.watch(board), ines.watch(board), ines.watch(board, OptionalLong.of(0), false));

    await(ines.submit(board));
    fleet.runFor(Duration.ofMillis(100));

    assertThat(watches).allMatch(SimulatedWatch::isUpToDate);
    assertThat(feedsFrom(D, E, F)).isEqualTo(1);
  }

  @Test
  void theFeedsOfADeadServerAreDropped() {
    fleet.runUntil(ines.watch(board)::isUpToDate);
    long before = feedsFrom(A, B, C);

    fleet.crash(G);

    fleet.runUntil(() -> feedsFrom(A, B, C) == before - 1);
  }

  @Test
  void aPausedServerIsFedFromWhereItLeftOffAndNothingPilesUpForIt() {
    await(ines.submit(board, Ops.book("c", "B1", 0, 1)));
    var watch = ines.watch(board);
    fleet.runUntil(watch::isUpToDate);
    // Its snapshot may be from a member that lagged, and then the first edit came as an event.
    int shown = watch.events().size();

    fleet.pause(G);
    for (int i = 0; i < 1200; i++) {
      fleet.runUntil(fleet.planner("omar").submit(board, Ops.annotate("c", 4000))::isConfirmed);
    }
    assertThat(feedsFrom(D, E, F)).isZero();

    fleet.resume(G);
    fleet.runUntil(watch::isUpToDate);
    assertThat(watch.events().stream().skip(shown))
        .filteredOn(Event.Edit.class::isInstance)
        .hasSize(1200);
  }

  private long feedsFrom(ServerId... servers) {
    return Stream.of(servers).mapToLong(server -> fleet.server(server).metric("feeds_open")).sum();
  }

  private Answer await(Submission submission) {
    fleet.runUntil(submission::isAnswered);
    return submission.lastAnswer();
  }
}
