package tessera.control;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;

/** Finds the boards that would have no working majority if some servers stopped now. */
final class StopCheck {
  private static final int MAX_BOARDS_SHOWN = 100;

  private record Replica(ServerId lane, int group) {}

  private final Set<ServerId> stopping;
  private final Set<ServerId> current;
  private final Set<Replica> unfit;
  private final Map<ServerId, Report.Vitals> vitals = new HashMap<>();

  /** The findings are those of a survey without subjects, which lists the unhealthy replicas. */
  private StopCheck(List<ServerId> stopping, Directory directory, Report.Findings findings) {
    this.stopping = Set.copyOf(stopping);
    this.current =
        FleetSurvey.isTruncated(findings) ? Set.of() : FleetSurvey.joinedAmong(findings, directory);
    this.unfit =
        findings.replicas().stream()
            .filter(replica -> !replica.isWorking())
            .map(replica -> new Replica(replica.server(), replica.group()))
            .collect(toSet());
    findings.vitals().forEach(each -> vitals.put(each.server(), each));
  }

  static Report.StopCheck of(
      List<ServerId> stopping, Directory directory, Report.Findings findings) {
    var check = new StopCheck(stopping, directory, findings);
    List<BoardEntry> blocking = directory.boards().stream().filter(check::blocks).toList();
    return new Report.StopCheck(
        blocking.isEmpty(),
        blocking.size(),
        blocking.stream().limit(MAX_BOARDS_SHOWN).map(check::describe).toList());
  }

  /** A board that moves may be at any roster on its way, so the smallest of them sets the limit. */
  private boolean blocks(BoardEntry board) {
    long stopped = board.involved().stream().filter(this::stops).count();
    int size = board.roster().size();
    int smallest = board.target().isEmpty() ? size : Math.min(size, board.target().size());
    return stopped > 0 && stopped + absentFrom(board).size() > (smallest - 1) / 2;
  }

  /**
   * A member can work now and yet be of no use then: its disk is full, or another that stays cannot
   * reach it.
   */
  private List<ServerId> absentFrom(BoardEntry board) {
    List<ServerId> staying = board.involved().stream().filter(lane -> !stops(lane)).toList();
    List<Report.Vitals> working =
        staying.stream()
            .filter(lane -> works(lane, board))
            .map(lane -> requireNonNull(vitals.get(lane.host())))
            .toList();
    return staying.stream()
        .filter(lane -> !works(lane, board) || working.stream().anyMatch(it -> it.cannotUse(lane)))
        .toList();
  }

  /** A newcomer is admitted only after it has caught up, so until then it costs no majority. */
  private boolean works(ServerId lane, BoardEntry board) {
    return current.contains(lane.host())
        && !(board.roster().contains(lane)
            && unfit.contains(new Replica(lane, board.group().number())));
  }

  private boolean stops(ServerId lane) {
    return stopping.contains(lane.host());
  }

  private Report.StopCheck.Board describe(BoardEntry board) {
    return new Report.StopCheck.Board(board.name(), board.roster().servers(), absentFrom(board));
  }
}
