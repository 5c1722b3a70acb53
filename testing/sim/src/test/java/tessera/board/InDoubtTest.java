package tessera.board;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;
import static tessera.sim.world.RarePath.COMMITS_LEARNED;
import static tessera.sim.world.RarePath.DOUBTS;
import static tessera.sim.world.RarePath.HOLDS_DROPPED;
import static tessera.sim.world.RarePath.HOLDS_RESTORED;
import static tessera.sim.world.RarePath.SNAPSHOTS_INSTALLED;

import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;
import tessera.sim.world.ObservedReplica;

/**
 * Tests a board that is in doubt: west has voted for a move, and then east, the decider, becomes
 * unreachable.
 */
final class InDoubtTest extends MoveScenario {
  @Test
  void aBoardInDoubtTakesSingleBoardEditsAndServesWatchersAndWhatMayBeOld() {
    begin();
    var watch = fleet.planner("watcher").via(B).watch(west);
    var move = fallIntoDoubt();

    var edit = confirm(west.part(book("borealis", "B2", 0, 10)));
    var collision = onceVia(H).submit(west, book("corona", "B1", 5, 15));
    fleet.runFor(MOMENT);

    assertThat(collision.isRejectedAs("held")).isTrue();
    assertThat(found(onceVia(A).readAtLeast(west, edit.seq())).pending()).hasSize(1);
    assertThat(watch.events()).filteredOn(Event.Edit.class::isInstance).hasSize(1);
    assertThat(watch.pending()).containsExactly(move.id());
    recover();
  }

  @Test
  void aBoardInDoubtTurnsAwayDefaultReadsAndNewMovesSoTheDoubtDoesNotSpread() {
    begin();
    SimulatedBoard yard = fleet.createBoard("yard", A, B, C);
    fallIntoDoubt();

    assertRefusedInDoubt(onceVia(H).read(west));
    assertRefusedInDoubt(onceVia(A).readCut(north, west));
    assertRefusedInDoubt(onceVia(G).submit(west.part(), yard.part()));
    var asVoter = onceVia(A).submit(north.part(), west.part(), yard.part());
    fleet.runFor(MOMENT);
    assertThat(asVoter.isRejectedAs("aborted")).isTrue();

    assertThat(answerTo(onceVia(A).submit(north.part(), yard.part())))
        .isInstanceOf(Answer.Confirmed.class);
    fleet.runFor(AGES);
    assertThat(answerTo(onceVia(A).readCut(north, yard))).isInstanceOf(Answer.Cut.class);
    assertThat(north.roster()).allMatch(server -> fleet.server(server).count(DOUBTS) == 0);
    recover();
  }

  @Test
  void aMoveAcrossAPartitionIsAbortedOnItsDecidersSideAndRefusedOnTheOther() {
    begin();
    fleet.isolate(D, E, F);
    fleet.runFor(ofSeconds(2));

    var there = onceVia(D).withTimeout(ofSeconds(5)).submit(east.part(), west.part());
    var here = onceVia(G).withTimeout(ofSeconds(5)).submit(east.part(), west.part());
    fleet.runFor(ofSeconds(2));

    assertThat(there.isRejectedAs("aborted")).isTrue();
    assertThat(here.answers()).singleElement().isInstanceOf(Answer.Refused.class);
    recover();
  }

  @Test
  void aVoterNeverAbortsAloneAndItsDeciderNeverForgetsHoweverLongTheDoubtLasts() {
    begin();
    var move = onceVia(D).submit(east.part(cancel(SHIP)), west.part(book(SHIP, "B1", 0, 10)));
    runUntilHeld(east, move);
    network.partition(east.roster());
    runUntilApplied(east, move);
    fleet.restart(D); // Its link would still deliver the commit.

    // Edits raise both floors far past the move, whose client has long given up.
    fleet.runFor(ofMinutes(2));
    fleet.servers().forEach(server -> server.setClock(ofMinutes(30).toMillis()));
    fleet.runFor(AGES);
    confirm(east.part());
    confirm(west.part());
    assertThat(west.replicas()).allMatch(ObservedReplica::isInDoubt);

    recover();
    assertThat(hasShip(west)).isTrue();
    assertThat(fleet.count(COMMITS_LEARNED)).isPositive();
  }

