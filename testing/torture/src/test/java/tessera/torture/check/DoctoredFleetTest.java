package tessera.torture.check;

import static tessera.torture.check.SyntheticRecord.ROSTER;
import static tessera.torture.check.SyntheticRecord.SERVERS;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.record.Time.SECOND;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Command;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Entry.Rest;

class DoctoredFleetTest extends DoctoredRecordFixture {
  @Test
  void aResizeThatNeverHappens() {
    s.command(Command.RESIZE, "north", 4);
    s.rest(ROSTER);
    caught(Promise.ROSTERS, "not on 4 servers");
  }

  @Test
  void aDrainedServerThatKeepsAReplica() {
    s.command(Command.DRAIN, "s3", 0);
    s.rest(ROSTER);
    caught(Promise.ROSTERS, "s3 should have left");
  }

  @Test
  void aPinnedBoardThatMovesUnasked() {
    s.command(Command.DRAIN, "s4", 0);
    s.command(Command.UNDRAIN, "s4", 0);
    s.rest(List.of("s1", "s2", "s4"));
    caught(Promise.ROSTERS, "moved unasked");
  }

  @Test
  void aPinnedBoardThatMovesUnaskedAfterAResize() {
    growNorth();
    s.command(Command.RESIZE, "north", 3);
    s.rest(ROSTER);
    s.rest(List.of("s1", "s2", "s4"));
    caught(Promise.ROSTERS, "moved unasked");
  }

  @Test
  void aLocalWatchThatAFormerMemberTakes() {
    growNorth();
    s.command(Command.RESIZE, "north", 3);
    north.install("['s1','s2','s3']");
    s.rest(ROSTER);
    north.entries.add(new Entry.Watch(9, "s4", true, 0, ++s.now));
    north.entries.add(new Entry.WatchAnswer(9, s.exchange("s4", 0, json("{'status':'ok'}"))));
    north.entries.add(new Entry.WatchEnd(9, true, ++s.now));
    caught(Promise.WATCH, "with the roster");
  }

  @Test
  void aDeadServerThatStaysInTheDirectory() {
    s.run.add(
        new Rest(s.now, Map.of(Rest.DIRECTORY, new Entry.RosterAtRest(ROSTER, 1)), List.of("s2")));
    caught(Promise.ROSTERS, "s2 should have left");
  }

  @Test
  void aMajorityOfTheFormerRosterOnly() {
    growNorth();
    north.install("['s1','s2']");
    caught(Promise.VIEWS, "no majority");
  }

  @Test
  void aSideThatWasAMajorityBeforeTheBoardGrew() {
    growNorth();
    s.fault(Fault.PARTITION, List.of("s1", "s2"), () -> s.confirm("s1", s.booking(north)));
    caught(Promise.MINORITY, "during the partition");
  }

  @Test
  void aSideThatWasAMajorityBeforeTheBoardMoved() {
    s.command(Command.DRAIN, "s2", 0);
    north.install("['s1','s3','s4']");
    s.rest(List.of("s1", "s3", "s4"));
    s.fault(Fault.PARTITION, List.of("s1", "s2"), () -> s.confirm("s1", s.booking(north)));
    s.rest(List.of("s1", "s3", "s4"));
    caught(Promise.MINORITY, "during the partition");
  }

  @Test
  void aTokenThatLeavesTheView() {
    north.report("s1").put("sequencer", "s1");
    north.report("s1").put("sequencer", "s4");
    caught(Promise.TOKEN, "left the view");
  }

  @Test
  void anEditOnADeletedBoard() {
    s.delete(north, 0, 1, 2);
    s.confirm("s1", s.booking(north));
    caught(Promise.DELETION, "decided");
  }

  @Test
  void aReadOfADeletedBoard() {
    s.delete(north, 0, 1, 2);
    north.read("s1");
    caught(Promise.DELETION, "served");
  }

  @Test
  void aWatcherNotToldOfADeletion() {
    s.delete(north, 0, 1);
    caught(Promise.DELETION, "never told");
  }

  @Test
  void aBoardDeniedBeforeItsDeletion() {
    s.send("s1", s.booking(north), answer("invalid", "no_such_board"));
    s.delete(north, 0, 1, 2);
    caught(Promise.FOUNDING, "existing board");
  }

