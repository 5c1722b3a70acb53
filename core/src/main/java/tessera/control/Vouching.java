package tessera.control;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Command.Rescue.Order;
import tessera.api.Report;
import tessera.api.Siblings;
import tessera.base.ServerId;

/**
 * Implements {@code vouch}, for boards of which a survey has just found no working replica. It lets
 * a restarted replica count towards its own roster's majority. It changes no era, and so needs no
 * directory.
 */
record Vouching(Command.Vouch vouch, FleetSurvey fleetSurvey, OpenCommand command) {
  private static final String WARNING =
      "If the disk of %s is in fact an older copy, such as a restored backup, confirmed edits may"
          + " be lost without a trace.";

  private static final String FROZEN =
      "board %s has since gone on without the copy on %s: bring back %s, or accept their loss";

  void decide(SurveyAnalysis survey) {
    ServerId server = vouch.server();
    if (!survey.hasAnswered(server)) {
      command.refuse(server + " does not answer: start it, with the disk that you vouch for");
      return;
    }
    List<StalledBoard> stalls =
        survey.stalls().stream()
            .filter(
                stall ->
                    stall.needed().stream()
                        .anyMatch(lane -> server.sameHost(lane) && !stall.frozen().contains(lane)))
            .toList();
    if (stalls.isEmpty()) {
      command.refuse(
          survey.stalls().stream()
              .filter(stall -> stall.frozen().stream().anyMatch(server::sameHost))
              .map(stall -> FROZEN.formatted(stall.board().name(), server, stall.roster()))
              .findFirst()
              .orElse(SurveyAnalysis.noneWaits(vouch.board(), List.of(server))));
      return;
    }
    var report =
        new Report.Rescue(
            vouch.isConfirmed(),
            stalls.stream().map(stall -> stall.board().name()).toList(),
            WARNING.formatted(server) + survey.noteOfMore(vouch.board(), List.of(server)));
    if (vouch.isConfirmed()) {
      order(stalls, report);
    } else {
      command.finish(report);
    }
  }

  /** Carries out an order on all lanes of the server that is vouched for. */
  static void obey(
      Command.Rescue rescue, Siblings<LocalStatusReporter> lanes, Consumer<Answer> answer) {
    lanes.<List<Order>>askAll(
        (lane, done) -> lane.rescue(rescue, done),
        done ->
            answer.accept(
                done.stream().flatMap(List::stream).distinct().count() == rescue.orders().size()
                    ? new Report.Accepted("done")
                    : new Answer.Unknown("a board has changed since the survey")));
  }

  private void order(List<StalledBoard> stalls, Report.Rescue report) {
    List<Order> orders =
        stalls.stream()
            .map(stall -> new Order(stall.board().group().number(), stall.epoch()))
            .toList();
    fleetSurvey.call(
        List.of(vouch.server()),
        new Command.Rescue(orders),
        command.deadlineNanos(),
        given ->
            command.finish(
                given instanceof Report
                    ? report
                    : new Answer.Unknown("not every server took the order: look at the status")));
  }
}
