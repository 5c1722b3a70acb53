package tessera.sim.check;

import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.BOARD;
import static tessera.sim.check.HandWrittenHistory.C;
import static tessera.sim.check.HandWrittenHistory.booking;
import static tessera.sim.check.HandWrittenHistory.caughtBy;
import static tessera.sim.check.HandWrittenHistory.confirmed;
import static tessera.sim.check.HandWrittenHistory.copy;
import static tessera.sim.check.HandWrittenHistory.event;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Request;
import tessera.base.Member;
import tessera.group.api.Configuration;
import tessera.group.api.Decree;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Tests the checkers on an accepted loss. One edit was confirmed before it, and its survivor A has
 * then applied one more from its log.
 */
final class NumbersAfterALossTest {
  private static final long OFFSET = 1_000;
  private static final long FIRST = (1L << 40) + OFFSET;
  private static final Roster ISSUED =
      Roster.issued(1, List.of(A), new Decree(0, OFFSET, 1, 0, List.of(B, C)));

  private final HandWrittenHistory record = new HandWrittenHistory();
  private final Request.Edit certain = record.confirm(1);
  private final Request.Edit uncertain = booking(2, 2);

  NumbersAfterALossTest() {
    record.answer(record.send(A, uncertain), new Answer.Unknown(""));
    record.sync(uncertain, A);
    record.tell(checker -> checker.onEraIssued(copy(A).group(), ISSUED));
    record.tell(checker -> checker.onBelieves(copy(A), ISSUED));
    record.apply(A, uncertain, 2);
  }

  @Test
  void anEditThatIsConfirmedUnderItsFormerNumber() {
    beginEra(1, FIRST + 2);
    record.answer(record.send(A, certain), confirmed(1));
    record.answer(record.send(A, uncertain), confirmed(FIRST + 1));
    caughtBy(OneEditPerSeq.class, () -> record.answer(record.send(A, uncertain), confirmed(2)));
  }

  @Test
  void anEditThatIsConfirmedUnderTheNumberOfTheRenewal() {
    beginEra(1, FIRST + 2);
    caughtBy(
        ExactlyOnce.class, () -> record.answer(record.send(A, uncertain), confirmed(FIRST + 2)));
  }

  @Test
  void aRejectionUnderAFormerNumber() {
    beginEra(1, FIRST + 2);
    record.answer(record.send(A, booking(3, 2)), overlapAt(FIRST + 1));
    caughtBy(OneEditPerSeq.class, () -> record.answer(record.send(A, booking(4, 2)), overlapAt(2)));
  }

  @Test
  void aPageOfHistoryUnderTheFormerNumbers() {
    beginEra(1, FIRST + 2);
    page(1, event(uncertain, 2).at(FIRST + 1));
    page(FIRST, event(uncertain, 2).at(FIRST + 1));
    caughtBy(OneEditPerSeq.class, () -> page(1, event(uncertain, 2)));
  }

  @Test
  void aPageOfHistoryThatLeavesOutTheEditBeforeTheJump() {
    beginEra(1, FIRST + 2);
    caughtBy(GaplessWatches.class, () -> page(0, event(uncertain, 2).at(FIRST + 1)));
  }

  @Test
  void aWatcherThatIsShownAnEditBeforeTheEraHasBegun() {
    Watcher watcher = record.watch(A, OptionalLong.of(1), false);
    caughtBy(OneEditPerSeq.class, () -> record.show(watcher, event(uncertain, 2)));
  }

  @Test
  void anEraThatGivesTheEditNoNewNumber() {
    caughtBy(ReferenceHistory.class, () -> beginEra(1, FIRST));
  }

  @Test
  void anEraThatLeavesOutItsOffset() {
    caughtBy(ReferenceHistory.class, () -> beginEra(1, FIRST - OFFSET + 2));
  }

  /** Nothing is known of the board here but what its clients saw, as when it has two sides. */
  @Test
  void oneSeqForTwoEditsInAnAnswerAnEventOrAPage() {
    var checker = new OneEditPerSeq(new ReferenceHistory());
    var watcher = new Watcher(1, B, BOARD, OptionalLong.of(0), false);
    var page = new Call(1, B, new Request.History(BOARD, 0, 1), 0, 1);
    checker.onAnswered(new Call(2, A, certain, 0, 1), confirmed(1));
    checker.onShown(watcher, event(certain, 1));
    checker.onOrderDestroyed(copy(A).group(), 1, 0);

    caughtBy(
        OneEditPerSeq.class,
        () -> checker.onAnswered(new Call(3, B, uncertain, 0, 1), confirmed(1)));
    caughtBy(OneEditPerSeq.class, () -> checker.onShown(watcher, event(uncertain, 1)));
    caughtBy(
        OneEditPerSeq.class,
        () -> checker.onAnswered(page, new Answer.Edits(List.of(event(uncertain, 1)))));
  }

  private void beginEra(long certainSeq, long seq) {
    var view =
        new View(2, List.of(new Member(A, 1)), Configuration.of(ISSUED), 1, certainSeq, false);
    record.tell(checker -> checker.onEraBegun(copy(A), view, 2, seq));
  }

  private void page(long after, Event.Edit shown) {
    record.answer(
        record.send(A, new Request.History(BOARD, after, 10)), new Answer.Edits(List.of(shown)));
  }

  private static Answer overlapAt(long seq) {
    return new Answer.Rejected(BOARD, seq, "overlap", "");
  }
}
