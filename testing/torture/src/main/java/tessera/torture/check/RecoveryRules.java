package tessera.torture.check;

import static tessera.torture.check.Promise.COMPLETE;
import static tessera.torture.check.Promise.PENDING;
import static tessera.torture.check.Promise.RECOVERY;

import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Stage;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/** Checks that, once the faults have stopped, every board works and every replica catches up. */
final class RecoveryRules {
  private RecoveryRules() {}

  static void check(RunContext run, Findings findings) {
    findings.require(
        COMPLETE, run.when(Stage.FINISHED) != RunContext.NEVER, "the run did not finish");
    for (var exit : run.all(Entry.Exit.class)) {
      findings.require(
          RECOVERY,
          false,
          "%s ended by itself, with code %s, by %s",
          exit.server(),
          exit.code(),
          Time.show(exit.at()));
    }
    for (var stuck : run.all(Entry.Stuck.class)) {
      findings.require(
          RECOVERY, false, "at %s, gave up waiting for %s", Time.show(stuck.at()), stuck.what());
    }
  }

  static void check(BoardRecord board) {
    var findings = board.findings;
    long healed = board.run.when(Stage.HEALED);
    long finished = board.run.when(Stage.FINISHED);
    long last = board.lastSeq();
    findings.require(
        RECOVERY,
        board.edits.values().stream()
            .anyMatch(
                e ->
                    e.firstSent() > healed
                        && e.outcome().filter(o -> o.is("confirmed")).isPresent()),
        "confirmed no new edit after the faults");
    for (String server : board.run.start.servers()) {
      findings.require(
          RECOVERY,
          board.observations.stream()
              .anyMatch(s -> s.isFresh() && s.sent() > healed && s.server().equals(server)),
          "%s served no default read after the faults",
          server);
    }
    for (String server : board.founding.lastRoster()) {
      var replica = board.lastReports.get(server);
      var report = replica == null || replica.at() < healed ? Json.object() : replica.report();
      if (findings.require(
          RECOVERY,
          Json.text(report, "status").equals("member") && Json.number(report, "seq") == last,
          "the replica on %s is not a member at seq %s: %s",
          server,
          last,
          report)) {
        findings.require(
            PENDING, Json.number(report, "pending") == 0, "%s still holds: %s", server, report);
      }
    }
    for (var stream : board.watches.streams()) {
      if (stream.openThroughout(finished, finished)) {
        findings.require(
            RECOVERY, stream.seq == last, "%s stopped at seq %s of %s", stream, stream.seq, last);
        findings.require(
            RECOVERY, !stream.stalledAt(finished), "%s never became live again", stream);
      }
    }
  }
}
