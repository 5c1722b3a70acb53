package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.api.Report;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.Timestamps;
import tessera.board.machine.Vote;
import tessera.group.api.Application;

/** Tests that a vote is bound to the eras of its voter and its decider, and what a board counts. */
final class VoteErasTest {
  private static final EditId MOVE = new EditId("planners", "ines", 1);
  private static final Eras EAST_1 = Eras.FIRST.with("east", 1);

  private final ScriptedReplica north = ScriptedReplica.created();

  @Test
  void theStepsOfAnEarlierEraOfTheDeciderLeaveALaterOnesHoldAlone() {
    long vote = vote(EAST_1).timestamp();

    north.ask(new MultiBoardStep.Release("north", MOVE, vote, 0, Eras.FIRST));
    assertThat(commit(vote, Eras.FIRST)).isInstanceOf(Answer.Unknown.class);

    assertThat(north.board.pending()).hasSize(1);
    assertThat(commit(vote, EAST_1)).isEqualTo(new Answer.Reached(1));
  }

  @Test
  void aVoteThatALostEraGaveTooCommitsNothingInItsSuccessorEvenFromASnapshot() {
    acceptLoss(65, 7);
    var restored = new ScriptedReplica();
    restored.installSnapshotOf(north);
    Answer.Voted voted = (Answer.Voted) restored.ask(ask(MOVE, "east", Eras.FIRST));

    assertThat(voted).isEqualTo(new Answer.Voted(1, Eras.tagOf(65, 7)));
    // Another directory has issued an era of the same number.
    for (long other : List.of(0L, Eras.tagOf(65, 8))) {
      restored.ask(
          new MultiBoardStep.Commit(
              "north", MOVE, 1, 1, Eras.FIRST.with("north", other), Fingerprint.NONE));
      restored.ask(
          new MultiBoardStep.Release("north", MOVE, 1, 0, Eras.FIRST.with("north", other)));
    }
    assertThat(restored.board.pending()).hasSize(1);
    assertThat(restored.tally()).isZero();
  }

  @Test
  void aHoldThatALossHasSparedIsCommittedByItsOwnEra() {
    long vote = vote(Eras.FIRST).timestamp();
    acceptLoss(1, 0);

    assertThat(commit(vote, Eras.FIRST)).isEqualTo(new Answer.Reached((1L << 40) + 1));
  }

  @Test
  void aLaterEraOfTheDeciderDoesNotTakeAHoldOver() {
    vote(Eras.FIRST);

    assertThat(north.board.machine().deliver(new BoardMessage.Asked(ask(MOVE, "east", EAST_1)), 9))
        .isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aSupersededEraDeniesNothingThatItsSuccessorDid() {
    Eras later = Eras.FIRST.with("north", 1);

    assertThat(commit(1, later)).isEqualTo(BoardRefusals.earlierEra());
    assertThat(north.ask(remind(later))).isEqualTo(BoardRefusals.earlierEra());
  }

  @Test
  void aDeciderCommitsOnlyTheHoldOfTheEraThatVoted() {
    Eras voted = Eras.FIRST.with("south", 2);
    var own =
        new BoardMessage.Edit(
            MOVE, north.clock.wallMillis(), 0, new Timestamps(0, 0, 0, 0), "1".getBytes(UTF_8));
    north.deliver(
        new BoardMessage.Decide(own, List.of(new Vote("south", 5)), null, 0, voted).toBytes(),
        Application.NO_TICKET);
    north.ask(new MultiBoardStep.Commit("north", MOVE, 1, 5));

    assertThat(north.ask(remind(voted))).isEqualTo(new Answer.Verdict(5, voted));
    assertThat(north.ask(remind(Eras.FIRST.with("south", 3)))).isEqualTo(Answer.Verdict.RELEASE);
  }

  @Test
  void aHoldOfAnOlderFormatNamesNoEraAndIsNotCounted() {
    acceptLoss(1, 0);
    var old =
        new MultiBoardStep.Ask(
            "north",
            MOVE,
            north.clock.wallMillis(),
            List.of("east", "north"),
            1,
            "1".getBytes(UTF_8));
    long vote = ((Answer.Voted) north.ask(old)).timestamp();

    north.ask(new MultiBoardStep.Commit("north", MOVE, vote, vote));

    assertThat(north.tally()).isEqualTo(1);
    assertThat(tallyWith("east").runs()).isEmpty();
    assertThat(tallyWith("east").lacksOldEdits()).isTrue();
  }

  @Test
  void aMoveAmongTheSurvivorsLastEditsIsFoundUnderItsNewSeq() {
    move(1, "east");
    move(2, "east");
    north.decree(1, 0);
    north.beginEra(1);

    assertThat(tallyWith("east").runs())
        .singleElement()
        .extracting(Report.Tally.Run::spans)
        .isEqualTo(
            List.of(new Report.Tally.Span(0, 1), new Report.Tally.Span(1L << 40, (1L << 40) + 1)));
  }

  @Test
  void aBoardWithTooManyPartnersSaysThatItHasLostCountAndGrowsNoFurther() {
    for (int n = 1; n <= 16_384; n++) {
      move(n, "a" + n);
    }
    long bytes = north.board.machine().tally().bytes();
    assertThat(tallyWith("a1").hasOverflowed()).isFalse();

    move(20_000, "east");

    assertThat(tallyWith("a1").hasOverflowed()).isTrue();
    assertThat(north.board.machine().tally().bytes()).isEqualTo(bytes);
    assertThat(north.board.digestOf(north.board.snapshot())).isEqualTo(north.board.digest());
  }

  private void move(long n, String decider) {
    var id = new EditId("planners", "omar", n);
    long vote = ((Answer.Voted) north.ask(ask(id, decider, Eras.FIRST))).timestamp();
    north.ask(new MultiBoardStep.Commit("north", id, vote, vote, Eras.FIRST, Fingerprint.NONE));
    north.ask(new MultiBoardStep.Release("north", id, vote, n - 1));
  }

  private Report.Tally tallyWith(String partner) {
    return (Report.Tally) north.ask(new MultiBoardStep.Tally("north", partner));
  }

  private void acceptLoss(int era, long offset) {
    north.decree(era, offset);
    north.installView();
  }

  private Answer.Voted vote(Eras ofDecider) {
    return (Answer.Voted) north.ask(ask(MOVE, "east", ofDecider));
  }

  private MultiBoardStep.Ask ask(EditId id, String decider, Eras eras) {
    long atMillis = north.clock.wallMillis();
    return new MultiBoardStep.Ask(
        "north", id, atMillis, List.of(decider, "north"), 1, "1".getBytes(UTF_8), eras, 0);
  }

  private Answer commit(long vote, Eras eras) {
    return north.ask(new MultiBoardStep.Commit("north", MOVE, vote, vote, eras, Fingerprint.NONE));
  }

  private MultiBoardStep.Remind remind(Eras eras) {
    return new MultiBoardStep.Remind(
        "north", MOVE, north.clock.wallMillis(), "south", 5, 0, 0, eras, 0);
  }
}
