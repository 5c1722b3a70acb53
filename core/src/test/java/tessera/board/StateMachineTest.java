package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.board.Answers.brief;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Event;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.api.Request;
import tessera.base.UnknownFormatException;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.CommitRecord;
import tessera.board.machine.Timestamps;
import tessera.board.machine.Vote;
import tessera.group.api.Application;
import tessera.group.api.View;

/**
 * Tests a board with a hand-written delivery order, for cases that a simulated fleet would take too
 * long to reach.
 */
final class StateMachineTest {
  private final ScriptedReplica north = ScriptedReplica.created();
  private final long nowMillis = north.clock.wallMillis();

  @Test
  void aVoteThatWasReleasedNeverCommitsThoughAFastClockStampedItsAttempt() {
    long fastMillis = nowMillis + Duration.ofHours(1).toMillis();
    // An undecided hold keeps the decider from applying, and so the commitment open.
    var inTheWay = (Answer.Voted) deliver(ask(1, "1"));
    deliver(decide(2, nowMillis, new Vote("south", 5)));
    ratify(2);
    deliver(remind(2, nowMillis, 5, 1));

    // A resend without "at" was stamped anew, and made south hold its part again.
    assertThat(deliver(remind(2, fastMillis, 6, 0))).isEqualTo(Answer.Verdict.RELEASE);
    deliver(new BoardMessage.Asked(new MultiBoardStep.Release("north", inTheWay.timestamp())));
    north.pass(Duration.ofMinutes(20));
    north.applyEdits(1, "0");

    assertThat(deliver(decide(2, fastMillis, new Vote("south", 6))))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(north.tally()).isEqualTo(1);
    assertThat(north.board.openMultiBoardEntries()).isZero();
  }

  @Test
  void aVoteThatItsOwnAttemptReleasedNeverCommitsEither() {
    long fastMillis = nowMillis + Duration.ofHours(1).toMillis();
    deliver(decide(1, nowMillis, new Vote("south", 5)));
    ratify(1);

    // The attempt is told of the earlier commit, and so releases its vote. A twin shares that vote.
    assertThat(deliver(decide(1, fastMillis, new Vote("south", 6))))
        .isEqualTo(new Answer.Verdict(5, Eras.FIRST));
    deliver(remind(1, nowMillis, 5, 1));
    north.pass(Duration.ofMinutes(20));
    north.applyEdits(1, "0");

    assertThat(deliver(decide(1, fastMillis, new Vote("south", 6))))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(north.tally()).isEqualTo(1);
  }

  @Test
  void aPartThatTheAppFailsToApplyIsNotConfirmedOrReadPastUntilAnEditMendsTheState() {
    List<Answer> told = commitADivisionByZero();
    north.pass(Duration.ofMillis(200));
    north.settle();

    assertThat(told).isEmpty();
    assertThat(north.board.pending()).hasSize(1);
    assertThat(north.board.doubts()).containsExactly("north");
    assertThat(north.ask(new Request.Read("north", OptionalLong.empty())))
        .isEqualTo(BoardRefusals.inDoubt("north"));

    var restored = new ScriptedReplica();
    restored.installSnapshotOf(north);
    assertThat(restored.board.machine().timestampQueue().isStuck()).isTrue();

    assertThat(brief(north.ask(north.edit(9, "4")))).isEqualTo("confirmed 3");
    assertThat(told).containsExactly(new Answer.Reached(4));
    assertThat(north.tally()).isEqualTo(25);
    assertThat(north.board.isInDoubt()).isFalse();
  }

