package tessera.fleet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.group.GroupId;

/** What a survey's findings mean for the boards that the mirror knows. */
final class Diagnosis {
  /**
   * A board with fewer than a majority of its roster at work.
   *
   * @param roster the latest that anyone knows of
   * @param replicas those that answered, and are not at work
   */
  record Stall(BoardEntry board, List<ServerId> roster, List<Report.Replica> replicas) {
    long epoch() {
      return replicas.stream()
          .mapToLong(Report.Replica::epoch)
          .reduce(board.roster().epoch(), Math::max);
    }

    /** The roster, and any newcomer without whom a change of roster cannot be finished. */
    List<ServerId> needed() {
      return Stream.concat(
              roster.stream(), replicas.stream().flatMap(replica -> replica.waitingFor().stream()))
          .distinct()
          .toList();
    }
  }

  private final Directory directory;
  private final Map<ServerId, Report.Vitals> vitals = new HashMap<>();
  private final Map<Integer, List<Report.Replica>> byGroup = new HashMap<>();

  Diagnosis(Directory directory, Report.Findings findings) {
    this.directory = directory;
    findings.vitals().forEach(each -> vitals.put(each.server(), each));
    for (Report.Replica replica : findings.replicas()) {
      byGroup.computeIfAbsent(replica.group(), unused -> new ArrayList<>()).add(replica);
    }
  }

  Report.@Nullable Vitals vitalsOf(ServerId server) {
    return vitals.get(server);
  }

  boolean hasAnswered(ServerId server) {
    return vitals.containsKey(server);
  }

  List<Stall> stalls() {
    var stalls = new ArrayList<Stall>();
    for (BoardEntry board : directory.boards()) {
      List<Report.Replica> found = replicasOf(board);
      List<ServerId> roster = latestRoster(board, found);
      int working = 0;
      for (ServerId server : roster) {
        working += hasAnswered(server) ? 1 : 0;
      }
      List<Report.Replica> idle =
          found.isEmpty()
              ? found
              : found.stream()
                  .filter(replica -> !replica.isWorking() && roster.contains(replica.server()))
                  .toList();
      if (board.founding() == null && working - idle.size() <= roster.size() / 2) {
        stalls.add(new Stall(board, roster, idle));
      }
    }
    return stalls;
  }

  List<Report.Trouble> troubles() {
    var troubles = new ArrayList<Report.Trouble>();
    for (Stall stall : stalls()) {
      List<String> awaited =
          stall.needed().stream().filter(id -> isAwaited(id, stall)).map(ServerId::name).toList();
      troubles.add(
          new Report.Trouble(stall.board().name(), "no_majority", stall.roster(), awaited));
    }
    for (int group : new TreeSet<>(byGroup.keySet())) {
      BoardEntry board = directory.boardOf(new GroupId(group));
      List<String> deciders =
          requireNonNull(byGroup.get(group)).stream()
              .flatMap(replica -> replica.doubts().stream())
              .distinct()
              .sorted()
              .toList();
      if (board != null && !deciders.isEmpty()) {
        troubles.add(
            new Report.Trouble(board.name(), "in_doubt", board.roster().servers(), deciders));
      }
    }
    return troubles;
  }

  private boolean isAwaited(ServerId server, Stall stall) {
    return !hasAnswered(server)
        || stall.replicas().stream().anyMatch(replica -> replica.waitingFor().contains(server));
  }

  private List<Report.Replica> replicasOf(BoardEntry board) {
    return byGroup.getOrDefault(board.group().number(), List.of());
  }

  /** With the directory down, a group may be ahead of it. */
  private static List<ServerId> latestRoster(BoardEntry board, List<Report.Replica> found) {
    List<ServerId> roster = board.roster().servers();
    long epoch = board.roster().epoch();
    for (Report.Replica replica : found) {
      if (replica.epoch() > epoch) {
        roster = replica.roster();
        epoch = replica.epoch();
      }
    }
    return roster;
  }
}
