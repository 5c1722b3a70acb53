package tessera.control.admin;

import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.FleetPosition;

/** Builds operators' reports from the mirror and the findings of a survey. */
final class ReportBuilder {
  private static final int MAX_MOVES_SHOWN = 100;
  private static final int MAX_CHANGES_SHOWN = 1_000;

  private ReportBuilder() {}

  static List<ServerId> removedButNotDown(Directory directory) {
    return directory.positions().stream()
        .filter(position -> !directory.isListed(position) && !position.isDown())
        .map(FleetPosition::id)
        .toList();
  }

  static List<ServerId> withUncountedReplicas(Report.Findings findings, Directory directory) {
    return findings.replicas().stream()
        .filter(replica -> SurveyAnalysis.isUncounted(replica, directory))
        .map(replica -> replica.server().host())
        .toList();
  }

  /** Of the removed servers that have answered, it lists those that may not be wiped yet. */
  static Report.Fleet fleet(
      ServerId self,
      Directory directory,
      SurveyAnalysis analysis,
      List<Report.Vitals> removed,
      List<Report.KeptCopy> copies) {
    Map<ServerId, Long> uncounted = analysis.uncountedReplicas();
    List<FleetPosition> positions =
        directory.positions().stream()
            .filter(
                position -> directory.isListed(position) || uncounted.containsKey(position.id()))
            .toList();
    Report.Findings findings = analysis.findings();
    List<Report.Copying> copying = StopCheck.copiesUnderWay(directory, findings);
    Set<String> copied =
        copying.stream()
            .filter(Report.Copying::needsWait)
            .map(Report.Copying::board)
            .collect(toSet());
    List<BoardEntry> moving =
        directory.boards().stream()
            .filter(board -> !board.target().isEmpty() || copied.contains(board.name()))
            .toList();
    List<Report.Vitals> answered =
        Stream.concat(
                positions.stream().flatMap(it -> Stream.ofNullable(analysis.vitalsOf(it.id()))),
                removed.stream())
            .toList();
    boolean areAllCopiesMade = StopCheck.areAllCopiesMade(directory, findings);
    List<ServerId> absentees =
        positions.stream().map(FleetPosition::id).filter(directory::isAbsentee).toList();
    List<ServerId> removedAndUp =
        answered.stream()
            .map(Report.Vitals::server)
            .filter(directory::isRemoved)
            .distinct()
            .toList();
    var slow = new SlowServers(analysis);
    return new Report.Fleet(
        self,
        Stream.concat(
                positions.stream()
                    .map(position -> server(position, directory, analysis, uncounted, copies)),
                removed.stream()
                    .filter(vitals -> !uncounted.containsKey(vitals.server()))
                    .flatMap(vitals -> unlessCleared(vitals, directory)))
            .toList(),
        Stream.concat(positions.stream().map(FleetPosition::id), directory.unregisteredSeeds())
            .filter(id -> !analysis.hasAnswered(id))
            .toList(),
        directory.boards().size() - 1,
        directory.roster().servers(),
        analysis.troubles(),
        Stream.concat(
                positions.stream().map(position -> progress(position, directory)),
                directory.boards().stream().map(ReportBuilder::progress))
            .flatMap(Optional::stream)
            .limit(MAX_CHANGES_SHOWN)
            .toList(),
        directory.hasOutage(),
        moving.size(),
        moving.stream().limit(MAX_MOVES_SHOWN).map(ReportBuilder::entry).toList(),
        directory.boards().stream()
            .filter(board -> !board.isDirectory())
            .filter(board -> board.roster().era() > 0 || board.isDisplaced())
            .map(BoardEntry::name)
            .limit(MAX_CHANGES_SHOWN)
            .toList(),
        copies,
        analysis.frozen().limit(MAX_CHANGES_SHOWN).toList(),
        answered.stream()
            .filter(vitals -> vitals.encounters() != null && vitals.encounters().fenced())
            .map(Report.Vitals::server)
            .distinct()
            .toList(),
        unadopted(answered),
        directory.format(),
        directory.isReplacementPaused(),
        answered.stream()
            .filter(it -> areAllCopiesMade && StopCheck.isEmpty(it))
            .filter(it -> directory.isBeingEmptied(it.server()))
            .filter(it -> replicasOn(it.server(), directory, uncounted) == 0)
            .map(Report.Vitals::server)
            .distinct()
            .toList(),
        copying.stream()
            .sorted(Comparator.comparing(it -> !it.needsWait()))
            .limit(MAX_CHANGES_SHOWN)
            .toList(),
        LostHistory.of(directory, findings).limit(MAX_CHANGES_SHOWN).toList(),
        slow.servers(),
        slow.boardsHeldUp(directory).limit(MAX_CHANGES_SHOWN).toList(),
        directory.awaitedServers().isEmpty() ? null : directory.awaitedServers(),
        absentees.isEmpty() ? null : absentees,
        LoadForecast.of(directory, findings).reserve(),
        removedAndUp.isEmpty() ? null : removedAndUp);
  }

