package tessera.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Service;
import tessera.board.history.BoardWatcher;
import tessera.board.history.BoardWatchers;
import tessera.board.history.HistoryPage;
import tessera.group.api.Group.Status;
import tessera.group.api.Group.Traffic;

class WatchTest {
  private final ScriptedReplica replica = ScriptedReplica.created();

  @Test
  void aWatchStartsAfterItsCallWithASnapshot() {
    var seen = replica.watch(OptionalLong.empty());
    replica.applyEdits(1, "1");
    assertThat(seen).isEmpty();

    replica.settle();
    replica.applyEdits(1, "1");
    replica.installView();

    assertThat(seen).containsExactly("snapshot 1", "edit 2", "view 2");
  }

  @Test
  void noWatcherIsToldOfAStallUnderAnEmptyName() {
    var empty = new ScriptedReplica();
    var seen = empty.watch(OptionalLong.empty());

    empty.become(Status.STALLED);
    empty.settle();

    assertThat(seen).isEmpty();
  }

  @Test
  void aWatcherFromBeyondTheBoardGetsASnapshotOnceTheBoardHasComeSoFar() {
    var seen = replica.watch(OptionalLong.of(2));
    replica.settle();

    replica.applyEdits(3, "1");
    replica.settle();

    assertThat(seen).containsExactly("stalled", "snapshot 2", "live", "edit 3");
  }

  /**
   * Its client may have known another board of this name, so no edit could be applied to its copy.
   */
  @Test
  void aWatcherFromBeyondTheBoardIsOnlyToldOfAStallBeforeThat() {
    var seen = replica.watch(OptionalLong.of(2));
    replica.settle();

    replica.applyEdits(1, "1");
    replica.installView();
    replica.settle();

    assertThat(seen).containsExactly("stalled");
  }

  @Test
  void aBusyBoardsEditsComeInBatchesThatNoOtherEventOvertakes() {
    var seen = replica.watch(OptionalLong.of(0));
    replica.settle();
    replica.traffic = Traffic.MODERATE;

    replica.applyEdits(2, "1");
    assertThat(seen).isEmpty();
    replica.pass(Duration.ofNanos(BoardWatchers.BATCH_NANOS));
    replica.settle();
    assertThat(seen).containsExactly("edit 1", "edit 2");

    replica.applyEdits(1, "1");
    replica.traffic = Traffic.LIGHT;
    replica.applyEdits(1, "1");
    replica.installView();
    assertThat(seen).containsExactly("edit 1", "edit 2", "edit 3", "edit 4", "view 2");
  }

  @Test
  void aWatcherCatchesUpWithABoardThatMovesOnDuringEveryRead() {
    replica.applyEdits(HistoryPage.MAX_EDITS + 100, "1");
    var seen = replica.watch(OptionalLong.of(10));
    replica.clock.runDueTimers();

    for (int reads = 0; !replica.diskReads.isEmpty(); reads++) {
      assertThat(reads).isLessThan(2 * HistoryPage.MAX_EDITS);
      replica.diskReads.remove().run();
      replica.applyEdits(1, "1");
    }

    assertThat(seen)
        .isEqualTo(
            LongStream.rangeClosed(11, replica.board.seq()).mapToObj(i -> "edit " + i).toList());
  }

  @Test
  void viewsComeInTheirPlaceWithinACatchUp() {
    replica.installView();
    replica.applyEdits(1, "1");
    replica.installView();
    replica.applyEdits(2, "1");
    replica.installView();
    var seen = replica.watch(OptionalLong.of(1));
    replica.clock.runDueTimers();
    replica.applyEdits(1, "1");
    replica.installView();

    replica.settle();

    assertThat(seen).containsExactly("view 3", "edit 2", "edit 3", "view 4", "edit 4", "view 5");
  }

  @Test
  void whereTheHistoryEndsASnapshotTakesOver() {
    var peer = ScriptedReplica.created();
    peer.applyEdits(4, "1");
    replica.applyEdits(2, "1");
    replica.board.snapshot();
    replica.board.onCheckpointLogged();
    replica.applyEdits(2, "1");
    replica.installSnapshotOf(peer);
    var seen = replica.watch(OptionalLong.of(0));

    replica.settle();
    assertThat(seen)
        .as("a peer may yet supply them")
        .containsExactly("edit 1", "edit 2", "stalled");
    replica.board.editHistory().onLackingEverywhere(2, 4, false);
    replica.pass(Duration.ofSeconds(1));
    replica.settle();
    replica.applyEdits(1, "1");

    assertThat(seen).containsExactly("edit 1", "edit 2", "stalled", "snapshot 4", "live", "edit 5");
  }

  @Test
  void aWatcherThatLosesTooMuchGroundStartsInItsPlaceAndThenGetsASnapshot() {
    replica.applyEdits(1, "1");
    var seen = replica.watch(OptionalLong.of(0));
    replica.clock.runDueTimers();

    replica.applyEdits(33, "1" + " ".repeat(BoardWatcher.MAX_BACKLOG_BYTES / 32));
    replica.settle();
    replica.applyEdits(1, "1");
    replica.settle();

    assertThat(seen).containsExactly("edit 1", "snapshot 34", "edit 35");
  }

