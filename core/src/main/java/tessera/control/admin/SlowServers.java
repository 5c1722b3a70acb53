package tessera.control.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;

/**
 * Finds the boards that slow servers hold up. Latencies do not show those servers, because an edit
 * waits on the healthy server that its client has sent it to.
 */
final class SlowServers {
  private final SurveyAnalysis survey;
  private final Map<ServerId, Set<Integer>> tokensBySlowLane = new HashMap<>();

  SlowServers(SurveyAnalysis survey) {
    this.survey = survey;
    survey.vitals().stream()
        .flatMap(Report.Vitals::slowLanes)
        .forEach(slow -> tokensBySlowLane.put(slow.lane(), Set.copyOf(slow.tokens())));
  }

  List<ServerId> servers() {
    return tokensBySlowLane.keySet().stream().map(ServerId::host).distinct().sorted().toList();
  }

  Stream<Report.SlowBoard> boardsHeldUp(Directory directory) {
    return directory.boards().stream()
        .map(board -> new Report.SlowBoard(board.name(), awaitedBy(board)))
        .filter(board -> !board.servers().isEmpty());
  }

  private List<ServerId> awaitedBy(BoardEntry board) {
    List<ServerId> running = board.roster().servers().stream().filter(survey::hasAnswered).toList();
    List<ServerId> slow = running.stream().filter(tokensBySlowLane::containsKey).toList();
    int majority = board.roster().majority();
    if (running.size() < majority) {
      return List.of();
    }
    return running.size() - slow.size() < majority
        ? slow
        : slow.stream().filter(lane -> isSequencer(lane, board)).toList();
  }

  private boolean isSequencer(ServerId lane, BoardEntry board) {
    return tokensBySlowLane.getOrDefault(lane, Set.of()).contains(board.group().number());
  }
}
