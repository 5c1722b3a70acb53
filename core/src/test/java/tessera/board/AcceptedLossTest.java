package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.DedupWatermarks;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.api.RestoreImage;
import tessera.backup.Restore;
import tessera.board.machine.BoardMessage;
import tessera.group.api.Application;

/** Tests that a board gives no number a second meaning after an operator has accepted a loss. */
final class AcceptedLossTest {
  private static final long ERA = 1L << 40;

  private ScriptedReplica north = ScriptedReplica.created();

  @Test
  void theHistoryIsReadAcrossTwoLossesAndFromASnapshot() {
    north.applyEdits(21, "1");
    acceptLoss();
    north.applyEdits(30, "1");
    acceptLoss();
    acceptLoss();
    north.applyEdits(2, "1");
    byte[] checkpoint = north.board.snapshot();
    north.restart();
    north.board.restore(checkpoint);

    assertThat(history(0)).isEqualTo("edits 1 to 21");
    assertThat(history(21)).isEqualTo("edits " + (ERA + 1) + " to " + (ERA + 30));
    assertThat(history(ERA + 30)).isEqualTo("edits " + (3 * ERA + 1) + " to " + (3 * ERA + 2));
    assertThat(history(3 * ERA + 2)).isEqualTo("no edits");
    assertThat(history(22)).isEqualTo("gone");
    assertThat(history(ERA + 31)).isEqualTo("gone");
    // The TypeScript client finds the earlier edits by these words.
    assertThat(north.ask(new Request.History("north", ERA + 31, 1)))
        .isInstanceOfSatisfying(
            Answer.Invalid.class,
            gone -> assertThat(gone.message()).startsWith("seq jumped from " + (ERA + 30) + " "));
  }

  @Test
  void everyWatcherFromBeforeTheLossIsGivenASnapshot() {
    north.applyEdits(2, "1");
    List<String> sawLostEdits = north.watch(OptionalLong.of(3));
    north.settle();
    acceptLoss();
    north.applyEdits(1, "1");
    List<String> resumed = north.watch(OptionalLong.of(1));
    north.settle();

    assertThat(sawLostEdits)
        .containsExactly("stalled", "snapshot " + ERA, "live", "edit " + (ERA + 1));
    assertThat(resumed).containsExactly("snapshot " + (ERA + 1));
  }

  @Test
  void seqJumpsToTheErasRangeAtItsOffsetAndThenGrowsByOne() {
    north.applyEdits(2, "1");
    acceptLoss();
    assertThat(brief(north.ask(north.edit(1, "1")))).isEqualTo("confirmed " + (ERA + 1));

    north.leap(Duration.ofDays(-365));
    north.decree(65, 1_000);
    north.installView();
    assertThat(brief(north.ask(north.edit(2, "1")))).isEqualTo("confirmed " + (65 * ERA + 1_001));
  }

  @Test
  void theLastEraLeavesRoomBelowWhatJavaScriptRepresents() {
    north.decree(8_191, ERA / 2 - 1);
    north.installView();
    assertThat(north.board.seq()).isEqualTo((1L << 53) - ERA / 2 - 1);

    for (int losses = 0; losses < 100; losses++) {
      long before = north.board.seq();
      acceptLoss();
      assertThat(north.board.seq()).isStrictlyBetween(before + 1_000_000, 1L << 53);
    }
  }

  @Test
  void aBoardThatAnOldReleaseHasMovedToTheTimeDoesNotGoBack() {
    restore();
    north.pass(Duration.ofMinutes(1));
    north.decreeInFormat10();
    north.installView();
    north.pass(Duration.ofMinutes(1));

    north.decree(65, 1_000);
    north.installView();

    assertThat(north.board.seq()).isEqualTo(Restore.seqAt(north.clock.wallMillis()));
  }

