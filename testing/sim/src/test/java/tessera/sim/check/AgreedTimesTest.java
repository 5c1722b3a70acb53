package tessera.sim.check;

import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.BOARD;
import static tessera.sim.check.HandWrittenHistory.caughtBy;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Event;

/** Tests the checker of edits' times on hand-written histories. */
final class AgreedTimesTest {
  private static final long NOON = HonestErrors.EPOCH_MILLIS;
  private static final long NO_TIME = 0;

  private final HandWrittenHistory record = new HandWrittenHistory();
  private final Watcher watcher = record.watch(A, OptionalLong.of(0), false);
  private int seq;

  @Test
  void anEditWithoutATimeLongAfterTheClocksWerePutRight() {
    setClockOfB(5_000);
    showNextEdit(NO_TIME);
    setClockOfB(0);
    record.pass(60_000);
    caughtBy(AgreedTimes.class, () -> showNextEdit(NO_TIME));
  }

  @Test
  void anEditWithoutATimeBesideAClockThatIsBarelyWrong() {
    setClockOfB(100);
    caughtBy(AgreedTimes.class, () -> showNextEdit(NO_TIME));
  }

  @Test
  void aTimeThatGoesBackAcrossAnEditWithoutOne() {
    setClockOfB(5_000);
    showNextEdit(NOON);
    showNextEdit(NO_TIME);
    caughtBy(AgreedTimes.class, () -> showNextEdit(NOON - 1));
  }

  private void setClockOfB(long offsetMillis) {
    record.tell(checker -> checker.onClockSet(B, offsetMillis));
  }

  private void showNextEdit(long time) {
    seq++;
    Event.Edit it = HandWrittenHistory.event(record.confirm(seq), seq);
    record.show(
        watcher,
        new Event.Edit(
            BOARD,
            seq,
            it.hash(),
            1,
            it.subject(),
            it.client(),
            seq,
            it.opsJson(),
            List.of(),
            time));
  }
}
