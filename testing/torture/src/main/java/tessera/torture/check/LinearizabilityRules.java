package tessera.torture.check;

import static tessera.torture.check.Promise.FRESH_READS;
import static tessera.torture.check.Promise.HISTORY_END;
import static tessera.torture.check.Promise.REAL_TIME;

import java.util.HashMap;
import java.util.Map;
import tessera.torture.record.Json;

/** Linearizability: the order that the servers claim must agree with the recorder's clock. */
final class LinearizabilityRules {
  private LinearizabilityRules() {}

  static void check(BoardRecord board) {
    var findings = board.findings;
    var known = new HighestSeqSeen();
    for (var edit : board.edits.values()) {
      edit.outcome()
          .filter(outcome -> outcome.is("confirmed"))
          .ifPresent(outcome -> known.raise(outcome.got(), outcome.seq(), edit));
    }
    for (var read : board.observations) {
      if (read.isFresh()) {
        known.raise(read.got(), read.seq(), read);
      }
    }

    for (var read : board.observations) {
      if (read.isFresh()) {
        var floor = known.before(read.sent());
        findings.require(FRESH_READS, read.seq() >= floor.seq(), "%s lacks %s", read, floor);
      }
    }
    for (var page : board.pages) {
      var floor = known.before(page.sent());
      if (page.after() < floor.seq()) {
        findings.require(HISTORY_END, !page.isEmpty(), "%s is empty in spite of %s", page, floor);
      }
    }
    // For each seq, the last-sent edit up to it. That seq cannot have existed before it was sent.
    Map<Long, SentEdit> sentLast = new HashMap<>();
    SentEdit latest = null;
    for (var slot : board.order.slots.values()) {
      var edit = board.edits.get(slot.name());
      if (edit != null && edit.effectiveFrom() != RunContext.NEVER) {
        var floor = known.before(edit.effectiveFrom());
        findings.require(
            REAL_TIME,
            slot.seq() > floor.seq(),
            "%s, which is %s, does not follow %s",
            slot,
            edit,
            floor);
        latest = latest == null || edit.effectiveFrom() > latest.effectiveFrom() ? edit : latest;
        sentLast.put(slot.seq(), latest);
      }
    }
    for (var edit : board.edits.values()) {
      var outcome = edit.outcome().orElse(null);
      if (outcome != null && outcome.is("rejected") && outcome.seq() != Json.ABSENT) {
        var floor = known.before(edit.effectiveFrom());
        findings.require(
            REAL_TIME, outcome.seq() >= floor.seq(), "%s was judged without %s", edit, floor);
        var cause = sentLast.get(outcome.seq());
        if (cause != null) {
          findings.require(
              REAL_TIME,
              cause.effectiveFrom() < outcome.got(),
              "%s was judged after the later %s",
              edit,
              cause);
        }
      }
    }
  }
}
