package tessera.sim.check;

import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.BOARD;
import static tessera.sim.check.HandWrittenHistory.C;
import static tessera.sim.check.HandWrittenHistory.booking;
import static tessera.sim.check.HandWrittenHistory.confirmed;
import static tessera.sim.check.HandWrittenHistory.copy;
import static tessera.sim.check.HandWrittenHistory.emptyBoard;
import static tessera.sim.check.HandWrittenHistory.event;
import static tessera.sim.check.HandWrittenHistory.hash;
import static tessera.sim.check.HandWrittenHistory.view;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Answer.Invalid.Reason;
import tessera.api.Event;
import tessera.api.Request;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;

/**
 * Tests the checkers. Each history is valid until its last step, which one named checker must be
 * the first to reject.
 */
final class PromisesTest {
  private static final Answer REFUSED =
      new Answer.Refused(Answer.Refused.Reason.NO_MAJORITY, "", 100);
  private static final Answer UNKNOWN = new Answer.Unknown("");
  private static final Request READ = new Request.Read(BOARD, OptionalLong.empty());

  private final HandWrittenHistory record = new HandWrittenHistory();

  @Test
  void anEditAppliedBeforeAMajorityHasSyncedIt() {
    var edit = booking(1, 0);
    record.send(A, edit);
    record.sync(edit, A);
    caughtBy(ConfirmedEditsAreDurable.class, () -> record.apply(A, edit, 1));
  }

  @Test
  void anEditThatOnlyTheSurvivorHasSyncedOnceItsDecreeIsOver() {
    var checker = new ConfirmedEditsAreDurable();
    checker.onBelieves(copy(A), new Roster(100, List.of(A), true));
    checker.onView(copy(A), 2, view(new Roster(103, List.of(A, B, C), false), 2, A, B, C));
    checker.onForcedReconfiguration(copy(A), List.of(A));
    var edit = booking(1, 0);
    checker.onSynced(A, ReferenceHistory.opsOn(BOARD, edit));
    caughtBy(
        ConfirmedEditsAreDurable.class, () -> checker.onApplied(copy(A), BOARD, 1, Tag.of(edit)));
  }

  @Test
  void aReplicaThatComesToRestWithoutAConfirmedEdit() {
    record.confirm(1);
    record.tell(checker -> checker.onAtRest(copy(A), 1));
    caughtBy(ConfirmedEditsAreDurable.class, checker -> checker.onAtRest(copy(B), 0));
  }

  @Test
  void anotherEditAtTheSamePosition() {
    record.confirm(1);
    caughtBy(OneOrder.class, () -> record.apply(B, booking(2, 0), 1));
  }

  @Test
  void oneMulticastAtTwoPositions() {
    byte[] message = {1};
    record.tell(checker -> checker.onMulticast(copy(A), message));
    record.tell(checker -> checker.onMessage(copy(A), 2, message));
    record.tell(checker -> checker.onMessage(copy(B), 2, message));
    caughtBy(NoDuplicates.class, checker -> checker.onMessage(copy(A), 3, message));
  }

  @Test
  void anotherHashAtTheSameSeq() {
    record.confirm(1);
    caughtBy(OneOrder.class, checker -> checker.onState(copy(B), 1, hash(9)));
  }

  @Test
  void anotherViewAtTheSamePosition() {
    record.tell(checker -> checker.onView(copy(A), 2, view(2, A, B)));
    caughtBy(OneOrder.class, checker -> checker.onView(copy(B), 2, view(2, B, C)));
  }

  @Test
  void aMemberThatEntersTheNextViewWithoutAMessageOfTheLast() {
    record.confirm(1);
    record.tell(checker -> checker.onView(copy(A), 3, view(2, A, B)));
    caughtBy(ViewSynchrony.class, checker -> checker.onView(copy(B), 3, view(2, A, B)));
  }

  @Test
  void aMessageThatOthersPassedOver() {
    record.tell(checker -> checker.onView(copy(A), 3, view(2, A, B)));
    caughtBy(ViewSynchrony.class, checker -> checker.onMessage(copy(B), 2, new byte[1]));
  }

  @Test
  void aViewOfAMinority() {
    caughtBy(MajorityViews.class, checker -> checker.onView(copy(A), 2, view(2, A)));
  }

  @Test
  void aViewNumberUsedTwice() {
    caughtBy(MajorityViews.class, checker -> checker.onView(copy(A), 2, view(1, A, B)));
  }

  @Test
  void aViewOfARosterThatIsOver() {
    Roster smaller = copy(A).roster().without(C);
    record.tell(checker -> checker.onView(copy(A), 2, view(smaller, 2, A, B)));
    caughtBy(MajorityViews.class, checker -> checker.onView(copy(A), 3, view(3, A, C)));
  }

