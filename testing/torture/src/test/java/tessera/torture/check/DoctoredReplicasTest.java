package tessera.torture.check;

import static tessera.torture.check.Promise.AT_LEAST;
import static tessera.torture.check.Promise.COMPLETE;
import static tessera.torture.check.Promise.FOUNDING;
import static tessera.torture.check.Promise.FRESH_READS;
import static tessera.torture.check.Promise.HASH;
import static tessera.torture.check.Promise.HISTORY;
import static tessera.torture.check.Promise.HISTORY_END;
import static tessera.torture.check.Promise.ONE_ORDER;
import static tessera.torture.check.Promise.PLAN;
import static tessera.torture.check.Promise.VIEWS;
import static tessera.torture.check.Promise.WATCH;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.book;
import static tessera.torture.check.SyntheticRecord.json;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tessera.torture.record.Json;
import tools.jackson.databind.node.ObjectNode;

class DoctoredReplicasTest extends DoctoredRecordFixture {
  @Test
  void replicasThatDisagreeOnAnEdit() {
    deliver().get(2).put("n", 77);
    caught(ONE_ORDER, "two accounts");
  }

  @Test
  void replicasThatDisagreeOnAHash() {
    deliver().get(2).put("hash", "other");
    caught(ONE_ORDER, "two accounts");
  }

  @Test
  void aReplicaThatReportsAnotherHash() {
    deliver();
    north.report("s2").put("hash", "other");
    caught(ONE_ORDER, "differ in their hashes");
  }

  @Test
  void aHashThatMissesAChange() {
    String before = Json.text(north.read("s1"), "hash");
    deliver().forEach(event -> event.put("hash", before));
    caught(HASH, "share the hash");
  }

  @Test
  void aHashThatDependsOnThePast() {
    north.read("s1").put("hash", "newborn");
    s.confirm("s1", s.draft(book("a", 50), north));
    s.confirm("s1", s.draft("{'op':'cancel','id':'a'}", north));
    caught(HASH, "are equal");
  }

  @Test
  void aStateThatTheEditsDoNotMake() {
    deliver();
    ((ObjectNode) north.read("s2").at("/state/calls/c1")).put("version", 9);
    caught(PLAN, "not the state");
  }

  @Test
  void anEditDeliveredInTwoViews() {
    deliver().get(1).put("view", 2);
    caught(VIEWS, "in two views");
  }

  @Test
  void aViewThatBeginsAtTwoPlaces() {
    deliver();
    north.install("['s1','s2']").get(1).put("seq", 0);
    caught(VIEWS, "begins after seq");
  }

  @Test
  void aViewWithTwoMemberships() {
    north.install("['s1','s2']").get(1).putArray("members").add("s2").add("s3");
    caught(VIEWS, "view 2 holds");
  }

  @Test
  void aViewOfAMinority() {
    north.install("['s1']");
    caught(VIEWS, "no majority");
  }

  @Test
  void anEditOfTheOldViewAfterTheNew() {
    north.install("['s1','s2']");
    deliver().forEach(event -> event.put("view", 1));
    caught(VIEWS, "cannot begin between");
  }

  @Test
  void aReadFromAViewThatHadEnded() {
    north.install("['s1','s2']");
    deliver();
    north.read("s3").put("view", 1);
    caught(VIEWS, "cannot lie between");
  }

  @Test
  void aStaleDefaultRead() {
    s.confirm("s1", s.booking(north));
    north.read("s3", 0, Json.ABSENT);
    caught(FRESH_READS, "lacks seq 1");
  }

  @Test
  void aDefaultReadThatGoesBackOnAnother() {
    deliver();
    north.read("s1");
    north.read("s3", 0, Json.ABSENT);
    caught(FRESH_READS, "lacks seq 1");
  }

  @Test
  void aReadOlderThanAsked() {
    deliver();
    north.read("s3", 0, 1);
    caught(AT_LEAST, "asked for 1");
  }

  @Test
  void aGapInAWatch() {
    deliver();
    north.entries.removeIf(entry -> entry instanceof Entry.Event event && event.watch() == 1);
    caught(WATCH, "went from seq 0 to 2");
  }

  @Test
  void aRepeatInAWatch() {
    north.tell(0, deliver().get(0));
    caught(WATCH, "went from seq 1 to 1");
  }

  @Test
  void aSnapshotThatGoesBack() {
    deliver();
    north.tell(0, north.shown(0).put("type", "snapshot"));
    caught(WATCH, "went back");
  }

  @Test
  void anEventAfterUnwatch() {
    north.entries.add(new Entry.WatchEnd(0, true, s.now));
    caught(WATCH, "after unwatch");
  }

  @Test
  void aLocalWatchOffTheRoster() {
    north.entries.add(new Entry.Watch(9, "s4", true, 0, s.now));
    north.entries.add(new Entry.WatchAnswer(9, s.exchange("s4", 0, json("{'status':'ok'}"))));
    caught(WATCH, "with the roster");
  }

  @Test
  void historyThatIsGone() {
    deliver();
    north.gone(0);
    caught(HISTORY, "has left the history");
  }

  @Test
  void historyWithAHole() {
    deliver();
    deliver();
    north.page(0, 5, north.history.subList(1, 2));
    caught(HISTORY, "not up to 5 edits");
  }

  @Test
  void historyThatEndsBeforeAConfirmedEdit() {
    s.confirm("s1", s.booking(north));
    s.confirm("s1", s.booking(north));
    north.page(1, 5, List.of());
    caught(HISTORY_END, "is empty in spite of seq 2");
  }

  @Test
  void aSeqThatNobodyWasShown() {
    s.confirm("s1", s.booking(north));
    north.entries.removeIf(entry -> entry instanceof Entry.Event);
    caught(COMPLETE, "seq 1 of 2");
  }

  @Test
  void aBoardDenied() {
    north.entries.add(
        new Entry.Read(Json.ABSENT, s.exchange("s2", 404, answer("invalid", "no_such_board"))));
    caught(FOUNDING, "existing board");
  }

  @Test
  void aBoardMadeTwice() {
    north.entries.add(
        new Entry.Creation(json(SyntheticRecord.SETTINGS), s.exchange("s2", 201, json("{}"))));
    caught(FOUNDING, "made twice");
  }

  @Test
  void rivalSettingsAccepted() {
    var rival = json(SyntheticRecord.SETTINGS).put("replicas", 4);
    north.entries.add(new Entry.Creation(rival, s.exchange("s2", 200, json("{}"))));
    caught(FOUNDING, "with other settings");
  }

  @Test
  void aPinnedBoardPlacedElsewhere() {
    north.entries.add(new Entry.Roster(List.of("s1", "s2", "s4"), s.now));
    caught(FOUNDING, "placed on");
  }

  /** Applies an edit whose client never hears of it, and gives each replica's event. */
  private List<ObjectNode> deliver() {
    var edit = s.booking(north);
    s.send("s1", edit, answer("unknown", ""));
    return north.apply(edit);
  }
}
