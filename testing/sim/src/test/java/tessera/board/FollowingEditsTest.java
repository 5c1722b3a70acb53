package tessera.board;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedFeed;
import tessera.sim.fleet.SimulatedFeed.Item;

/** One client has many edits of a board in flight, each of which names its predecessor. */
final class FollowingEditsTest extends MoveScenario {
  @Test
  void aDragNeedsNoResendThroughASequencerAFollowerOrAForwarder() {
    begin();
    for (ServerId server : List.of(D, E, A)) {
      var feed = new SimulatedFeed(fleet, "via-" + server, east);

      List<Item> drag = drag(feed, server);
      fleet.runUntil(feed::isOver);

      assertConfirmedInOrder(drag);
      assertThat(drag).allMatch(step -> step.answers().size() == 1);
    }
    recover();
  }

  @Test
  void anEditThatOvertakesItsPredecessorIsRefusedUntilThatOneIsJudged() {
    begin();
    var feed = new SimulatedFeed(fleet, "feed", east);
    fleet.pause(G);
    Item first = feed.submit(G);
    Item second = feed.submit(D);
    fleet.runFor(MOMENT);

    assertThat(second.answers()).isNotEmpty().allMatch(FollowingEditsTest::isOutOfOrder);
    fleet.resume(G);
    fleet.runUntil(feed::isOver);
    assertConfirmedInOrder(List.of(first, second));
    recover();
  }

  @Test
  void aRejectionHoldsUpOnlyTheEditThatBuildsOnIt() {
    begin();
    var feed = new SimulatedFeed(fleet, "feed", east);
    Item rejected = feed.submit(D, cancel("nobody"));
    Item independent = feed.submit(D, annotate(SHIP, 1));
    Item dependent = feed.submitIfWrittenBy(rejected, D, annotate(SHIP, 2));
    fleet.runUntil(feed::isOver);

    assertThat(rejected.answers()).singleElement().isInstanceOf(Answer.Rejected.class);
    assertThat(independent.answers()).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(dependent.answers()).singleElement().matches(FollowingEditsTest::isOutOfOrder);
    recover();
  }

  @Test
  void aRelativeVersionStillGuardsAgainstAnEditInBetween() {
    begin();
    var feed = new SimulatedFeed(fleet, "feed", east);
    Item first = feed.submit(D, annotate(SHIP, 1));
    onceVia(D).submit(east, annotate(SHIP, 2));
    Item second = feed.submitIfWrittenBy(first, D, annotate(SHIP, 3));
    fleet.runUntil(feed::isOver);

    assertThat(second.answers()).singleElement().matches(it -> isRejectedAs("changed", it));
    recover();
  }

  @Test
  void aHeldEditIsNotOvertakenWhileItIsTriedUnderNewNames() {
    begin();
    runUntilHeld(west, submit(east.part(cancel("nobody")), west.part(book(SHIP, "B1", 0, 10))));
    holdWires(west, east);
    var feed = new SimulatedFeed(fleet, "feed", west);
    Item held = feed.submit(G, book("corona", "B1", 5, 15));
    Item next = feed.submit(G, book("borealis", "B2", 0, 10));

    fleet.runUntil(() -> held.answers().stream().anyMatch(it -> isRejectedAs("held", it)));
    fleet.runFor(MOMENT);
    assertThat(next.answers()).isNotEmpty().allMatch(FollowingEditsTest::isOutOfOrder);
    fleet.heal();
    fleet.runUntil(feed::isOver);

    assertConfirmedInOrder(List.of(held, next));
    recover();
  }

  @Test
  void aDragOutlivesItsSequencerAndTheRestartOfEveryReplica() {
    for (ServerId[] victims : new ServerId[][] {{D}, {D, E, F}}) {
      begin();
      var feed = new SimulatedFeed(fleet, "feed", east);
      long before = east.seq();
      List<Item> drag = drag(feed, A);
      fleet.runUntil(() -> east.seq() > before);

      fleet.crash(victims);
      fleet.runFor(MOMENT);
      fleet.restart(victims);
      fleet.runUntil(feed::isOver);

      assertConfirmedInOrder(drag);
      assertThat(east.seq()).isEqualTo(before + drag.size());
      recover();
    }
  }

  /** Each step is conditional on the version that the one before it writes. */
  private static List<Item> drag(SimulatedFeed feed, ServerId server) {
    var steps = new ArrayList<>(List.of(feed.submit(server, annotate(SHIP, 0))));
    for (int i = 1; i < 20; i++) {
      steps.add(feed.submitIfWrittenBy(steps.get(i - 1), server, annotate(SHIP, i)));
    }
    return steps;
  }

  private static void assertConfirmedInOrder(List<Item> edits) {
    assertThat(edits).map(Item::seq).doesNotContain(0L).isSorted();
  }

  private static boolean isOutOfOrder(Answer answer) {
    return answer instanceof Answer.Refused refused
        && refused.reason() == Answer.Refused.Reason.OUT_OF_ORDER;
  }

  private static boolean isRejectedAs(String reason, Answer answer) {
    return answer instanceof Answer.Rejected rejected && rejected.reason().equals(reason);
  }
}
