package tessera.control;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.SharedEdit;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryMirror;
import tessera.runtime.Clock;

/**
 * Gathers what a {@link SideComparison} needs, in rounds. Each round asks about the boards that the
 * last one led to, and asks the servers that its replicas named. It needs a whole mirror, but no
 * working directory.
 */
final class SideSurvey {
  /** If more boards than this are tied together, each keeps its working side. */
  private static final int MAX_BOARDS = 256;

  private static final long ROUND_NANOS = SECONDS.toNanos(1);

  private static final class Subject {
    final List<Report.Side> sides = new ArrayList<>();
    final Set<ServerId> asked = new HashSet<>();
    final Set<ServerId> silent = new HashSet<>();
  }

  private final DirectoryMirror mirror;
  private final FleetSurvey fleetSurvey;
  private final Clock clock;
  private final List<ServerId> unlisted;
  private final long deadlineNanos;
  private final Consumer<Answer> answer;
  private final Map<String, Subject> byName = new HashMap<>();
  private final Map<Integer, Subject> byGroup = new HashMap<>();

  /** The groups about which each server is to be asked in the next round. */
  private final Map<ServerId, List<Integer>> due = new TreeMap<>();

  private int unanswered;

  SideSurvey(
      DirectoryMirror mirror,
      FleetSurvey fleetSurvey,
      Clock clock,
      List<ServerId> unlisted,
      long deadlineNanos,
      Consumer<Answer> answer) {
    this.mirror = mirror;
    this.fleetSurvey = fleetSurvey;
    this.clock = clock;
    this.unlisted = unlisted;
    this.deadlineNanos = deadlineNanos;
    this.answer = answer;
  }

  /** Goes on until it can answer for the board. The caller owns the deadline. */
  void of(String board) {
    while (due.isEmpty()) {
      var comparison = new SideComparison(board, this::findingsOf);
      if (comparison.unexamined().isEmpty()
          || byName.size() + comparison.unexamined().size() > MAX_BOARDS) {
        answer.accept(comparison.choice());
        return;
      }
      comparison.unexamined().forEach(this::examine);
    }
    if (clock.nanos() < deadlineNanos) {
      var round = new TreeMap<>(due);
      due.clear();
      unanswered = round.size();
      round.forEach((server, groups) -> ask(server, groups, () -> of(board)));
    }
  }

  private SideComparison.@Nullable Findings findingsOf(String board) {
    Subject subject = byName.get(board);
    return subject == null ? null : new SideComparison.Findings(subject.sides, subject.silent);
  }

  private void examine(String board) {
    var subject = new Subject();
    byName.put(board, subject);
    BoardEntry entry = mirror.directory().board(board);
    if (entry != null) {
      byGroup.put(entry.group().number(), subject);
      schedule(entry.group().number(), subject, entry.involved());
      schedule(entry.group().number(), subject, entry.roster().lost());
      schedule(entry.group().number(), subject, unlisted);
    }
  }

  private void schedule(int group, Subject subject, List<ServerId> servers) {
    for (ServerId server : servers) {
      if (subject.asked.add(server)) {
        due.computeIfAbsent(server, unused -> new ArrayList<>()).add(group);
      }
    }
  }

  private void ask(ServerId server, List<Integer> groups, Runnable afterRound) {
    fleetSurvey.call(
        List.of(server),
        new Command.ShowSides(groups),
        clock.nanos() + ROUND_NANOS,
        given -> {
          if (given instanceof Report.Sides report) {
            report.sides().forEach(this::onSide);
          } else {
            groups.stream().map(byGroup::get).forEach(subject -> subject.silent.add(server));
          }
          if (--unanswered == 0) {
            afterRound.run();
          }
        });
  }

  private void onSide(Report.Side side) {
    Subject subject = byGroup.get(side.group());
    if (subject != null) {
      subject.sides.add(side);
      schedule(side.group(), subject, side.servers());
      examineTiedTo(side);
    }
  }

  /** The comparison would name these boards too, but it costs too much to repeat in each round. */
  private void examineTiedTo(Report.Side side) {
    Long keptSeq = side.concededSeq();
    for (SharedEdit edit : side.shared()) {
      if (keptSeq != null
          && edit.seq() > keptSeq
          && byName.size() < MAX_BOARDS
          && !byName.containsKey(edit.board())) {
        examine(edit.board());
      }
    }
  }
}