  @Test
  void aLongCatchUpThatGainsGroundSkipsNoEdit() {
    String large = "1" + " ".repeat(BoardWatcher.MAX_BACKLOG_BYTES / 32);
    replica.applyEdits(100, large);
    var seen = replica.watch(OptionalLong.of(0));
    replica.clock.runDueTimers();

    while (!replica.diskReads.isEmpty()) {
      replica.diskReads.remove().run();
      replica.applyEdits((int) (100 + seen.size() / 2 - replica.board.seq()), large);
    }

    assertThat(replica.board.seq()).isGreaterThan(164);
    assertThat(seen)
        .isEqualTo(
            LongStream.rangeClosed(1, replica.board.seq()).mapToObj(i -> "edit " + i).toList());
  }

  @Test
  void aBacklogWithinItsBoundFollowsTheHistory() {
    replica.applyEdits(1, "1");
    var seen = replica.watch(OptionalLong.of(0));
    replica.clock.runDueTimers();

    replica.applyEdits(31, "1" + " ".repeat(BoardWatcher.MAX_BACKLOG_BYTES / 32));
    replica.settle();

    assertThat(seen).hasSize(32).startsWith("edit 1").endsWith("edit 32");
  }

  @Test
  void aWatcherAheadOfTheReplicaWaitsForIt() {
    var seen = replica.watch(OptionalLong.of(2));
    replica.clock.runDueTimers(); // A replica that is behind passes no barrier until it catches up.

    replica.applyEdits(1, "1");
    replica.installView();
    replica.applyEdits(2, "1");
    replica.settle();

    assertThat(seen).containsExactly("edit 3");
  }

  @Test
  void aRestoreBringsASnapshotButNeverOneOlderThanWhatWasSeen() {
    var peer = ScriptedReplica.created();
    peer.applyEdits(2, "1");
    var behind = replica.watch(OptionalLong.of(0));
    var ahead = replica.watch(OptionalLong.of(3));
    replica.settle();

    replica.installSnapshotOf(peer);
    replica.ask(replica.edit(1, "1"));

    assertThat(behind).containsExactly("snapshot 2", "edit 3");
    assertThat(ahead).containsExactly("stalled", "snapshot 3", "live");
  }

  @Test
  void aStallIsToldButAViewChangeInPassingIsNot() {
    var seen = replica.watch(OptionalLong.of(0));
    replica.settle();

    replica.become(Status.CHANGING_VIEW);
    replica.become(Status.STALLED);
    replica.become(Status.CHANGING_VIEW);
    replica.become(Status.STALLED);
    var late = replica.watch(OptionalLong.empty());
    replica.settle();
    replica.become(Status.MEMBER);

    assertThat(seen).containsExactly("stalled", "live");
    assertThat(late).containsExactly("snapshot 0", "stalled", "live");
  }

  @Test
  void whileTheReplicaIsInDoubtAWatchIsSilentAndThenItMissesNothing() {
    var seen = replica.watch(OptionalLong.of(0));
    replica.settle();
    replica.submit(replica.edit(1, "1"));

    replica.become(Status.DIVERGED);
    replica.deliverAll();
    replica.installView();
    replica.settle();
    assertThat(seen).isEmpty();
    replica.become(Status.MEMBER);
    replica.settle();

    assertThat(seen).containsExactly("edit 1", "view 2");
  }

  @Test
  void theEndOfAHoldIsToldThoughTheWatchWasSilentWhenItCame() {
    var seen = replica.watch(OptionalLong.of(0));
    String board = replica.board.name();
    var ask =
        new MultiBoardStep.Ask(
            board, new EditId("s", "c", 1), 1, List.of("decider", board), 1, new byte[] {'1'});
    long vote = ((Answer.Voted) replica.ask(ask)).timestamp();
    for (int tick = 0; tick < 5; tick++) {
      replica.pass(Duration.ofMillis(200));
      replica.settle();
    }
    replica.submit(new MultiBoardStep.Release(board, vote));

    replica.become(Status.DIVERGED);
    replica.deliverAll();
    replica.pass(Duration.ofSeconds(1));
    replica.settle();
    replica.become(Status.MEMBER);
    replica.settle();

    assertThat(seen).containsExactly("pending 1", "pending 0");
  }

  @Test
  void noEventFollowsACancelInTheMiddleOfAPage() {
    replica.applyEdits(3, "1");
    var seen = new ArrayList<Event>();
    var watch = new ArrayList<Service.Watch>();
    watch.add(
        replica.board.watch(
            OptionalLong.of(0),
            event -> {
              seen.add(event);
              watch.get(0).cancel();
            }));

    replica.settle();
    replica.applyEdits(1, "1");

    assertThat(seen).hasSize(1);
  }
}
