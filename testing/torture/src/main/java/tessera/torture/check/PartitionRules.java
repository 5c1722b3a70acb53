package tessera.torture.check;

import static tessera.torture.check.Promise.CATCH_UP;
import static tessera.torture.check.Promise.MAJORITY_WORKS;
import static tessera.torture.check.Promise.MINORITY;
import static tessera.torture.check.Promise.REFUSAL_TIME;
import static tessera.torture.check.Promise.STALL_NOTICE;
import static tessera.torture.record.Time.SECOND;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.torture.record.Entry.Fault;

/** Checks what each side of a partition may and must do while the partition lasts. */
final class PartitionRules {
  private static final long REFUSAL_DELAY = 2 * SECOND;
  private static final long STALL_DELAY = 5 * SECOND;
  private static final long FAILOVER_DELAY = 3 * SECOND;

  /** A majority that is offered fewer edits than this is not judged. */
  private static final int MIN_OFFERED = 5;

  private record Sent(SentEdit edit, SentEdit.Try attempt) {}

  private final BoardRecord board;
  private final Findings findings;
  private final RunContext run;
  private final Rosters rosters;
  private final List<Sent> bySendTime;

  private PartitionRules(BoardRecord board, Rosters rosters) {
    this.board = board;
    findings = board.findings;
    run = board.run;
    this.rosters = rosters;
    bySendTime =
        board.edits.values().stream()
            .flatMap(edit -> edit.tries.stream().map(attempt -> new Sent(edit, attempt)))
            .sorted(Comparator.comparingLong(sent -> sent.attempt.sent()))
            .toList();
  }

  static void check(BoardRecord board, Rosters rosters) {
    var partitions = new PartitionRules(board, rosters);
    for (var fault : board.run.faults) {
      if (fault.kind().equals(Fault.PARTITION)) {
        fault.sides().forEach(side -> partitions.checkSide(fault, side));
      } else if (fault.silencesServers()) {
        var rest = new TreeSet<>(board.run.start.servers());
        fault.servers().forEach(rest::remove);
        partitions.checkProgress(fault, rest);
      }
    }
  }

  private void checkSide(Fault partition, List<String> side) {
    // If the roster changed meanwhile this set is too large, which only makes the check lenient.
    var span = rosters.during(partition.from(), partition.to());
    var holders = span.holders();
    int majority = span.majority();
    long voters = side.stream().filter(holders::contains).count();
    if (voters < majority) {
      checkNothingDecided(MINORITY, partition, side, partition.from());
      checkRefusals(partition, side);
      checkStallNotices(partition, side);
      return;
    }
    checkProgress(partition, side);
    // A disk swapped behind a partition can be flushed only by a majority without it.
    for (var swap : run.faults) {
      if (swap.swapsDisk() && partition.from() < swap.from() && swap.from() < partition.to()) {
        long forgetful =
            swap.servers().stream().filter(side::contains).filter(holders::contains).count();
        if (voters - forgetful < majority) {
          checkNothingDecided(CATCH_UP, partition, side, swap.from());
        }
      }
    }
  }

  private void checkNothingDecided(Promise promise, Fault partition, List<String> side, long from) {
    // An edit that was under way before may have been decided before, and be remembered here.
    within(from, partition.to(), side)
        .filter(sent -> sent.edit.firstSent() > from)
        .forEach(
            sent ->
                findings.require(
                    promise,
                    !sent.attempt.isFinal() || (sent.edit.isMultiBoard() && sent.attempt.seq() < 0),
                    "%s got %s during the %s",
                    sent.edit.name,
                    sent.attempt,
                    partition));
    for (var read : board.observations) {
      if (read.isFresh()
          && side.contains(read.server())
          && from < read.sent()
          && read.got() < partition.to()) {
        findings.require(promise, false, "%s was served during the %s", read, partition);
      }
    }
  }

  /**
   * The 2 s need no allowance: the cut was in force before its recorded start, and an edit arrives
   * after it was sent. An edit that was sent in the cut's last second may have arrived after its
   * end, unless it was answered before. Another board may abort a multi-board edit that it decides.
   */
  private void checkRefusals(Fault partition, List<String> side) {
    within(partition.from() + REFUSAL_DELAY, RunContext.NEVER, side)
        .takeWhile(sent -> sent.attempt.sent() < partition.to())
        .filter(sent -> Math.min(sent.attempt.sent() + SECOND, sent.attempt.got()) < partition.to())
        .filter(sent -> sent.edit.boards.get(0).equals(board.id) && !sent.attempt.is("lost"))
        .filter(sent -> !run.silenced(sent.attempt.server(), partition.from(), partition.to()))
        .forEach(
            sent ->
                findings.require(
                    REFUSAL_TIME,
                    sent.attempt.hadNoEffect()
                        || (sent.attempt.isFinal() && sent.edit.firstSent() < sent.attempt.sent()),
                    "%s got %s during the %s",
                    sent.edit.name,
                    sent.attempt,
                    partition));
  }

  private void checkStallNotices(Fault partition, List<String> side) {
    long due = partition.from() + STALL_DELAY;
    long deadline = due + run.lateness(partition.from(), due);
    for (var stream : board.watches.streams()) {
      String server = stream.watch.server();
      if (deadline < partition.to()
          && side.contains(server)
          && stream.openThroughout(partition.from(), deadline)
          && !run.silenced(server, partition.from(), deadline)) {
        findings.require(
            STALL_NOTICE,
            stream.stalledAt(deadline),
            "%s was not told of the %s",
            stream,
            partition);
      }
    }
  }

  private void checkProgress(Fault fault, Collection<String> side) {
    var span = rosters.during(fault.from(), fault.to());
    if (!span.hasMajorityAmong(side) || !run.wasOnlyFault(fault)) {
      return;
    }
    var offered =
        within(fault.from() + FAILOVER_DELAY, fault.to(), side)
            .filter(sent -> !sent.edit.isMultiBoard() && !sent.attempt.is("invalid"))
            .map(Sent::attempt)
            .toList();
    if (offered.size() >= MIN_OFFERED) {
      findings.require(
          MAJORITY_WORKS,
          offered.stream().anyMatch(SentEdit.Try::isFinal),
          "%s decided none of %s edits during the %s, such as %s",
          side,
          offered.size(),
          fault,
          offered.get(offered.size() - 1));
    }
  }

  /** The attempts that were sent to these servers, and answered, within the interval. */
  private Stream<Sent> within(long from, long to, Collection<String> servers) {
    int low = 0;
    for (int high = bySendTime.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (bySendTime.get(middle).attempt.sent() <= from) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return bySendTime.subList(low, bySendTime.size()).stream()
        .takeWhile(sent -> sent.attempt.sent() < to)
        .filter(sent -> sent.attempt.got() < to && servers.contains(sent.attempt.server()));
  }
}