  @Test
  void anAbandonedHoldEndsWithinFifteenSecondsOnVerySlowDisks() {
    begin();
    long syncNanos = ofSeconds(1).toNanos() * 6 / 10;
    fleet.servers().forEach(it -> it.folder().disks().forEach(disk -> disk.slowDown(syncNanos)));
    var move =
        onceVia(D)
            .withTimeout(ofSeconds(5))
            .submit(east.part(cancel(SHIP)), west.part(book(SHIP, "B1", 0, 10)));
    runUntilHeld(west, move);
    fleet.crash(D);

    fleet.runFor(ofSeconds(15));

    assertThat(found(onceVia(H).withTimeout(ofSeconds(5)).read(west)).pending()).isEmpty();
    assertThat(fleet.count(HOLDS_DROPPED) + fleet.count(COMMITS_LEARNED)).isPositive();
  }

  @Test
  void aVoteForAnEditThatTheDeciderKnowsNothingOfAbortsItForGood() {
    begin();
    var move = onceVia(D).submit(east.part(cancel(SHIP)), west.part(book(SHIP, "B1", 0, 10)));
    runUntilHeld(west, move);
    fleet.crash(D);
    fleet.runUntil(() -> fleet.count(HOLDS_DROPPED) > 0);

    move.resendVia(E);
    fleet.runUntil(move::isFinal);

    assertThat(move.isRejectedAs("aborted")).isTrue();
    assertThat(hasShip(east)).isTrue();
    recover();
  }

  @Test
  void aHoldEndsThoughTheVotersSequencerCannotReachItsDecider() {
    begin();
    Submission move =
        onceVia(D).submit(east.part(cancel(SHIP)), north.part(book(SHIP, "B1", 0, 10)));
    runUntilHeld(north, move);

    // A keeps north's token, since B and C hear it well.
    fleet.crash(D);
    east.roster().forEach(server -> network.cut(A, server));
    fleet.runFor(AGES);

    assertThat(north.hasSequencer(A)).isTrue();
    assertThat(holds(north, move)).isFalse();
    recover();
  }

  @Test
  void aHoldReachesAMemberThatLagsInASnapshot() {
    begin(FleetLayout.of(9).withSmallSettings());
    fleet.wipe(I);
    var move = commitUnheard();
    for (int edit = 0; edit < 60; edit++) {
      confirm(west.part());
    }

    fleet.restart(I);
    fleet.runUntil(() -> west.hasView(G, H, I));

    assertThat(fleet.server(I).count(SNAPSHOTS_INSTALLED)).isPositive();
    assertThat(fleet.server(I).count(HOLDS_RESTORED)).isPositive();
    assertStillHeldAndThenApplied(move, I);
  }

  @Test
  void aHoldAndItsCommitOutliveARestartOfEverything() {
    begin(FleetLayout.of(9).withSmallSettings());
    var move = commitUnheard();
    // Enough for checkpoints on both sides, so that neither can come back from its log alone.
    for (int edit = 0; edit < 60; edit++) {
      confirm(east.part());
      confirm(west.part());
    }

    fleet.restart(fleet.serverIds().toArray(ServerId[]::new));
    fleet.runUntil(() -> east.hasView(D, E, F) && west.hasView(G, H, I));

    assertThat(east.on(D).replica().snapshotsRestored()).isPositive();
    assertThat(fleet.server(G).count(HOLDS_RESTORED)).isPositive();
    assertStillHeldAndThenApplied(move, G);
  }

  private Submission fallIntoDoubt() {
    var move = onceVia(D).submit(east.part(cancel(SHIP)), west.part(book(SHIP, "B1", 0, 10)));
    runUntilHeld(west, move);
    network.partition(east.roster());
    fleet.runFor(AGES);
    assertThat(west.replicas()).allMatch(ObservedReplica::isInDoubt);
    return move;
  }

  private Submission commitUnheard() {
    var move = moveShip(east, west);
    runUntilHeld(east, move);
    east.roster().forEach(a -> west.roster().forEach(b -> network.cut(a, b)));
    runUntilApplied(east, move);
    return move;
  }

  private void assertStillHeldAndThenApplied(Submission move, ServerId member) {
    assertThat(west.on(member).replica().holds()).containsExactly(move.id());
    var collision = fleet.planner("pia").via(member).submit(west, book("corona", "B1", 5, 15));
    fleet.runUntil(collision::isFinal);
    assertThat(collision.isRejectedAs("held")).isTrue();

    recover();
    fleet.runUntil(move::isConfirmed);
    assertThat(hasShip(west)).isTrue();
  }

  private void assertRefusedInDoubt(Submission request) {
    assertThat(((Answer.Refused) answerTo(request)).reason())
        .isEqualTo(Answer.Refused.Reason.IN_DOUBT);
  }
}
