package tessera.control.recovery;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Rescue.Order;
import tessera.api.Report;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.control.survey.FleetSurvey;
import tessera.control.survey.LocalStatusReporter;
import tessera.control.survey.StalledBoard;
import tessera.control.survey.SurveyAnalysis;
import tessera.directory.BoardEntry;

/**
 * Implements {@code vouch}, for boards of which a survey has just found no working replica. It lets
 * a restarted replica count towards its own roster's majority. It changes no era, and so needs no
 * directory.
 */
public record Vouching(Command.Vouch vouch, FleetSurvey fleetSurvey, OpenCommand command) {
  private static final String WARNING =
      "If the disk of %s is in fact an older copy, such as a restored backup, confirmed edits may"
          + " be lost without a trace.";

  private static final String NOT_TAKEN =
      "not every replica took the order: look at the status. A disk that was moved or copied must go back to"
          + " its former machine, host name and folder, and one that left its proof with a missing"
          + " server needs that server back. One that lacks what its server last wrote is an old copy."
          + " Otherwise use accept-loss";

  private static final String FROZEN =
      "board %s has since gone on without the copy on %s: bring back %s, or accept their loss";

  public List<BoardEntry> suspectsIn(SurveyAnalysis survey) {
    return survey.suspectsOn(serversIn(survey));
  }

  private List<ServerId> serversIn(SurveyAnalysis survey) {
    return vouch.servers().isEmpty()
        ? survey.vitals().stream().map(Report.Vitals::server).toList()
        : vouch.servers();
  }

  public void decide(SurveyAnalysis survey) {
    List<ServerId> servers = serversIn(survey);
    var stalls = new TreeMap<ServerId, List<StalledBoard>>();
    for (ServerId server : servers) {
      if (!survey.hasAnswered(server)) {
        command.refuse(server + " does not answer: start it, with the disk that you vouch for");
        return;
      }
    }
    for (StalledBoard stall : survey.stalls()) {
      var lanes = new ArrayList<>(stall.needed());
      lanes.removeAll(stall.frozen());
      for (ServerId server : ServerId.hostsOf(lanes)) {
        stalls.computeIfAbsent(server, unused -> new ArrayList<>()).add(stall);
      }
    }
    stalls.keySet().retainAll(servers);
    if (stalls.isEmpty()) {
      command.refuse(whyNoneApplies(survey));
      return;
    }
    var report =
        new Report.Rescue(
            vouch.isConfirmed(),
            stalls.values().stream()
                .flatMap(List::stream)
                .map(stall -> stall.board().name())
                .distinct()
                .toList(),
            WARNING.formatted(stalls.keySet().stream().map(ServerId::name).collect(joining(" or ")))
                + survey.noteOfMore(vouch.board(), servers));
    if (vouch.isConfirmed()) {
      order(stalls, report);
    } else {
      command.finish(report);
    }
  }

  private String whyNoneApplies(SurveyAnalysis survey) {
    if (vouch.servers().isEmpty()) {
      return "no board that you named lacks a majority on servers that answer";
    }
    ServerId server = vouch.servers().get(0);
    return survey.stalls().stream()
        .filter(stall -> stall.frozen().stream().anyMatch(server::sameHost))
        .map(stall -> FROZEN.formatted(stall.board().name(), server, stall.roster()))
        .findFirst()
        .orElse(SurveyAnalysis.noneWaits(vouch.board(), vouch.servers()));
  }

  /** Carries out an order on all lanes of the server that is vouched for. */
  public static void obey(
      Command.Rescue rescue, Siblings<LocalStatusReporter> lanes, Consumer<Answer> answer) {
    lanes.<List<Order>>askAll(
        (lane, done) -> lane.rescue(rescue, done),
        done ->
            answer.accept(
                done.stream().flatMap(List::stream).distinct().count() == rescue.orders().size()
                    ? new Report.Accepted("done")
                    : new Answer.Unknown("a board has changed since the survey")));
  }

  private void order(Map<ServerId, List<StalledBoard>> stalls, Report.Rescue report) {
    var answers = new ArrayList<Answer>();
    stalls.forEach(
        (server, boards) ->
            fleetSurvey.call(
                List.of(server),
                new Command.Rescue(boards.stream().map(Vouching::orderFor).toList()),
                command.deadlineNanos(),
                answer -> {
                  answers.add(answer);
                  if (answers.size() == stalls.size()) {
                    finish(answers, report);
                  }
                }));
  }

  private static Order orderFor(StalledBoard stall) {
    return new Order(stall.board().group().number(), stall.epoch());
  }

  private void finish(List<Answer> answers, Report.Rescue report) {
    command.finish(
        answers.stream().allMatch(Report.class::isInstance)
            ? report
            : new Answer.Unknown(NOT_TAKEN));
  }
}
