package tessera.torture.check;

import static tessera.torture.check.Promise.ATOMIC;
import static tessera.torture.check.Promise.FOUNDING;
import static tessera.torture.check.Promise.NO_CYCLE;
import static tessera.torture.check.Promise.PENDING;
import static tessera.torture.check.Promise.PENDING_TRUE;
import static tessera.torture.check.Promise.REJECTIONS;
import static tessera.torture.check.Promise.WHOLE_MOVES;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.check.SyntheticRecord.rejection;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class DoctoredMovesTest extends DoctoredRecordFixture {
  @Test
  void halfAMove() {
    north.apply(underWay(north, south));
    caught(ATOMIC, "is not on all of");
  }

  @Test
  void aMoveRejectedForADeletionThatNobodyAskedFor() {
    s.send("s1", s.booking(north, south), rejection("no_such_board", south, 0));
    caught(FOUNDING, "an existing board");
  }

  @Test
  void aMoveRejectedForAQuotaThatNobodyHasSet() {
    s.send("s1", s.booking(north, south), rejection("over_quota", south, 0));
    caught(REJECTIONS, "true reasons");
  }

  @Test
  void aMoveThatHidesItsOtherBoard() {
    var move = underWay(north, south);
    north.apply(move).forEach(event -> event.remove("with"));
    south.apply(move);
    caught(ATOMIC, "claims to go with []");
  }

  @Test
  void twoMovesInOppositeOrders() {
    var first = underWay(north, south);
    var second = underWay(north, south);
    List.of(first, second).forEach(north::apply);
    List.of(second, first).forEach(south::apply);
    caught(NO_CYCLE, "in a ring");
  }

  @Test
  void aCycleOverThreeBoardsThoughEachPairAgrees() {
    var northSouth = underWay(north, south);
    var southEast = underWay(south, s.east);
    var eastNorth = underWay(s.east, north);
    List.of(northSouth, southEast).forEach(south::apply);
    List.of(southEast, eastNorth).forEach(s.east::apply);
    List.of(eastNorth, northSouth).forEach(north::apply);
    caught(NO_CYCLE, "in a ring");
  }

  @Test
  void aCutThroughAMove() {
    var move = underWay(north, south);
    north.apply(move);
    s.cut(1, 0);
    south.apply(move);
    caught(WHOLE_MOVES, "splits");
  }

  @Test
  void aDefaultReadThatLacksTheOtherHalf() {
    var move = underWay(north, south);
    north.apply(move);
    north.read("s1", 1, 0);
    south.read("s2");
    south.apply(move);
    caught(WHOLE_MOVES, "on south");
  }

  @Test
  void aHoldThatNobodyAskedFor() {
    north
        .read("s1")
        .putArray("pending")
        .add(json("{'subject':'ines','client':'k','n':9,'ops':[]}"));
    caught(PENDING, "no multi-board edit under way");
  }

  @Test
  void aHoldOfAMoveThatIsApplied() {
    var move = s.booking(north, south);
    s.confirm("s1", move);
    north.listAsPending(north.read("s1"), move);
    caught(PENDING_TRUE, "lists as pending the applied [seq 1");
  }

  @Test
  void aSnapshotThatHoldsAMoveThatItContains() {
    var move = s.booking(north, south);
    s.confirm("s1", move);
    north.listAsPending(north.tell(0, north.shown(1).put("type", "snapshot")), move);
    caught(PENDING_TRUE, "[SNAPSHOT via s1");
  }

  @Test
  void aHoldThatNeverDrains() {
    s.end();
    north.report("s1").put("pending", 1);
    caught(PENDING, "still holds");
  }

  private ObjectNode underWay(SyntheticRecord.Board... boards) {
    var move = s.booking(boards);
    s.send("s1", move, answer("unknown", ""));
    return move;
  }
}
