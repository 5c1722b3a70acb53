package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.archive.Ranges;
import tessera.base.Metrics;
import tessera.board.history.HistoryPage;
import tessera.group.api.Group.Status;

class HistoryTest {
  private final ScriptedReplica replica = ScriptedReplica.created();

  @Test
  void theHistoryRepeatsWhatWatchersSawAndSkipsWhatWasRejected() {
    var live = new ArrayList<Event>();
    replica.board.watch(OptionalLong.of(0), live::add);
    replica.settle();
    replica.ask(replica.edit(1, "4"));
    replica.ask(replica.edit(2, "-9"));
    replica.installView();
    replica.ask(replica.edit(3, "-1"));
    live.removeIf(Event.View.class::isInstance);

    var page = (Answer.Edits) replica.ask(new Request.History("north", 0, 10));

    assertThat(page.events()).usingRecursiveComparison().isEqualTo(live);
    assertThat(page.events()).extracting(Event.Edit::view).containsExactly(1L, 2L);
    assertThat(page.events()).extracting(Event.Edit::n).containsExactly(1L, 3L);
  }

  @Test
  void aPageIsBoundedByItsLimitAndByItsBytes() {
    replica.applyEdits(300, "1");
    replica.applyEdits(10, "1" + " ".repeat(HistoryPage.MAX_BYTES / 4));

    assertThat(brief(replica.ask(new Request.History("north", 20, 200))))
        .isEqualTo("edits 21 to 220");
    assertThat(history(300)).isEqualTo("edits 301 to 304");
    assertThat(history(310)).isEqualTo("no edits");
  }

  @Test
  void aPageDoesNotEndEarlyBecauseThisReplicaLags() {
    replica.applyEdits(1, "1");
    var answers = replica.submit(new Request.History("north", 0, 10));

    replica.applyEdits(2, "1");
    replica.settle();

    assertThat(brief(answers)).containsExactly("edits 1 to 3");
  }

  @Test
  void aRestartKeepsTheEditsInPacksBeforeTheCheckpointAndAfterIt() {
    replica.applyEdits(3, "1");
    writePack();
    replica.applyEdits(3, "1");
    byte[] checkpoint = replica.board.snapshot();
    long position = replica.position();
    replica.applyEdits(45, "1");

    replica.restart();
    replica.board.restore(checkpoint);
    replica.redeliverAfter(position);

    assertThat(history(0)).isEqualTo("edits 1 to 51");
  }

  @Test
  void aRebuildLeavesNoNoteOfTheDivergedPast() {
    var peer = ScriptedReplica.created();
    peer.applyEdits(1, "1");
    peer.applyEdits(2, "-7");
    replica.applyEdits(32, "7");

    replica.become(Status.DIVERGED);
    replica.installSnapshotOf(peer);
    replica.become(Status.MEMBER);
    replica.ask(replica.edit(1, "1"));

    assertThat(history(0)).isEqualTo("catching_up");
    replica.board.editHistory().onLackingEverywhere(0, replica.board.seq(), false);
    assertThat(history(0)).isEqualTo("gone");
    var page = (Answer.Edits) replica.ask(new Request.History("north", 1, 10));
    assertThat(page.events()).extracting(Event.Edit::hash).containsExactly(replica.board.hash());
  }