  @Test
  void aSurvivorsLastEditsGetTheErasFirstNumbersInEveryAnswer() {
    north.applyEdits(2, "1");
    List<Request.Edit> tail = List.of(north.edit(1, "1"), north.edit(2, "-9"), north.edit(3, "1"));
    tail.forEach(north::submit);

    north.decree();
    north.deliverAll();
    north.beginEra(2);

    assertThat(tail.stream().map(north::ask).map(Answers::brief))
        .containsExactly(
            "confirmed " + (ERA + 1), "negative at " + (ERA + 1), "confirmed " + (ERA + 2));
    assertThat(north.tally()).isEqualTo(4);
    assertThat(brief(north.ask(north.edit(4, "1")))).isEqualTo("confirmed " + (ERA + 4));
    assertThat(history(0)).isEqualTo("edits 1 to 2");
    assertThat(history(2)).isEqualTo("edits " + (ERA + 1) + " to " + (ERA + 2));
    assertThat(history(ERA + 2)).isEqualTo("edits " + (ERA + 4) + " to " + (ERA + 4));
    assertThat(history(3)).isEqualTo("gone");
  }

  /** The hash that replicas compare covers the outcomes, and a snapshot's is computed anew. */
  @Test
  void aSnapshotAfterARenumberingHasTheSameDigestAndOutcomes() {
    Request.Edit certain = north.edit(1, "1");
    Request.Edit uncertain = north.edit(2, "1");
    north.ask(certain);
    north.ask(uncertain);
    north.decree();
    north.beginEra(1);

    byte[] checkpoint = north.board.snapshot();
    assertThat(north.board.digestOf(checkpoint)).isEqualTo(north.board.digest());
    north.restart();
    north.board.restore(checkpoint);
    assertThat(brief(north.ask(certain))).isEqualTo("confirmed 1");
    assertThat(brief(north.ask(uncertain))).isEqualTo("confirmed " + (ERA + 1));
  }

  @Test
  void editsAfterAnUndeliveredEraAreRenumberedAndThoseBeforeItAreNotAgain() {
    Request.Edit first = north.edit(1, "1");
    Request.Edit second = north.edit(2, "1");
    north.ask(first);
    north.decree();
    north.beginEra(0);
    north.ask(second);

    north.decree();
    north.beginEra(0);

    assertThat(brief(north.ask(first))).isEqualTo("confirmed " + (ERA + 1));
    assertThat(brief(north.ask(second))).isEqualTo("confirmed " + (2 * ERA + 1));
    assertThat(history(0)).isEqualTo("edits " + (ERA + 1) + " to " + (ERA + 1));
    assertThat(history(ERA + 1)).isEqualTo("edits " + (2 * ERA + 1) + " to " + (2 * ERA + 1));
  }

  /** The newcomer has those edits from a snapshot, but not yet the view that renumbers them. */
  @Test
  void aNewcomerThatSurvivesASecondLossRenumbersTheFirstSurvivorsLastEdits() {
    north.applyEdits(2, "1");
    Request.Edit edit = north.edit(1, "1");
    north.submit(edit);
    north.decree();
    north.deliverAll();
    var newcomer = new ScriptedReplica();
    newcomer.installSnapshotOf(north);

    newcomer.decree();
    newcomer.installView();

    assertThat(brief(newcomer.ask(edit))).isEqualTo("confirmed " + (2 * ERA + 1));
  }

  @Test
  void aRestoredBoardRenumbersItsEditsThoughTheRestoreWasUndelivered() {
    restore();
    Request.Edit edit = north.edit(1, "1");
    north.ask(edit);
    north.pass(Duration.ofMinutes(1));
    long nowMicros = Restore.seqAt(north.clock.wallMillis());

    north.decree();
    north.beginEra(0);

    assertThat(north.board.seq()).isStrictlyBetween(nowMicros, nowMicros + 2_000_000);
    assertThat(brief(north.ask(edit))).isEqualTo("confirmed " + (north.board.seq() - 1));
  }

  @Test
  void aLossOfDiskFormat10IsReplayedWithoutRenumbering() {
    Request.Edit edit = north.edit(1, "1");
    north.ask(edit);

    north.decreeInFormat10();
    north.beginEra(0);

    assertThat(north.board.seq()).isEqualTo(ERA);
    assertThat(brief(north.ask(edit))).isEqualTo("confirmed 1");
  }

