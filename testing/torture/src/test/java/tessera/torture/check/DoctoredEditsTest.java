package tessera.torture.check;

import static tessera.torture.check.Promise.ANSWERS;
import static tessera.torture.check.Promise.DURABLE;
import static tessera.torture.check.Promise.EXACTLY_ONCE;
import static tessera.torture.check.Promise.EXPIRY;
import static tessera.torture.check.Promise.NO_EFFECT;
import static tessera.torture.check.Promise.PLAN;
import static tessera.torture.check.Promise.REAL_TIME;
import static tessera.torture.check.Promise.REJECTIONS;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.book;
import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.check.SyntheticRecord.rejection;

import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tools.jackson.databind.node.ObjectNode;

class DoctoredEditsTest extends DoctoredRecordFixture {
  @Test
  void aConfirmedEditThatAnotherReplaced() {
    s.send("s1", s.booking(north), json("{'status':'confirmed','seqs':{'north':1}}"));
    caught(DURABLE, "took the place of");
  }

  @Test
  void aConfirmedEditBeyondTheEndOfTheBoard() {
    s.send("s1", s.booking(north), json("{'status':'confirmed','seqs':{'north':2}}"));
    caught(DURABLE, "the last read");
  }

  @Test
  void anEditAppliedTwice() {
    var edit = s.booking(north);
    s.confirm("s1", edit);
    north.apply(edit);
    caught(EXACTLY_ONCE, "applied twice");
  }

  @Test
  void aResendWithAnotherOutcome() {
    var edit = s.booking(north);
    s.confirm("s1", edit);
    s.send("s2", edit, rejection("exists", north, 1));
    caught(EXACTLY_ONCE, "two outcomes");
  }

  @Test
  void aResendRejectedAtAnotherSeq() {
    var edit = s.draft("{'op':'cancel','id':'ghost'}", north);
    s.send("s1", edit, rejection("missing", north, 0));
    s.confirm("s1", s.booking(north));
    s.send("s2", edit, rejection("missing", north, 1));
    caught(EXACTLY_ONCE, "two outcomes");
  }

  @Test
  void aRefusedEditThatTookEffect() {
    var edit = s.booking(north);
    s.send("s1", edit, answer("refused", "no_majority"));
    north.apply(edit);
    caught(NO_EFFECT, "turned away");
  }

  @Test
  void aRejectedEditThatTookEffect() {
    var edit = s.booking(north);
    s.send("s1", edit, rejection("overlap", north, 0));
    north.apply(edit);
    caught(NO_EFFECT, "turned away");
  }

  @Test
  void anEditThatNobodySent() {
    north.apply(s.booking(north));
    caught(NO_EFFECT, "nobody sent");
  }

  @Test
  void anEditWithOtherOperations() {
    var edit = s.booking(north);
    s.confirm("s1", edit);
    ((ObjectNode) edit.at("/boards/north/0/call")).put("note", "dropped on the way");
    caught(NO_EFFECT, "other operations");
  }

  @Test
  void twoShipsAtOneBerth() {
    s.confirm("s1", s.draft(book("a", 50), north));
    s.confirm("s2", s.draft(book("b", 50), north));
    caught(PLAN, "despite [overlap]");
  }

  @Test
  void aRejectionWithoutCause() {
    s.send("s1", s.booking(north), rejection("overlap", north, 0));
    caught(REJECTIONS, "true reasons at seq 0 are []");
  }

  @Test
  void aRejectionForTheWrongReason() {
    s.send("s1", s.draft("{'op':'cancel','id':'ghost'}", north), rejection("changed", north, 0));
    caught(REJECTIONS, "are [missing]");
  }

  @Test
  void heldWithNoMoveInSight() {
    s.send("s1", s.booking(north), answer("rejected", "held"));
    caught(REJECTIONS, "no multi-board edit explains");
  }

  @Test
  void anEditOrderedBeforeOneThatWasConfirmed() {
    var early = s.booking(north);
    var late = s.booking(north);
    s.send("s1", early, json("{'status':'confirmed','seqs':{'north':2}}"));
    s.confirm("s2", late);
    north.apply(early);
    caught(REAL_TIME, "does not follow");
  }

  @Test
  void aRejectionByAStaleReplica() {
    s.confirm("s1", s.draft(book("a", 50), north));
    s.send("s3", s.draft("{'op':'cancel','id':'a'}", north), rejection("missing", north, 0));
    caught(REAL_TIME, "judged without");
  }

  @Test
  void aRejectionThatForesawAnEdit() {
    s.send("s3", s.draft(book("b", 50), north), rejection("overlap", north, 1));
    s.confirm("s1", s.draft(book("a", 50), north));
    caught(REAL_TIME, "after the later");
  }

  @Test
  void aStaleEditApplied() {
    s.confirm("s1", s.booking(north).put("at", SyntheticRecord.CLOCK_MS - 600_000));
    caught(EXPIRY, "too old to be applied");
  }

  @Test
  void anEditFromTheFutureApplied() {
    s.confirm("s1", s.booking(north).put("at", SyntheticRecord.CLOCK_MS + 600_000));
    caught(EXPIRY, "from the future");
  }

  @Test
  void anOutcomeForgottenTooSoon() {
    s.send(
        "s1",
        s.booking(north).put("at", SyntheticRecord.CLOCK_MS - 240_000),
        answer("invalid", "expired"));
    caught(EXPIRY, "only 240000 ms old");
  }

  @Test
  void anEditCalledSettledThatWasNot() {
    s.send("s1", s.booking(north).put("settled", 0), answer("invalid", "settled"));
    caught(EXPIRY, "was not settled");
  }

  @Test
  void aConfirmationWithoutSeq() {
    s.confirm("s1", s.booking(north)).putObject("seqs");
    caught(ANSWERS, "not one seq for each");
  }

  @Test
  void aRejectionWithoutSeq() {
    s.send("s1", s.booking(north), answer("rejected", "overlap"));
    caught(ANSWERS, "lacks board and seq");
  }

  @Test
  void aRefusalWithoutReason() {
    s.send("s1", s.booking(north), answer("refused", ""));
    caught(ANSWERS, "not an answer to an edit");
  }

  @Test
  void aForgedTokenAccepted() {
    s.run.add(new Entry.Probe("a forged token", 401, s.exchange("s1", 200, north.shown(0))));
    caught(ANSWERS, "should get a well-formed 401");
  }
}
