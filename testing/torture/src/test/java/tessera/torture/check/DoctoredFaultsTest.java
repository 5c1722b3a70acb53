package tessera.torture.check;

import static tessera.torture.check.Promise.ANSWER_TIME;
import static tessera.torture.check.Promise.CATCH_UP;
import static tessera.torture.check.Promise.COMPLETE;
import static tessera.torture.check.Promise.MAJORITY_WORKS;
import static tessera.torture.check.Promise.MINORITY;
import static tessera.torture.check.Promise.RECOVERY;
import static tessera.torture.check.Promise.REFUSAL_TIME;
import static tessera.torture.check.Promise.STALL_NOTICE;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.record.Time.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Exchange;

class DoctoredFaultsTest extends DoctoredRecordFixture {
  @Test
  void aMinorityThatConfirms() {
    s.fault(Fault.PARTITION, List.of("s3", "s4"), () -> s.confirm("s4", s.booking(north)));
    caught(MINORITY, "during the partition");
  }

  @Test
  void aMinorityThatServesADefaultRead() {
    s.fault(Fault.PARTITION, List.of("s3"), () -> north.read("s3"));
    caught(MINORITY, "was served");
  }

  @Test
  void aWipedDiskThatMakesAMajority() {
    confirmBehindAPartitionAfter(Fault.WIPE);
    caught(CATCH_UP, "during the partition");
  }

  @Test
  void anOldDiskThatMakesAMajority() {
    confirmBehindAPartitionAfter(Fault.OLD_DISK);
    caught(CATCH_UP, "during the partition");
  }

  @Test
  void aMinorityThatDoesNotRefuse() {
    s.fault(
        Fault.PARTITION,
        List.of("s3"),
        () -> {
          s.now += 4 * SECOND;
          s.send("s3", s.booking(north), () -> s.now += 5 * SECOND, answer("unknown", ""));
        });
    caught(REFUSAL_TIME, "unknown");
  }

  @Test
  void aMinorityThatDoesNotRefuseJustAfterTwoSeconds() {
    leaveUnknownJustAfterTwoSeconds(north);
    caught(REFUSAL_TIME, "unknown");
  }

  @Test
  void aMinorityThatDoesNotRefuseAMultiBoardEdit() {
    leaveUnknownJustAfterTwoSeconds(north, south);
    caught(REFUSAL_TIME, "unknown");
  }

  private void leaveUnknownJustAfterTwoSeconds(SyntheticRecord.Board... boards) {
    s.fault(
        Fault.PARTITION,
        List.of("s3"),
        () -> {
          s.now += 2 * SECOND;
          s.send("s3", s.booking(boards), answer("unknown", ""));
        });
  }

  @Test
  void aTornDiskThatMakesAMajority() {
    confirmBehindAPartitionAfter(Fault.TORN_WRITE);
    caught(CATCH_UP, "during the partition");
  }

  @Test
  void aServerThatRefusesForJustOverThreeSeconds() {
    for (int i = 0; i < 5; i++) {
      s.now += 3 * SECOND / 4;
      s.send("s2", s.booking(north), answer("refused", "catching_up"));
    }
    caught(Promise.REFUSALS_END, "refused 5 edits in a row");
  }

  @Test
  void aRefusalThatDoesNotSayWhenToRetry() {
    s.send("s2", s.booking(north), answer("refused", "overloaded")).remove("retryAfterMs");
    caught(Promise.ANSWERS, "lacks retryAfterMs");
  }

  @Test
  void anAnswerThatIsHalfASecondLate() {
    s.send("s1", s.booking(north), () -> s.now += 11 * SECOND / 2, answer("unknown", ""));
    caught(ANSWER_TIME, "allowed 5000 ms");
  }

  @Test
  void aStatusThatTakesFourSeconds() {
    var slow = new Exchange("s1", s.now, s.now + 4 * SECOND, 200, json("{}"));
    s.run.add(new Entry.Status(List.of(), List.of(), slow));
    caught(ANSWER_TIME, "allowed 3000 ms");
  }

  @Test
  void aCommandThatTakesSixSeconds() {
    var slow = new Exchange("s1", s.now, s.now + 6 * SECOND, 200, json("{}"));
    s.run.add(new Entry.Command(Entry.Command.UNDRAIN, "s4", 0, slow));
    caught(ANSWER_TIME, "allowed 5000 ms");
  }

  @Test
  void aWatcherLeftInTheDark() {
    s.fault(Fault.PARTITION, List.of("s3"), () -> s.now += 5 * SECOND + 1);
    caught(STALL_NOTICE, "was not told");
  }

  @Test
  void aServerThatGoesOnRefusingAfterTheFault() {
    s.fault(Fault.PARTITION, List.of("s3"), () -> s.now += SECOND);
    refuseForSevenSecondsWhileAnotherConfirms();
    caught(Promise.REFUSALS_END, "refused 8 edits in a row");
  }