  @Test
  void aBoardThatStartsAboveZeroHasItsWholeHistoryAndNoLoss() {
    north = new ScriptedReplica();
    north.installView();
    north.board.create("north", "tally", "0".getBytes(UTF_8), 64 * ERA + 5, 0);
    north.deliverAll();
    assertThat(north.board.hasAppliedEdits()).isFalse();
    List<String> knewAnotherBoard = north.watch(OptionalLong.of(7));
    north.settle();

    north.applyEdits(20, "1");

    assertThat(north.board.hasHadLoss()).isFalse();
    assertThat(history(0)).isEqualTo("edits " + (64 * ERA + 6) + " to " + (64 * ERA + 25));
    assertThat(history(7)).isEqualTo("gone");
    assertThat(knewAnotherBoard).startsWith("snapshot " + (64 * ERA + 5), "edit " + (64 * ERA + 6));
  }

  @Test
  void whatASurvivorDeliversBeforeTheNewEraIsShownToNobody() {
    List<String> seen = north.watch(OptionalLong.of(0));
    north.submit(north.edit(1, "1"));
    north.settle();
    seen.clear();

    north.decree();
    north.deliverAll();

    assertThat(brief(north.ask(new Request.Read("north", OptionalLong.of(1)))))
        .isEqualTo("catching_up");
    north.installView();
    assertThat(seen).containsExactly("snapshot " + (ERA + 2));
  }

  @Test
  void aJumpDoesNotMakeAGroupLookFounded() {
    acceptLoss();
    assertThat(north.board.hasAppliedEdits()).isFalse();

    north.applyEdits(1, "1");
    assertThat(north.board.hasAppliedEdits()).isTrue();
  }

  @Test
  void aLossInAnOldLogIsReplayedWithoutAJump() {
    north.applyEdits(2, "1");
    north.decree();
    north.installView(0);

    assertThat(brief(north.ask(north.edit(1, "1")))).isEqualTo("confirmed 3");
  }

  @Test
  void aRestoredBoardJumpsPastItsLostEditsButNotPastALaterRestore() {
    restore();
    north.pass(Duration.ofMinutes(1));
    acceptLoss();
    assertThat(north.board.seq()).isEqualTo(Restore.seqAt(north.clock.wallMillis()));

    north.pass(Duration.ofMinutes(1));
    acceptLoss();
    assertThat(north.board.seq()).isEqualTo(Restore.seqAt(north.clock.wallMillis()));
  }

  @Test
  void aRestoredBoardJumpsThoughTheClockIsWrong() {
    restore();
    for (int years : new int[] {-1, 1_000}) {
      long before = north.board.seq();
      north.leap(Duration.ofDays(365L * years));
      acceptLoss();

      assertThat(north.board.seq()).isBetween(before + 4_000_000_000L, 1L << 53);
    }
  }

  @Test
  void aStepOfALostHoldLeavesAloneTheHoldThatHasItsVoteNow() {
    var lost = new EditId("planners", "ines", 1);
    var next = new EditId("planners", "omar", 1);
    var ask =
        new MultiBoardStep.Ask("north", next, 1, List.of("east", "north"), 1, "1".getBytes(UTF_8));
    long vote = ((Answer.Voted) north.ask(ask)).timestamp();

    assertThat(north.ask(new MultiBoardStep.Commit("north", lost, vote, vote)))
        .isEqualTo(new Answer.Reached(MultiBoardStep.NO_SEQ));
    north.ask(new MultiBoardStep.Release("north", lost, vote, 0));

    assertThat(north.tally()).isZero();
    assertThat(north.board.pending()).hasSize(1);
  }

  private void acceptLoss() {
    north.decree();
    north.installView();
  }

  private void restore() {
    long seq = Restore.seqAt(north.clock.wallMillis());
    var judged = new DedupWatermarks(0, List.of(), List.of());
    var image = new RestoreImage(seq, north.board.hash(), north.board.state().toJson(), judged);
    north = new ScriptedReplica();
    north.installView();
    for (BoardMessage message :
        List.of(
            new BoardMessage.Create("north", "tally", RestoreUpload.initFor(1).getBytes(UTF_8)),
            new BoardMessage.Imported(new BackupRequest.Load("north", 1, 0, image.toBytes())),
            new BoardMessage.Imported(new BackupRequest.Open("north", 1)))) {
      north.deliver(message.toBytes(), Application.NO_TICKET);
    }
  }

  private String history(long after) {
    return brief(north.ask(new Request.History("north", after, 1_000)));
  }
}