  @Test
  void aSecondFounding() {
    var other = new ReplicaId(C, 2, new GroupId(2), copy(C).roster());
    caughtBy(FoundedOnce.class, checker -> checker.onCreated(other, BOARD));
  }

  @Test
  void aRestartedReplicaThatServesTooSoon() {
    record.confirm(1);
    record.tell(checker -> checker.onStarted(C, 2));
    caughtBy(CatchUpFirst.class, checker -> checker.onServing(copy(C), 0));
  }

  @Test
  void aRestartedReplicaThatShowsItsOldState() {
    record.confirm(1);
    record.tell(checker -> checker.onStarted(C, 2));
    Watcher watcher = record.watch(C, OptionalLong.empty(), true);
    caughtBy(CatchUpFirst.class, () -> record.show(watcher, emptyBoard()));
  }

  @Test
  void aMinorityThatIsStillUnsureAfterTwoSeconds() {
    record.tell(checker -> checker.onIsolated(List.of(A, B)));
    record.pass(1_999);
    record.answer(record.send(C, booking(1, 0)), UNKNOWN);
    record.pass(1);
    record.answer(record.send(A, booking(2, 0)), UNKNOWN);
    record.answer(record.send(C, booking(3, 0)), REFUSED);
    caughtBy(MinorityRefuses.class, () -> record.answer(record.send(C, booking(4, 0)), UNKNOWN));
  }

  @Test
  void aMinorityThatConfirmsAResendOfAnEditFromAfterTheCut() {
    record.tell(checker -> checker.onIsolated(List.of(A, B)));
    var edit = record.confirm(1);
    caughtBy(MinorityRefuses.class, () -> record.answer(record.send(C, edit), confirmed(1)));
  }

  @Test
  void aLoneServerThatBlamesAShortTimeout() {
    record.tell(checker -> checker.onIsolated(List.of(A, B)));
    record.pass(2_000);
    Call call = record.send(C, booking(1, 0), 1);
    record.pass(1);
    caughtBy(MinorityRefuses.class, () -> record.answer(call, UNKNOWN));
  }

  @Test
  void anEditAppliedTwice() {
    var edit = record.confirm(1);
    caughtBy(ExactlyOnce.class, () -> record.apply(A, edit, 2));
  }

  @Test
  void aResendThatGetsAnotherOutcome() {
    var edit = record.confirm(1);
    record.answer(record.send(B, edit), confirmed(1));
    caughtBy(ExactlyOnce.class, () -> record.answer(record.send(C, edit), rejected(1, "exists")));
  }

  @Test
  void aConfirmationOfWhatNobodyApplied() {
    caughtBy(ExactlyOnce.class, () -> record.answer(record.send(A, booking(1, 0)), confirmed(1)));
  }

  @Test
  void aRefusedEditThatTakesEffectLater() {
    var edit = booking(1, 0);
    record.answer(record.send(A, edit), REFUSED);
    record.sync(edit, A, B);
    caughtBy(ExactlyOnce.class, () -> record.apply(A, edit, 1));
  }

  @Test
  void aRefusalOfTheOnlyAttemptThatCanHaveTakenEffect() {
    var edit = booking(1, 0);
    Call first = record.send(A, edit);
    record.sync(edit, A, B);
    record.apply(A, edit, 1);
    record.send(B, edit);
    caughtBy(ExactlyOnce.class, () -> record.answer(first, REFUSED));
  }

  @Test
  void aStaleRead() {
    Call concurrent = record.send(C, READ);
    record.confirm(1);
    record.answer(concurrent, new Answer.Found(emptyBoard()));
    caughtBy(
        RealTimeOrder.class,
        () -> record.answer(record.send(C, READ), new Answer.Found(emptyBoard())));
  }

  @Test
  void aReadOlderThanItAskedFor() {
    record.confirm(1);
    record.answer(
        record.send(C, new Request.Read(BOARD, OptionalLong.of(0))),
        new Answer.Found(emptyBoard()));
    Call read = record.send(C, new Request.Read(BOARD, OptionalLong.of(1)));
    caughtBy(RealTimeOrder.class, () -> record.answer(read, new Answer.Found(emptyBoard())));
  }

  @Test
  void aRejectionByAStaleReplica() {
    record.confirm(1);
    record.confirm(2);
    caughtBy(
        RealTimeOrder.class,
        () -> record.answer(record.send(C, booking(3, 1)), rejected(1, "overlap")));
  }