  @Test
  void aBoardThatIsStuckCanStillBeDeleted() {
    commitADivisionByZero();

    north.board.closing().seal();
    north.deliverAll();
    north.ask(new MultiBoardStep.Release("north", 1));

    assertThat(north.board.closing().windUp()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "only the app can apply a committed part",
      withExceptions = AssertionError.class)
  void aBoardWhoseAppBreaksAHoldGoesOnByItself() {
    commitADivisionByZero();

    north.pass(Duration.ofMinutes(1));
    north.deliverAll();

    assertThat(north.board.machine().timestampQueue().isStuck()).isFalse();
  }

  private List<Answer> commitADivisionByZero() {
    north.applyEdits(1, "5");
    long vote = ((Answer.Voted) deliver(ask(77, "divide"))).timestamp();
    north.applyEdits(1, "-5");
    List<Answer> told = north.submit(new MultiBoardStep.Commit("north", vote, vote));
    north.deliverAll();
    return told;
  }

  @Test
  void theLargestPartsCannotSwellASnapshotBeyondWhatALinkCarries() {
    String largest = "1" + " ".repeat(256 << 10);
    int held = 0;
    while (held < 200 && deliver(ask(held + 1, largest)) instanceof Answer.Voted) {
      held++;
    }
    var restored = new ScriptedReplica();
    restored.installSnapshotOf(north);

    assertThat(north.board.snapshot().length).isLessThan(17 << 20);
    assertThat(brief(restored.board.machine().deliver(ask(999, largest), 0)))
        .isEqualTo("aborted at 0");
    deliver(new BoardMessage.Asked(new MultiBoardStep.Release("north", 1)));
    assertThat(deliver(ask(999, largest))).isInstanceOf(Answer.Voted.class);
  }

  @Test
  void anAppThatBreaksAHoldDoesNotStopEveryServerThatRestoresIt() {
    north.applyEdits(1, "5");
    var hold = (Answer.Voted) deliver(ask(1, "-5"));
    north.applyEdits(1, "wreck");

    var restored = new ScriptedReplica();
    restored.installSnapshotOf(north);
    var commit =
        new BoardMessage.Asked(
            new MultiBoardStep.Commit("north", hold.timestamp(), hold.timestamp()));
    deliver(commit);
    restored.deliver(commit.toBytes(), Application.NO_TICKET);

    assertThat(restored.board.machine().timestampQueue().isStuck()).isTrue();
    assertThat(restored.board.digest()).isEqualTo(north.board.digest());
  }

  @Test
  void watchersAreGivenASnapshotAfterAPartThatWasDroppedWithItsBoard() {
    commitADivisionByZero();
    List<String> seen = north.watch(OptionalLong.of(2));
    north.settle();

    north.board.closing().seal();
    north.deliverAll();
    north.settle();

    assertThat(seen).containsSequence("edit 3", "snapshot 3");
  }

  @Test
  void aVoterDoesNotHoldAgainWhatItHasAppliedThoughItIsRestored() {
    voteAndApply(1, 0);
    voteAndApply(2, 1);
    var restored = new ScriptedReplica();
    restored.installSnapshotOf(north);

    restored.deliver(ask(1, "1").toBytes(), Application.NO_TICKET);
    restored.deliver(ask(2, "1").toBytes(), Application.NO_TICKET);

    assertThat(restored.board.pending()).isEmpty();
  }

  @Test
  void aBoardThatOnlyVotesForgetsItsPartsInTime() {
    for (int n = 1; n <= 60; n++) {
      voteAndApply(n, 0);
      north.pass(Duration.ofMinutes(1));
    }

    assertThat(north.board.rememberedEntries()).isBetween(10, 15);
  }

  @Test
  void aVoterDoesNotSayThatAnEditIsNotCommittedWhileALateCommitCouldApplyIt() {
    long vote = ((Answer.Voted) deliver(ask(1, "1"))).timestamp();
    var inquiry = new MultiBoardStep.Inquire("north", id(1), Fingerprint.NONE);

    assertThat(north.ask(inquiry)).isEqualTo(Answer.Verdict.WAIT);

    north.ask(new MultiBoardStep.Release("north", id(1), vote, 0));
    assertThat(north.ask(inquiry)).isEqualTo(Answer.Verdict.RELEASE);
  }

  @Test
  void aDeciderDoesNotHaveAVoterWaitForAnEditThatHasExpired() {
    north.pass(Duration.ofMinutes(20));

    var reminder =
        new MultiBoardStep.Remind("north", id(1), nowMillis, "south", 1, 0, Long.MAX_VALUE);

    assertThat(north.ask(reminder)).isEqualTo(Answer.Verdict.RELEASE);
  }

  @Test
  void aCommitIsNeitherAppliedNorAnnouncedUntilItIsRatified() {
    deliver(decideInFormat10(1));
    var restored = new ScriptedReplica();
    restored.installSnapshotOf(north);

    assertThat(restored.board.machine().deliver(remind(1, nowMillis, 5, 0), 0))
        .isEqualTo(Answer.Verdict.WAIT);
    assertThat(restored.tally()).isZero();

    // No coordinator is left, so the sequencer ratifies it.
    passTicksOn(restored);
    assertThat(restored.tally()).isEqualTo(1);
    assertThat(restored.board.machine().deliver(remind(1, nowMillis, 5, 0), 0))
        .isEqualTo(new Answer.Verdict(5, null));
  }

  /** A watcher that is ahead of its replica gets a snapshot while the part is being applied. */
  @Test
  void aPartIsNotPendingInASnapshotAtItsOwnSeq() {
    var events = new ArrayList<Event>();
    north.board.watch(OptionalLong.of(1), events::add);
    north.settle();

    voteAndApply(1, 0);
    north.settle();

    assertThat(events)
        .noneMatch(event -> event instanceof Event.Snapshot shown && !shown.pending().isEmpty())
        .anyMatch(Event.Snapshot.class::isInstance);
  }

  @Test
  void aCommitOfFormat7IsAppliedWithoutARatification() {
    BoardMessage.Decide present = decide(1, nowMillis, new Vote("south", 5));
    var former = new BoardMessage.Decide(present.own(), present.votes(), null, -1, null);

    assertThat(deliver(BoardMessage.read(former.toBytes()))).isEqualTo(new Answer.Verdict(5, null));
    assertThat(north.tally()).isEqualTo(1);
  }

  @Test
  void aLossOfFormat8IsRefusedAndNotReplayedByOtherRules() {
    north.applyEdits(1, "5");
    View last = north.view();
    var logged =
        new View(last.number() + 1, last.members(), last.configuration(), nowMillis, 0, true);

    assertThatThrownBy(() -> north.board.machine().onView(logged, north.board.jumps()))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("format version 8");
  }

  @Test
  void aCheckpointOfAnUnreleasedFormatIsRefusedAndNotTakenForDamage() {
    byte[] checkpoint = north.board.snapshot();
    checkpoint[0] = 8;

    assertThatThrownBy(() -> new ScriptedReplica().board.restore(checkpoint))
        .isInstanceOf(UnknownFormatException.class)
        .hasMessageContaining("format version 8");
  }

  @Test
  void aCommitThatALossFindsUnratifiedIsDropped() {
    north.deliver(decideInFormat10(1).toBytes(), Application.NO_TICKET);
    north.decree();
    north.installView();

    passTicksOn(north);

    assertThat(north.tally()).isZero();
    assertThat(north.board.openMultiBoardEntries()).isZero();
    assertThat(deliver(remind(1, nowMillis, 5, 0))).isEqualTo(Answer.Verdict.RELEASE);
  }

  @Test
  void votesFromBeforeALossDecideNothingAfterIt() {
    BoardMessage late = decideInFormat10(1);
    north.decree();
    north.installView();

    assertThat(deliver(BoardMessage.read(late.toBytes()))).isInstanceOf(Answer.Unknown.class);
    assertThat(north.board.openMultiBoardEntries()).isZero();
  }

  private static void passTicksOn(ScriptedReplica replica) {
    for (int tick = 0; tick < 3; tick++) {
      replica.pass(Duration.ofMillis(200));
      replica.settle();
      replica.deliverAll();
    }
  }

  private BoardMessage decideInFormat10(long n) {
    BoardMessage.Decide present = decide(n, nowMillis, new Vote("south", 5));
    return new BoardMessage.Decide(present.own(), present.votes(), null, north.board.seq(), null);
  }

  private void voteAndApply(long n, long settled) {
    long vote = ((Answer.Voted) deliver(ask(n, "1"))).timestamp();
    north.ask(new MultiBoardStep.Commit("north", id(n), vote, vote));
    north.ask(new MultiBoardStep.Release("north", id(n), vote, settled));
  }

  private Answer deliver(BoardMessage message) {
    return north.board.machine().deliver(message, north.position());
  }

  /** North is asked by east, which decides. */
  private BoardMessage ask(long n, String ops) {
    return new BoardMessage.Asked(
        new MultiBoardStep.Ask(
            "north", id(n), nowMillis, List.of("east", "north"), 1, ops.getBytes(UTF_8)));
  }

  /** North decides an edit that adds one to its tally. */
  private BoardMessage.Decide decide(long n, long atMillis, Vote vote) {
    var own =
        new BoardMessage.Edit(id(n), atMillis, 0, new Timestamps(0, 0, 0, 0), "1".getBytes(UTF_8));
    return new BoardMessage.Decide(own, List.of(vote), null, north.board.seq(), Eras.FIRST);
  }

  private void ratify(long n) {
    CommitRecord decided = requireNonNull(north.board.machine().decisions().find(id(n)));
    deliver(
        new BoardMessage.Asked(
            new MultiBoardStep.Commit("north", id(n), decided.ownVote(), decided.timestamp())));
  }

  private static BoardMessage remind(long n, long atMillis, long vote, long seq) {
    return new BoardMessage.Asked(
        new MultiBoardStep.Remind("north", id(n), atMillis, "south", vote, seq, 0));
  }

  private static EditId id(long n) {
    return new EditId("planners", "ines", n);
  }
}
