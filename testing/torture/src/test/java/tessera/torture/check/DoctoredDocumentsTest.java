package tessera.torture.check;

import static tessera.torture.check.SyntheticRecord.json;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tools.jackson.databind.node.ObjectNode;

/** Tests the checker on corrupted records in which north is a {@code json} board. */
class DoctoredDocumentsTest extends DoctoredRecordFixture {
  @BeforeEach
  void makeItADocument() {
    var creation = (Entry.Creation) north.entries.get(0);
    ((ObjectNode) creation.settings()).put("app", "json").set("init", json("{'count':0}"));
  }

  @Test
  void aPatchAppliedDespiteItsTest() {
    s.confirm("s1", s.draft("{'op':'test','path':'/count','value':1}", north));
    caught(Promise.PLAN, "despite [test_failed]");
  }

  @Test
  void aTestThatShouldHavePassed() {
    var edit = s.draft("{'op':'test','path':'/count','value':0}", north);
    s.send("s1", edit, SyntheticRecord.rejection("test_failed", north, 0));
    caught(Promise.REJECTIONS, "are []");
  }

  @Test
  void aDocumentThatNoPatchMade() {
    north.read("s1").set("state", json("{'count':1}"));
    caught(Promise.PLAN, "not the state that the edits make");
  }
}
