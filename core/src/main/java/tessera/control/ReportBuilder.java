package tessera.control;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;

/** Words the mirror and a survey's findings as reports for an operator. */
final class ReportBuilder {
  private static final int MAX_MOVES_SHOWN = 100;
  private static final int MAX_CHANGES_SHOWN = 1_000;

  private ReportBuilder() {}

  /** Whether a server is still of interest: it is not removed, or has yet to be emptied. */
  static boolean isListed(FleetPosition seat, Directory directory) {
    return seat.duty() != FleetPosition.Duty.REMOVED || directory.replicasOn(seat.id()) > 0;
  }

  /** They hold the directory from the start, and can register only while that has its majority. */
  static Stream<ServerId> unregisteredSeeds(Directory directory) {
    return directory.roster().servers().stream().filter(id -> directory.seat(id) == null);
  }

  static Report.Fleet fleet(ServerId self, Directory directory, SurveyAnalysis analysis) {
    List<FleetPosition> seats =
        directory.seats().stream().filter(seat -> isListed(seat, directory)).toList();
    List<BoardEntry> moving =
        directory.boards().stream().filter(board -> !board.target().isEmpty()).toList();
    return new Report.Fleet(
        self,
        seats.stream().map(seat -> server(seat, directory, analysis)).toList(),
        Stream.concat(seats.stream().map(FleetPosition::id), unregisteredSeeds(directory))
            .filter(id -> !analysis.hasAnswered(id))
            .toList(),
        directory.boards().size() - 1,
        directory.roster().servers(),
        analysis.troubles(),
        Stream.concat(
                seats.stream().map(seat -> progress(seat, directory)),
                directory.boards().stream().map(ReportBuilder::progress))
            .flatMap(Optional::stream)
            .limit(MAX_CHANGES_SHOWN)
            .toList(),
        directory.hasOutage(),
        moving.size(),
        moving.stream().limit(MAX_MOVES_SHOWN).map(ReportBuilder::entry).toList());
  }

  static Report.Boards boards(Directory directory) {
    return new Report.Boards(
        directory.boards().stream()
            .filter(board -> !board.isDirectory())
            .map(ReportBuilder::entry)
            .toList());
  }

  static Report.Board board(BoardEntry board, Report.Findings findings) {
    List<ServerId> answered = findings.vitals().stream().map(Report.Vitals::server).toList();
    Optional<Report.Replica> furthest =
        findings.replicas().stream()
            .filter(Report.Replica::isWorking)
            .max(
                Comparator.comparingLong(Report.Replica::view)
                    .thenComparingLong(Report.Replica::seq));
    return new Report.Board(
        entry(board),
        furthest.map(Report.Replica::view).orElse(0L),
        furthest.map(Report.Replica::sequencer).orElse(null),
        findings.replicas().stream().sorted(Comparator.comparing(Report.Replica::server)).toList(),
        board.involved().stream().filter(server -> !answered.contains(server)).toList());
  }

  private static Report.Entry entry(BoardEntry board) {
    String state;
    if (board.founding() != null) {
      state = "founding";
    } else if (board.isClosing()) {
      state = "deleting";
    } else {
      state = board.target().isEmpty() ? "ready" : "moving";
    }
    return new Report.Entry(
        board.name(),
        board.settings().app(),
        board.settings().affinity(),
        !board.settings().pinned().isEmpty(),
        state,
        board.replicas(),
        board.roster().servers(),
        board.target());
  }

  private static Report.Server server(
      FleetPosition seat, Directory directory, SurveyAnalysis analysis) {
    int replicas = directory.replicasOn(seat.id());
    String state =
        switch (seat.duty()) {
          case ACTIVE -> "active";
          case DRAINED -> replicas > 0 ? "draining" : "drained";
          case REMOVED -> "removing";
        };
    return new Report.Server(
        seat.id(),
        seat.server().address().toString(),
        seat.server().zone(),
        state,
        analysis.hasAnswered(seat.id()) ? "up" : seat.isDown() ? "down" : "silent",
        seat.cell(),
        replicas,
        directory.neighboursOf(seat.id()),
        analysis.vitalsOf(seat.id()));
  }

  private static Optional<Report.Progress> progress(FleetPosition seat, Directory directory) {
    int left = directory.replicasOn(seat.id());
    String kind =
        switch (seat.duty()) {
          case ACTIVE -> "replace";
          case DRAINED -> "drain";
          case REMOVED -> "remove";
        };
    return left > 0 && (seat.isDown() || !seat.isActive())
        ? Optional.of(new Report.Progress(kind, seat.id().name(), left))
        : Optional.empty();
  }

  private static Optional<Report.Progress> progress(BoardEntry board) {
    if (board.isClosing()) {
      return Optional.of(new Report.Progress("delete", board.name(), board.roster().size()));
    }
    int left = Math.abs(board.replicas() - board.roster().size());
    boolean isSwapping = left == 1 && board.leavers().size() == board.newcomers().size() + 1;
    boolean wasResized = board.replicas() != board.settings().replicas();
    return left > 0 && (wasResized || !isSwapping)
        ? Optional.of(new Report.Progress("resize", board.name(), left))
        : Optional.empty();
  }
}
