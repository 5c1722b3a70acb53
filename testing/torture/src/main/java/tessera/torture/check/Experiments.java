package tessera.torture.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Entry.Step;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/**
 * The rules for the experiments that have a cluster of their own. Each kind of experiment has one
 * line in the report. {@link AppendHistory} judges what its boards hold in the end.
 */
final class Experiments {
  private static final long LONGEST_RECOVERY = 60 * Time.SECOND;

  private Experiments() {}

  static void check(RunContext run, Findings all) {
    run.all(Step.class).stream()
        .collect(groupingBy(Step::experiment, LinkedHashMap::new, toList()))
        .forEach(
            (experiment, steps) -> {
              var findings = new Findings(experiment.toString());
              var promise = Promise.valueOf(experiment.kind().name());
              steps.forEach(step -> checkStep(step, promise, findings));
              checkDenials(steps, promise, findings);
              run.all(Entry.Retried.class).stream()
                  .filter(retried -> retried.experiment().equals(experiment))
                  .forEach(retried -> checkRecovery(retried, promise, findings));
              var losses =
                  run.all(Entry.Loss.class).stream()
                      .filter(loss -> loss.experiment().equals(experiment))
                      .toList();
              AppendHistory.check(steps, losses, promise, findings);
              all.addAll(findings);
            });
  }

  private static void checkStep(Step step, Promise promise, Findings findings) {
    var answer = step.exchange();
    String board = step.board();
    switch (step.action()) {
      case SALVAGE ->
          findings.require(promise, answer.is("ok"), "%s was not set aside: %s", board, answer);
      case MAKE_RIVAL ->
          findings.require(promise, !answer.is("ok"), "%s was made again: %s", board, answer);
      case READ_FORBIDDEN ->
          findings.require(
              promise, !answer.is("ok"), "another board's token read %s: %s", board, answer);
      case LAST_EDIT, LAST_READ ->
          findings.require(promise, succeeded(answer), "%s is not served: %s", board, answer);
      case WRONG_COMMAND ->
          findings.require(
              promise,
              answer.is("invalid") || answer.is("refused"),
              "accept-loss %s was not refused: %s",
              step.request(),
              answer);
      case STATUS -> checkStatus(step, promise, findings);
      case MAKE, EDIT, READ, SHOWN, COMMAND -> {}
    }
    if (answer.is("ok") && List.of(Action.READ, Action.LAST_READ).contains(step.action())) {
      String name = Json.text(answer.answer().path("state"), "name");
      findings.require(promise, name.equals(board), "%s is really %s: %s", board, name, answer);
    }
  }

  /**
   * A directory that has lost its entry for a board may report the board as missing until it has
   * adopted it again. A board that had to be salvaged is deleted.
   */
  private static void checkDenials(List<Step> steps, Promise promise, Findings findings) {
    var deleted =
        steps.stream().filter(s -> s.action() == Action.SALVAGE).map(Step::board).toList();
    for (var step : steps) {
      if (step.action() == Action.EDIT
          && step.experiment().kind() != Experiment.Kind.DIRECTORY_LOSS
          && deleted.stream().noneMatch(step.request().path("boards")::has)) {
        var answer = step.exchange();
        findings.require(promise, answer.http() != 404, "a board was denied: %s", answer);
      }
    }
  }

  /** The server may be too slow to hear from the one replica that it reaches, and then says so. */
  private static void checkStatus(Step step, Promise promise, Findings findings) {
    var status = step.exchange().answer();
    var troubles =
        status
            .path("troubles")
            .valueStream()
            .filter(trouble -> Json.text(trouble, "board").equals(step.board()))
            .filter(trouble -> Json.text(trouble, "problem").equals("no_majority"))
            .filter(
                trouble ->
                    !Json.strings(status.path("silent"))
                        .containsAll(Json.strings(trouble.path("roster"))))
            .toList();
    findings.require(promise, step.exchange().is("ok"), "no status: %s", step.exchange());
    findings.require(promise, troubles.isEmpty(), "status calls a working board %s", troubles);
  }

  private static void checkRecovery(Entry.Retried retried, Promise promise, Findings findings) {
    for (var answer : retried.answers()) {
      findings.require(
          promise,
          succeeded(answer) && answer.sent() - retried.since() <= LONGEST_RECOVERY,
          "not working within a minute after %s, at %s: %s",
          retried.after(),
          Time.show(retried.since()),
          answer);
    }
  }

  private static boolean succeeded(Exchange answer) {
    return answer.is("ok") || answer.is("confirmed");
  }
}
