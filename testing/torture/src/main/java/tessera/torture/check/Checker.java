package tessera.torture.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.Arrays;
import java.util.Locale;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import tessera.torture.record.Entry;
import tessera.torture.record.RecordFolder;
import tessera.torture.record.Time;

/** Applies every rule to a record, and gives the verdict. */
public final class Checker {
  /** The heap needed to check a board of a million edits. */
  private static final long HEAP_PER_BOARD = 2L << 30;

  private static final int MAX_THREADS = 4;

  final Findings findings = new Findings("run");
  private final RunContext run;
  private final Latencies latencies;
  private final MultiBoardRules moves = new MultiBoardRules();
  private final boolean enforceTiming;

  /**
   * Checks a record.
   *
   * @param enforceTiming whether a missed deadline fails the run, or is only reported
   */
  public Checker(RecordFolder folder, boolean enforceTiming) {
    this.enforceTiming = enforceTiming;
    run = new RunContext(folder.readRun());
    latencies = new Latencies(run);
    long threads = Math.min(MAX_THREADS, Runtime.getRuntime().maxMemory() / HEAP_PER_BOARD);
    var pool = Executors.newFixedThreadPool((int) Math.max(1, threads));
    try {
      folder.boards().stream()
          .map(board -> CompletableFuture.supplyAsync(() -> checkBoard(folder, board), pool))
          .toList()
          .forEach(board -> findings.addAll(board.join()));
    } finally {
      pool.shutdownNow();
    }
    moves.check(findings);
    run.all(Entry.Probe.class).forEach(new AnswerRules(run, findings)::onProbe);
    FleetRules.check(run, findings);
    BackupRules.check(run, findings);
    Experiments.check(run, findings);
    AdditionsRecord.check(run, findings);
    RecoveryRules.check(run, findings);
  }

  private Findings checkBoard(RecordFolder folder, String id) {
    var board = new BoardRecord(id, run);
    folder.readBoard(id, board::add);
    if (board.findings.require(
        Promise.RECOVERY, board.founding.succeeded(), "could never be made")) {
      var rosters = new Rosters(board);
      rosters.check();
      board.founding.check(board, rosters);
      board.views.check(board, rosters);
      board.watches.checkLocal(rosters);
      OutcomeRules.check(board);
      Replay.check(board);
      LinearizabilityRules.check(board);
      PartitionRules.check(board, rosters);
      OutageRules.check(board, rosters);
      RefusalRules.check(board, rosters);
      DeletionRules.check(board, rosters);
      if (rosters.deletions().isEmpty()) {
        RecoveryRules.check(board);
      }
      moves.add(board, BackupRules.check(board, rosters));
      latencies.add(board);
    }
    return board.findings;
  }

  public boolean passed() {
    return Arrays.stream(Promise.values()).noneMatch(this::fails);
  }

  private boolean fails(Promise promise) {
    return findings.violations(promise) > 0 && (enforceTiming || !promise.isTiming());
  }

  /** Returns the timeline of the run as SVG. It may be called only once. */
  public String timeline() {
    return Timeline.draw(run, latencies);
  }

  /** Returns a summary of the run, each promise's result, and the evidence for each violation. */
  public String report() {
    var answers = new TreeMap<String, Long>();
    latencies.answersByStatus.forEach(
        (status, counts) -> answers.put(status, Arrays.stream(counts).sum()));
    var faults =
        run.faults.stream().collect(groupingBy(Entry.Fault::kind, TreeMap::new, counting()));
    long longest =
        latencies.longestByBoard.values().stream().flatMapToLong(Arrays::stream).max().orElse(0);
    var report = new StringBuilder();
    report.append(
        """
        Seed %d, %d servers, %d boards, %s.
        Faults: %s
        Answers to edits: %s
        Longest wait for an outcome: %s. The recorder itself was late for %s in all.
        """
            .formatted(
                run.start.seed(),
                run.start.servers().size(),
                latencies.longestByBoard.size(),
                Time.show(latencies.duration),
                faults,
                answers,
                Time.show(longest),
                Time.show(run.lateness(0, RunContext.NEVER))));
    for (var fault : run.all(Entry.SideFault.class)) {
      report.append(
          "%s: %s, for %s\n"
              .formatted(fault.experiment(), fault.what(), Time.show(fault.to() - fault.from())));
    }
    report.append('\n');
    for (var promise : Promise.values()) {
      report.append(
          String.format(
              Locale.ROOT,
              "%-8s %-14s %,11d  %s\n",
              grade(promise),
              promise,
              findings.tests(promise),
              promise.words));
    }
    for (var promise : Promise.values()) {
      for (var violation : findings.violationsByRule(promise)) {
        report.append("\n%s, %d times:\n".formatted(promise, violation.count));
        violation.examples.forEach(example -> report.append("  ").append(example).append('\n'));
      }
    }
    return report.append(passed() ? "\nPASSED\n" : "\nFAILED\n").toString();
  }

  private String grade(Promise promise) {
    if (findings.violations(promise) > 0) {
      return fails(promise) ? "BROKEN" : "slow";
    }
    return findings.tests(promise) == 0 ? "untested" : "kept";
  }
}
