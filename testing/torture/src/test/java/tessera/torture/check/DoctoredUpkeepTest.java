package tessera.torture.check;

import static tessera.torture.check.Promise.BACKUP;
import static tessera.torture.check.Promise.HAND_OVER;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.record.Time.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;

class DoctoredUpkeepTest extends DoctoredRecordFixture {
  @Test
  void aBackupWithoutAConfirmedEdit() {
    s.confirm("s1", s.booking(north));
    s.backUp(0, 0);
    caught(BACKUP, "lacks ines");
  }

  @Test
  void aBackupWithHalfAMove() {
    var move = s.booking(north, south);
    s.send("s1", move, answer("unknown", ""));
    north.apply(move);
    s.backUp(1, 0);
    south.apply(move);
    caught(BACKUP, "splits");
  }

  @Test
  void aBackupWithoutABoard() {
    s.backUp(0, 0);
    south.entries.removeIf(Entry.Restored.class::isInstance);
    caught(BACKUP, "lacks the board");
  }

  @Test
  void aBackupWithAnotherState() {
    s.confirm("s1", s.booking(north));
    s.backUp(1, 0).set("state", north.states.get(0).toJson());
    caught(Promise.PLAN, "RESTORED");
  }

  @Test
  void aBackupThatFailsForNoFault() {
    s.run.add(new Entry.NoBackup(s.now, ++s.now, false, "out of luck"));
    caught(BACKUP, "out of luck");
  }

  @Test
  void aShedEditThatIsApplied() {
    var edit = s.booking(north);
    s.send("s1", edit, answer("refused", "overloaded"));
    north.apply(edit);
    caught(Promise.OVERLOAD, "applied");
  }

  @Test
  void anEditRefusedElsewhereWhileAServerStops() {
    stopOf("s4", 2 * SECOND, "s1", "refused");
    caught(HAND_OVER, "during the stop");
  }

  @Test
  void aServerThatGivesNoNotice() {
    stopOf("s4", 0, "s4", "refused");
    caught(HAND_OVER, "during the stop");
  }

  @Test
  void aServerThatLeavesAnEditUnknown() {
    stopOf("s4", 2 * SECOND, "s4", "unknown");
    caught(HAND_OVER, "during the stop");
  }

  @Test
  void aServerThatDoesNotStop() {
    s.run.add(new Entry.Stopped("s4", s.now, RunContext.NEVER));
    caught(HAND_OVER, "did not in time");
  }

  @Test
  void anEditRefusedDuringARotation() {
    s.fault(
        Fault.ROTATION,
        List.of(),
        () -> s.send("s1", s.booking(north), answer("refused", "no_majority")));
    caught(Promise.CALM_ROTATION, "during the rotation");
  }

  @Test
  void aCopyLeftUnknownThoughItWasNotSettled() {
    var edit = s.booking(north);
    s.fault(
        Fault.DRAIN,
        List.of("s4"),
        () -> s.send("s1", edit, () -> s.confirm("s2", edit), answer("unknown", "")));
    caught(Promise.CALM_DRAIN, "during the drain");
  }

  @Test
  void anEditLeftUnknownAndThenGivenUp() {
    var edit = s.booking(north).put("settled", 1);
    s.fault(Fault.DRAIN, List.of("s4"), () -> s.send("s1", edit, answer("unknown", "")));
    caught(Promise.CALM_DRAIN, "during the drain");
  }

  @Test
  void aCopyThatRanOutOfTimeThoughItsResendWasSettled() {
    s.overtakeDuringADrain(5 * SECOND);
    caught(Promise.CALM_DRAIN, "during the drain");
  }

  private void stopOf(String leaver, long after, String asked, String status) {
    s.fault(
        Fault.STOP,
        List.of(leaver),
        () -> {
          s.now += after;
          s.send(asked, s.booking(north), answer(status, "catching_up"));
        });
  }
}