  @Test
  void aRejectionForAFalseReason() {
    record.confirm(1);
    record.answer(record.send(A, booking(2, 1)), rejected(1, "overlap"));
    caughtBy(
        TrueAnswers.class,
        () -> record.answer(record.send(A, booking(3, 5)), rejected(1, "overlap")));
  }

  @Test
  void twoShipsOnOneBerth() {
    record.confirm(1);
    var edit = booking(2, 1);
    record.send(A, edit);
    record.sync(edit, A, B);
    caughtBy(TrueAnswers.class, () -> record.apply(A, edit, 2));
  }

  @Test
  void aReadOfAStateThatNeverWas() {
    record.confirm(1);
    var forged = new Event.Snapshot(BOARD, 1, hash(1), 1, emptyBoard().stateJson(), List.of());
    caughtBy(
        TrueAnswers.class, () -> record.answer(record.send(A, READ), new Answer.Found(forged)));
  }

  @Test
  void aWatcherShownAnotherEditOrView() {
    record.confirm(1);
    Watcher watcher = record.watch(A, OptionalLong.of(0), false);
    caughtBy(TrueAnswers.class, () -> record.show(watcher, event(booking(2, 0), 1)));
    caughtBy(
        TrueAnswers.class, () -> record.show(watcher, new Event.View(BOARD, 1, 0, List.of(A, B))));
  }

  @Test
  void aWatcherShownWhatNoReplicaHasApplied() {
    Watcher watcher = record.watch(A, OptionalLong.of(0), false);
    caughtBy(ReferenceHistory.class, () -> record.show(watcher, event(booking(1, 0), 1)));
  }

  @Test
  void aWatchThatSkipsRepeatsOrGoesBack() {
    var first = record.confirm(1);
    var second = record.confirm(2);
    caughtBy(
        GaplessWatches.class,
        () -> record.show(record.watch(A, OptionalLong.of(0), false), event(second, 2)));
    caughtBy(
        GaplessWatches.class,
        () -> record.show(record.watch(A, OptionalLong.of(1), false), event(first, 1)));
    caughtBy(
        GaplessWatches.class,
        () -> record.show(record.watch(A, OptionalLong.of(1), false), emptyBoard()));
  }

  @Test
  void anEventAfterTheWatchHasEnded() {
    Watcher watcher = record.watch(A, OptionalLong.empty(), false);
    record.tell(checker -> checker.onUnwatched(watcher));
    caughtBy(GaplessWatches.class, () -> record.show(watcher, emptyBoard()));
  }

  @Test
  void aHistoryWithAGap() {
    record.confirm(1);
    var second = record.confirm(2);
    Call history = record.send(A, new Request.History(BOARD, 0, 10));
    caughtBy(
        GaplessWatches.class,
        () -> record.answer(history, new Answer.Edits(List.of(event(second, 2)))));
  }

  @Test
  void aBoardThatGoesMissingAfterItWasAnnounced() {
    caughtBy(
        HonestErrors.class,
        () -> record.answer(record.send(C, READ), invalid(Reason.NO_SUCH_BOARD)));
  }

  @Test
  void anEditThatExpiresEarlyOrIsSettledUnasked() {
    record.pass(299_000);
    caughtBy(
        HonestErrors.class,
        () -> record.answer(record.send(A, booking(1, 0)), invalid(Reason.EXPIRED)));
    caughtBy(
        HonestErrors.class,
        () -> record.answer(record.send(A, booking(2, 0)), invalid(Reason.SETTLED)));
    record.pass(1_000);
    record.answer(record.send(A, booking(3, 0)), invalid(Reason.EXPIRED));
  }

  @Test
  void anAnswerThatComesLateOrNever() {
    Call call = record.send(A, READ);
    record.pass(HandWrittenHistory.TIMEOUT_MILLIS + 10);
    caughtBy(TimelyAnswers.class, checker -> checker.onAtRest(copy(A), 0));
    caughtBy(TimelyAnswers.class, () -> record.answer(call, REFUSED));
  }

  @Test
  void aSecondAnswer() {
    Call call = record.send(A, READ);
    record.answer(call, REFUSED);
    caughtBy(TimelyAnswers.class, () -> record.answer(call, REFUSED));
  }

  private static Answer rejected(long seq, String reason) {
    return new Answer.Rejected(BOARD, seq, reason, "");
  }

  private static Answer invalid(Reason reason) {
    return new Answer.Invalid(reason, "");
  }

  private void caughtBy(Class<? extends Observer> checker, Consumer<Observer> event) {
    caughtBy(checker, () -> record.tell(event));
  }

  private static void caughtBy(Class<? extends Observer> checker, Runnable lie) {
    HandWrittenHistory.caughtBy(checker, lie);
  }
}
