package tessera.torture.check;

import static tessera.torture.check.Promise.BACKUP;

import java.util.LinkedHashMap;
import java.util.Map;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/**
 * Checks what a backup must contain of one board. {@link Replay} checks the state, and {@link
 * MultiBoardRules} checks that the cut is consistent.
 */
final class BackupRules {
  private BackupRules() {}

  /** A backup may fail only because of a fault, and a completed backup must be restorable. */
  static void check(RunContext run, Findings findings) {
    for (var failure : run.all(Entry.NoBackup.class)) {
      findings.require(
          BACKUP,
          !failure.restoring()
              && run.faults.stream().anyMatch(f -> f.overlaps(failure.from(), failure.to())),
          "the backup begun at %s failed: %s",
          Time.show(failure.from()),
          failure.why());
    }
  }

  /** Gives the board's {@code seq} in each backup, with 0 for one that was not yet made. */
  static Map<Entry.Backup, Long> check(BoardRecord board, Rosters rosters) {
    var seqs = new LinkedHashMap<Entry.Backup, Long>();
    for (var backup : board.run.all(Entry.Backup.class)) {
      var read = board.restored.get(backup.from());
      if (read != null) {
        if (board.findings.require(BACKUP, read.is("ok"), "%s gives %s", backup, read)) {
          seqs.put(backup, checkSeq(board, backup, read));
        }
      } else if (rosters.deletions().stream().noneMatch(order -> order.sent() < backup.to())) {
        board.findings.require(
            BACKUP, board.founding.madeAt() > backup.from(), "%s lacks the board", backup);
        seqs.put(backup, 0L);
      }
    }
    return seqs;
  }

  private static long checkSeq(BoardRecord board, Entry.Backup backup, Exchange read) {
    long seq = Json.number(read.answer(), "seq");
    for (var edit : board.edits.values()) {
      edit.outcome()
          .filter(outcome -> outcome.is("confirmed") && outcome.got() < backup.from())
          .ifPresent(
              outcome ->
                  board.findings.require(
                      BACKUP, outcome.seq() <= seq, "%s lacks %s", backup, edit));
    }
    return seq;
  }
}