  private static int replicasOn(
      ServerId server, Directory directory, Map<ServerId, Long> uncounted) {
    return directory.replicasOn(server) + uncounted.getOrDefault(server, 0L).intValue();
  }

  /** Merges the servers' reports. */
  private static List<Report.Foreigner> unadopted(List<Report.Vitals> answered) {
    var byPlace = new TreeMap<String, Report.Foreigner>();
    answered.stream()
        .flatMap(vitals -> Stream.ofNullable(vitals.encounters()))
        .flatMap(met -> met.foreigners().stream())
        .forEach(it -> byPlace.merge(it.name() + " " + it.address(), it, ReportBuilder::merged));
    return List.copyOf(byPlace.values());
  }

  private static Report.Foreigner merged(Report.Foreigner one, Report.Foreigner other) {
    return new Report.Foreigner(
        one.name(),
        one.address(),
        (one.fences() ? one : other).relation(),
        one.fenced() || other.fenced(),
        one.fences() || other.fences());
  }

  static Report.Boards boards(Directory directory, List<Report.KeptCopy> copies) {
    Stream<Report.Entry> listed =
        directory.boards().stream().filter(board -> !board.isDirectory()).map(ReportBuilder::entry);
    return new Report.Boards(
        Stream.concat(listed, copies.stream().map(Report.KeptCopy::asEntry)).toList());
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
        board.involved().stream().filter(server -> !answered.contains(server.host())).toList(),
        List.of(),
        List.of());
  }

  private static Report.Entry entry(BoardEntry board) {
    String state;
    if (board.founding() != null) {
      state = "founding";
    } else if (board.isClosing()) {
      state = "deleting";
    } else if (board.isNotedDeleted()) {
      state = "deleted";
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
        board.target(),
        null,
        board.standIns().isEmpty() ? null : board.standIns());
  }

  private static Report.Server server(
      FleetPosition position,
      Directory directory,
      SurveyAnalysis analysis,
      Map<ServerId, Long> uncounted,
      List<Report.KeptCopy> copies) {
    int replicas = replicasOn(position.id(), directory, uncounted);
    String state =
        switch (position.duty()) {
          case ACTIVE -> "active";
          case DRAINED ->
              replicas > 0 || hasCopyToPassOn(position.id(), analysis, copies)
                  ? "draining"
                  : "drained";
          case REMOVED -> "removing";
        };
    return new Report.Server(
        position.id(),
        position.server().address().toString(),
        position.server().zone(),
        state,
        analysis.hasAnswered(position.id()) ? "up" : position.isDown() ? "down" : "silent",
        position.cell(),
        replicas,
        directory.neighboursOf(position.id()),
        Optional.ofNullable(analysis.vitalsOf(position.id()))
            .map(it -> it.with(null, null, null))
            .orElse(null),
        position.server().build());
  }

  /** A silent server cannot give up a copy, so that counts only if no running server has it. */
  private static boolean hasCopyToPassOn(
      ServerId server, SurveyAnalysis analysis, List<Report.KeptCopy> copies) {
    return copies.stream()
        .map(copy -> ServerId.hostsOf(copy.holders()))
        .filter(holders -> holders.contains(server))
        .anyMatch(
            holders ->
                analysis.hasAnswered(server) || holders.stream().noneMatch(analysis::hasAnswered));
  }

  private static Stream<Report.Server> unlessCleared(Report.Vitals vitals, Directory directory) {
    return Stream.ofNullable(directory.position(vitals.server()))
        .filter(position -> !directory.isListed(position) && !StopCheck.isEmpty(vitals))
        .map(
            position ->
                new Report.Server(
                    position.id(),
                    position.server().address().toString(),
                    position.server().zone(),
                    "removed",
                    "up",
                    position.cell(),
                    0,
                    0,
                    vitals.with(null, null, null),
                    position.server().build()));
  }

  private static Optional<Report.Progress> progress(FleetPosition position, Directory directory) {
    int left = directory.replicasOn(position.id());
    String kind =
        switch (position.duty()) {
          case ACTIVE -> "replace";
          case DRAINED -> "drain";
          case REMOVED -> "remove";
        };
    return left > 0 && (position.isDown() || !position.isActive())
        ? Optional.of(new Report.Progress(kind, position.id().name(), left))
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