  @Test
  void theHashesOfALifeThatDivergedAndCrashedUnnoticedAreReplaced() {
    byte[] checkpoint = replica.board.snapshot();
    long position = replica.position();
    replica.board.state().apply("1000".getBytes(UTF_8), 0);
    replica.applyEdits(3, "1");
    writePack();

    replica.restart();
    replica.board.restore(checkpoint);
    replica.redeliverAfter(position);

    assertThat(tallies()).containsExactly(1L, 2L, 3L);
    writePack();
    assertThat(tallies()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aPartThatOutlivesItsMessageWhileItIsHeldIsKeptThroughRestarts() {
    var id = new EditId("planners", "omar", 1);
    replica.ask(
        new MultiBoardStep.Ask("north", id, 0, List.of("east", "north"), 1, "1".getBytes(UTF_8)));
    replica.board.snapshot();
    replica.logged.clear();
    replica.ask(new MultiBoardStep.Commit("north", id, 1, 1));

    for (int edits : List.of(1, 16)) {
      replica.applyEdits(edits, "1");
      byte[] checkpoint = replica.board.snapshot();
      replica.restart();
      replica.board.restore(checkpoint);

      assertThat(history(0)).isEqualTo("edits 1 to " + replica.board.seq());
    }
  }

  @Test
  void aPartWhoseMessageIsKeptIsNotCopiedIntoMemoryAndSnapshots() {
    var id = new EditId("planners", "omar", 1);
    byte[] large = ("1" + " ".repeat(100_000)).getBytes(UTF_8);
    replica.ask(new MultiBoardStep.Ask("north", id, 0, List.of("east", "north"), 1, large));
    replica.board.snapshot();
    replica.ask(new MultiBoardStep.Commit("north", id, 1, 1));
    replica.ask(new MultiBoardStep.Release("north", id, 1, 0));

    assertThat(history(0)).isEqualTo("edits 1 to 1");
    assertThat(replica.board.snapshot().length).isLessThan(10_000);
  }

  @Test
  void aRestartLosesNoEditThatWasInNoPackYet() {
    replica.applyEdits(19, "1");
    byte[] checkpoint = replica.board.snapshot();

    replica.restart();
    replica.board.restore(checkpoint);

    assertThat(history(0)).isEqualTo("edits 1 to 19");
  }

  @Test
  void aPeersSnapshotLeavesOnlyTheEditsUpToTheLastCheckpoint() {
    var peer = ScriptedReplica.created();
    peer.applyEdits(9, "1");
    replica.applyEdits(3, "1");
    replica.board.snapshot();
    replica.board.onCheckpointLogged();
    replica.applyEdits(3, "7");

    replica.installSnapshotOf(peer);

    assertThat(history(0)).isEqualTo("edits 1 to 3");
    assertThat(history(3)).isEqualTo("catching_up");
    replica.restart();
    replica.board.restore(peer.board.snapshot());
    assertThat(history(0)).isEqualTo("edits 1 to 3");
    assertThat(replica.board.editHistory().nextToCopy(0, 9)).isEqualTo(new Ranges.Range(3, 9));
  }

  @Test
  void aSnapshotFromAfterALossLeavesNoEditOfTheEraBeforeIt() {
    var survivor = ScriptedReplica.created();
    survivor.applyEdits(1, "1");
    survivor.decree();
    survivor.installView();
    survivor.applyEdits(3, "1");
    replica.applyEdits(3, "7");
    replica.board.snapshot();
    replica.board.onCheckpointLogged();

    replica.installSnapshotOf(survivor);

    assertThat(history(survivor.board.seq() - 3)).isEqualTo("catching_up");
  }

  @Test
  void aSurvivorWithoutACheckpointKeepsTheEditsBeforeTheLossForLackOfOthers() {
    var survivor = ScriptedReplica.created();
    survivor.applyEdits(3, "1");
    survivor.decree();
    survivor.installView();
    survivor.applyEdits(3, "2");
    replica.applyEdits(5, "1");

    replica.installSnapshotOf(survivor);
    replica.board.editHistory().salvage(0, 6, outcome -> {});
    replica.settle();

    assertThat(history(0)).isEqualTo("edits 1 to 3");
    assertThat(history(survivor.board.seq() - 3)).isEqualTo("catching_up");
  }

  @Test
  void aReplicaThatIsCutOffDoesNotSayThatTheHistoryEnds() {
    replica.applyEdits(2, "1");
    replica.become(Status.STALLED);

    assertThat(history(0)).isEqualTo("edits 1 to 2");
    assertThat(history(2)).isEqualTo("no_majority");
  }

  @Test
  void aCopyWhoseSnapshotWasLostDoesNotChaseNewEdits() {
    var lagging = ScriptedReplica.created();
    var answers = new ArrayList<Consumer<Answer>>();
    var copier =
        new HistoryCopier(
            ScriptedReplica.A,
            lagging.boards,
            (peer, group, request, deadlineNanos, answer) -> answers.add(answer),
            peer -> false,
            lagging.clock,
            new Metrics());
    lagging.applyEdits(3, "1");
    lagging.board.onMessagesSkipped();
    lagging.installView();
    lagging.clock.runDueTimers();

    // The peers have discarded their history, and each answer takes as long as an edit.
    for (int i = 0; i < 100 && !answers.isEmpty(); i++) {
      lagging.applyEdits(1, "1");
      answers.remove(0).accept(new Answer.Lacking(lagging.board.seq(), Answer.Lacking.Why.GONE));
      lagging.settle();
    }

    assertThat(lagging.board.seq()).isGreaterThan(3);
    assertThat(answers).isEmpty();
    lagging.pass(Duration.ofSeconds(1)); // It writes its own edits again.
    lagging.settle();
    assertThat(copier.isBusy()).isFalse();
  }

  @Test
  void aCopyDoesNotWaitForADeadMemberToGiveEditsThatHaveExpired() {
    replica.applyEdits(3, "1");
    replica.board.editHistory().expireThrough(3);
    var wiped = ScriptedReplica.created();
    var answers = new ArrayList<Runnable>();
    Answer ofLive = replica.board.editHistory().lackAfter(0);
    Answer ofDead = new Answer.Edits(List.of()); // Like a timeout, this says nothing.
    var copier =
        new HistoryCopier(
            ScriptedReplica.A,
            wiped.boards,
            (peer, group, request, deadlineNanos, answer) ->
                answers.add(() -> answer.accept(peer.equals(ScriptedReplica.B) ? ofLive : ofDead)),
            peer -> false,
            wiped.clock,
            new Metrics());
    wiped.installSnapshotOf(replica);
    wiped.installView();
    assertThat(copier.isBusy()).isTrue();

    for (int seconds = 0; seconds < 60; seconds++) {
      wiped.pass(Duration.ofSeconds(1));
      wiped.settle();
      while (!answers.isEmpty()) {
        answers.remove(0).run();
      }
    }

    assertThat(copier.isBusy()).isFalse();
    assertThat(wiped.board.editHistory().lackAfter(0)).isEqualTo(ofLive);
  }

  private void writePack() {
    replica.pass(Duration.ofMinutes(1));
    replica.settle();
    assertThat(replica.metric("archive_backlog_bytes")).isZero();
  }

  private List<Long> tallies() {
    var page = (Answer.Edits) replica.ask(new Request.History("north", 0, 10));
    return page.events().stream().map(edit -> edit.hash().low()).toList();
  }

  private String history(long after) {
    return brief(replica.ask(new Request.History("north", after, 1_000)));
  }
}
