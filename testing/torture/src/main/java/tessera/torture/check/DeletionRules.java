package tessera.torture.check;

import tessera.torture.record.Exchange;
import tessera.torture.record.Time;

/** Checks the behaviour of a deleted board, and that a watch ends only when it may. */
final class DeletionRules {
  private DeletionRules() {}

  static void check(BoardRecord board, Rosters rosters) {
    var deletions = rosters.deletions();
    long ordered = deletions.isEmpty() ? RunContext.NEVER : deletions.get(0).sent();
    for (var stream : board.watches.streams()) {
      if (stream.toldEndedAt != RunContext.NEVER) {
        var span = rosters.during(stream.watch.at(), stream.toldEndedAt);
        boolean stayed = span.isStill() && span.holders().contains(stream.watch.server());
        board.findings.require(
            Promise.ENDED,
            ordered < stream.toldEndedAt || (stream.watch.local() && !stayed),
            "%s was ended at %s, though the board lived on %s",
            stream,
            Time.show(stream.toldEndedAt),
            span.holders());
      }
    }
    deletions.stream()
        .filter(answer -> answer.is("ok") || answer.http() == 404)
        .findFirst()
        .ifPresent(gone -> checkGone(board, gone));
  }

  private static void checkGone(BoardRecord board, Exchange gone) {
    var findings = board.findings;
    for (var edit : board.edits.values()) {
      if (edit.firstSent() > gone.got()) {
        findings.require(
            Promise.DELETION,
            edit.tries.stream().noneMatch(attempt -> attempt.seq() >= 0),
            "decided %s after its deletion: %s",
            edit,
            gone);
      }
    }
    for (var read : board.observations) {
      if (read.isFresh() && read.sent() > gone.got()) {
        findings.require(Promise.DELETION, false, "served %s after its deletion: %s", read, gone);
      }
    }
    for (var creation : board.founding.creations()) {
      var put = creation.exchange();
      if (put.sent() > gone.got()) {
        findings.require(Promise.DELETION, !put.is("ok"), "made again by %s after %s", put, gone);
      }
    }
    for (var stream : board.watches.streams()) {
      findings.require(
          Promise.DELETION,
          !stream.openThroughout(RunContext.NEVER, RunContext.NEVER),
          "%s was never told of the deletion: %s",
          stream,
          gone);
    }
  }
}
