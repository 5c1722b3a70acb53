package tessera.torture.check;

import static tessera.torture.record.Time.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tessera.torture.check.SentEdit.Try;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Exchange;
import tessera.torture.record.Time;

/**
 * Limits how long a healthy, connected server may keep refusing a board's edits. In contrast,
 * {@link PartitionRules} requires only that some server of the majority decides some edit, and only
 * while the fault lasts.
 */
final class RefusalRules {
  private static final long LONGEST_STREAK = 3 * SECOND;

  /** Fewer consecutive refusals than this may be chance, however far apart they are. */
  private static final int MIN_REFUSED = 5;

  /**
   * An interval in which no fault begins or ends, and the server is healthy and in the majority.
   */
  private record Stretch(long from, long to) {}

  private final BoardRecord board;
  private final Rosters rosters;
  private final RunContext run;
  private final long end;

  private RefusalRules(BoardRecord board, Rosters rosters) {
    this.board = board;
    this.rosters = rosters;
    run = board.run;
    end = rosters.deletions().stream().mapToLong(Exchange::sent).min().orElse(RunContext.NEVER);
  }

  static void check(BoardRecord board, Rosters rosters) {
    var refusals = new RefusalRules(board, rosters);
    var attempts =
        board.edits.values().stream()
            .filter(edit -> !edit.isMultiBoard())
            .flatMap(edit -> edit.tries.stream())
            .filter(attempt -> attempt.isFinal() || attempt.is("refused"))
            .sorted(Comparator.comparingLong(Try::sent))
            .toList();
    for (String server : board.run.start.servers()) {
      refusals.check(
          attempts.stream().filter(attempt -> attempt.server().equals(server)).toList(),
          refusals.stretchesOf(server));
    }
  }

  /** Both lists are of one server, and in the order of time. */
  private void check(List<Try> attempts, List<Stretch> stretches) {
    int next = 0;
    for (var stretch : stretches) {
      var streak = new ArrayList<Try>();
      for (; next < attempts.size() && attempts.get(next).sent() < stretch.to; next++) {
        var attempt = attempts.get(next);
        if (attempt.isFinal()) {
          judge(streak);
          streak.clear();
        } else if (stretch.from < attempt.sent() && attempt.got() < Math.min(stretch.to, end)) {
          streak.add(attempt);
        }
      }
      judge(streak);
    }
  }

  private void judge(List<Try> streak) {
    if (streak.size() >= MIN_REFUSED) {
      var first = streak.get(0);
      var last = streak.get(streak.size() - 1);
      long length = last.sent() - first.sent();
      board.findings.require(
          Promise.REFUSALS_END,
          length - run.lateness(first.sent(), last.sent()) <= LONGEST_STREAK,
          "refused %s edits in a row for %s, from %s to %s",
          streak.size(),
          Time.show(length),
          first,
          last);
    }
  }

  /**
   * Returns the intervals between faults, and those of faults that overlapped no other. A change of
   * roster or secret does not count as a fault.
   */
  private List<Stretch> stretchesOf(String server) {
    var stretches = new ArrayList<Stretch>();
    long calmFrom = 0;
    for (var fault : run.faults) {
      if (!List.of(Fault.DRAIN, Fault.RESHAPE, Fault.ROTATION).contains(fault.kind())) {
        if (calmFrom < fault.from()) {
          stretches.add(new Stretch(calmFrom, fault.from()));
        }
        if (run.wasOnlyFault(fault)
            && rosters.wasKnown(fault.from())
            && majoritySideOf(fault).contains(server)) {
          stretches.add(new Stretch(fault.from(), fault.to()));
        }
        calmFrom = Math.max(calmFrom, waitsForStart(server, fault) ? endOf(fault) : fault.to());
      }
    }
    stretches.add(new Stretch(calmFrom, RunContext.NEVER));
    return stretches;
  }

  /**
   * A server listens before it has read its log, and may refuse edits until it has. Other servers
   * may do so only if it holds the board, and the board has no majority without the servers that
   * started since the cluster was last fully recovered, whose disks may be unproven.
   */
  private boolean waitsForStart(String server, Fault fault) {
    if (!endsInAStart(fault)) {
      return false;
    }
    if (fault.servers().contains(server) || !rosters.wasKnown(fault.from())) {
      return true;
    }
    var running = new ArrayList<>(run.start.servers());
    for (var other : run.faults) {
      if (endsInAStart(other)
          && other.from() <= fault.to()
          && fault.to() <= run.nextWhole(other.to())) {
        running.removeAll(other.servers());
      }
    }
    var span = rosters.during(fault.from(), endOf(fault));
    return fault.servers().stream().anyMatch(span.holders()::contains)
        && !span.hasMajorityAmong(running);
  }

  private static boolean endsInAStart(Fault fault) {
    return fault.silencesServers() && !fault.kind().equals(Fault.PAUSE);
  }

  /** A start ends when the cluster is seen fully recovered, or when it should have been. */
  private long endOf(Fault start) {
    return Math.min(run.nextWhole(start.to()), start.to() + OutageRules.RESTART_DELAY);
  }

  /** Empty if there is none, or if the fault has no clean sides. */
  private List<String> majoritySideOf(Fault fault) {
    List<List<String>> sides = List.of();
    if (fault.kind().equals(Fault.PARTITION)) {
      sides = fault.sides();
    } else if (fault.silencesServers()) {
      var rest = run.start.servers().stream().filter(server -> !fault.servers().contains(server));
      sides = List.of(rest.toList());
    }
    var span = rosters.during(fault.from(), fault.to());
    return sides.stream().filter(span::hasMajorityAmong).findFirst().orElse(List.of());
  }
}