  @Test
  void aBoardMadeAgainAfterItsDeletion() {
    s.delete(south, 0, 1, 2);
    south.put();
    caught(Promise.DELETION, "made again");
  }

  @Test
  void aMoveHalvedByADeletion() {
    var move = s.booking(north, south);
    s.send("s1", move, answer("unknown", ""));
    north.apply(move);
    s.delete(south, 0, 1, 2);
    caught(Promise.ATOMIC, "is not on all");
  }

  @Test
  void anEndWithoutACause() {
    north.tell(0, json("{'type':'ended'}"));
    caught(Promise.ENDED, "lived on");
  }

  @Test
  void anEventAfterTheEnd() {
    s.delete(north, 0, 1, 2);
    north.tell(0, json("{'type':'live'}"));
    caught(Promise.ENDED, "went on after");
  }

  @Test
  void aRemovedServerThatIsReady() {
    s.removed(200, "[]", "s1");
    caught(Promise.REMOVAL, "is ready");
  }

  @Test
  void aRemovedServerThatKeepsAReplica() {
    s.removed(503, "[{'board':'north'}]", "s1");
    caught(Promise.REMOVAL, "keeps replicas");
  }

  @Test
  void aRemovedServerThatIsStillListed() {
    s.removed(503, "[]", "s4");
    caught(Promise.REMOVAL, "still told");
  }

  @Test
  void anUnsafeCommandAccepted() {
    s.run.add(
        new Entry.Unsafe("a drain", List.of(409), s.exchange("s1", 200, json("{'message':'…'}"))));
    caught(Promise.UNSAFE, "should get");
  }

  @Test
  void aStalledBoardLeftOutOfTheStatus() {
    s.rest(ROSTER);
    s.status(List.of("s2", "s3"), List.of());
    caught(Promise.STATUS, "waits for []");
  }

  @Test
  void aStatusThatBlamesARunningServer() {
    s.rest(ROSTER);
    s.status(List.of("s3"), List.of("s2"), "s1", "s3");
    caught(Promise.STATUS, "waits for [s1, s3]");
  }

  @Test
  void aStatusThatNeedsTheDirectory() {
    s.run.add(
        new Entry.Status(
            List.of(), List.of(), s.exchange("s4", 503, answer("refused", "no_majority"))));
    caught(Promise.STATUS, "no status");
  }

  @Test
  void aWorkingBoardCalledStalled() {
    s.rest(ROSTER);
    s.status(List.of("s3"), List.of(), "s3");
    caught(Promise.MAJORITY_WORKS, "with only [s3] dead");
  }

  @Test
  void aTrialVouchThatIsApplied() {
    s.vouch(true, () -> {}, () -> {});
    caught(Promise.VOUCH, "should only tell");
  }

  @Test
  void aBoardThatDoesNotWaitForTheVouch() {
    s.vouch(false, () -> s.confirm("s1", s.booking(north)), () -> {});
    caught(Promise.VOUCH, "unvouched");
  }

  @Test
  void aVouchThatDoesNotHelp() {
    s.vouch(false, () -> {}, () -> {});
    caught(Promise.VOUCH_WORKS, "confirmed nothing");
  }

  @Test
  void anEditRefusedDuringADrain() {
    s.fault(
        Fault.DRAIN,
        List.of("s4"),
        () -> s.send("s1", s.booking(north), answer("refused", "catching_up")));
    caught(Promise.CALM_DRAIN, "during the drain");
  }

  @Test
  void aRestartedServerThatWaitsForTheDirectory() {
    s.rest(ROSTER);
    s.fault(
        Fault.NO_DIRECTORY,
        List.of("s3"),
        () -> {
          s.fault(Fault.KILL, List.of("s4"), () -> {});
          s.now += 9 * SECOND;
          for (int i = 0; i < 5; i++) {
            s.confirm("s1", s.booking(north));
            s.send("s4", s.booking(north), answer("refused", "catching_up"));
          }
        });
    caught(Promise.NO_DIRECTORY, "such as [s4");
  }

  private void growNorth() {
    s.command(Command.RESIZE, "north", 4);
    north.install("['s1','s2','s3','s4']");
    s.rest(SERVERS);
  }
}