  @Test
  void oneServerOfTheMajorityThatRefuses() {
    s.rest(SyntheticRecord.ROSTER);
    s.fault(Fault.KILL, List.of("s3"), this::refuseForSevenSecondsWhileAnotherConfirms);
    caught(Promise.REFUSALS_END, "refused 8 edits in a row");
  }

  @Test
  void aServerThatRefusesWhileAnotherStarts() {
    s.rest(SyntheticRecord.ROSTER);
    s.fault(Fault.KILL, List.of("s3"), () -> s.now += SECOND);
    refuseForSevenSecondsWhileAnotherConfirms();
    caught(Promise.REFUSALS_END, "refused 8 edits in a row");
  }

  @Test
  void aServerThatRefusesThoughItsStartIsOver() {
    s.rest(SyntheticRecord.ROSTER);
    s.fault(Fault.KILL, List.of("s2"), () -> s.now += SECOND);
    s.run.add(new Entry.Mark(Entry.Stage.WHOLE, ++s.now));
    refuseForSevenSecondsWhileAnotherConfirms();
    caught(Promise.REFUSALS_END, "refused 8 edits in a row");
  }

  @Test
  void aBoardThatWaitsForTheStartOfAServerThatDoesNotHoldIt() {
    s.rest(SyntheticRecord.ROSTER);
    s.restartUnseen("s1");
    s.restartUnseen("s3");
    s.now += 9 * SECOND;
    s.restartUnseen("s4");
    refuseForSevenSecondsWhileAnotherConfirms();
    caught(Promise.REFUSALS_END, "refused 8 edits in a row");
  }

  private void refuseForSevenSecondsWhileAnotherConfirms() {
    for (int i = 0; i < 8; i++) {
      s.now += SECOND;
      s.send("s2", s.booking(north), answer("refused", "catching_up"));
      s.confirm("s1", s.booking(north));
    }
  }

  @Test
  void aMajorityThatStops() {
    s.fault(
        Fault.KILL,
        List.of("s3"),
        () -> {
          s.now += 4 * SECOND;
          for (int i = 0; i < 5; i++) {
            s.send("s1", s.booking(north), answer("refused", "no_majority"));
          }
        });
    caught(MAJORITY_WORKS, "decided none of 5");
  }

  @Test
  void aLateAnswerWhileAnotherServerWasPaused() {
    s.fault(
        Fault.PAUSE,
        List.of("s2"),
        () -> s.send("s1", s.booking(north), () -> s.now += 7 * SECOND, answer("unknown", "")));
    caught(ANSWER_TIME, "allowed 5000 ms");
  }

  @Test
  void anIgnoredTimeout() {
    s.send(
        "s1",
        s.booking(north).put("timeoutMs", 200),
        () -> s.now += 2 * SECOND,
        answer("unknown", ""));
    caught(ANSWER_TIME, "allowed 200 ms");
  }

  @Test
  void aServerThatDiedByItself() {
    s.run.add(new Entry.Exit("s2", 1, s.now));
    caught(RECOVERY, "ended by itself");
  }

  @Test
  void anEditThatNeverEnded() {
    s.run.add(new Entry.Stuck("open edits", s.now));
    caught(RECOVERY, "gave up waiting");
  }

  @Test
  void aBoardThatTakesNoMoreEdits() {
    s.end();
    north.entries.removeIf(entry -> entry instanceof Entry.Attempt);
    caught(RECOVERY, "confirmed no new edit");
  }

  @Test
  void aServerThatServesNoMoreReads() {
    s.end();
    north.entries.removeIf(
        entry -> entry instanceof Entry.Read read && read.exchange().server().equals("s4"));
    caught(RECOVERY, "s4 served no default read");
  }

  @Test
  void aReplicaThatNeverRejoins() {
    s.end();
    north.report("s2").put("status", "joining");
    caught(RECOVERY, "not a member");
  }

  @Test
  void aWatcherThatStaysStalled() {
    north.tell(0, json("{'type':'stalled'}"));
    caught(RECOVERY, "never became live");
  }

  @Test
  void aWatcherThatStaysBehind() {
    s.end();
    north.entries.removeIf(entry -> entry instanceof Entry.Event event && event.watch() == 1);
    caught(RECOVERY, "stopped at seq 0 of 1");
  }

  @Test
  void aRunThatWasCutShort() {
    s.end();
    s.run.remove(s.run.size() - 1);
    caught(COMPLETE, "did not finish");
  }

  private void confirmBehindAPartitionAfter(String swap) {
    s.fault(
        Fault.PARTITION,
        List.of("s2", "s3"),
        () -> s.fault(swap, List.of("s2"), () -> s.confirm("s3", s.booking(north))));
  }
}
