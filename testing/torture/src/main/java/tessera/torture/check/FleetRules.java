package tessera.torture.check;

import java.util.List;
import java.util.Set;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/** The rules for the operator's commands that concern no single board. */
final class FleetRules {
  /** The directory starts on the seeds. */
  private static final int SEEDS = 3;

  /** The notice period, the wait for a majority without the server, and the last request's 5 s. */
  private static final long LONGEST_STOP = (1 + 20 + 5) * Time.SECOND;

  private static final long STATUS_TIMEOUT_MS = 3_000;

  private FleetRules() {}

  static void check(RunContext run, Findings findings) {
    for (var rest : run.rests) {
      var atRest = rest.boards().get(Rest.DIRECTORY);
      if (atRest != null) {
        int size = Rosters.size(run.commands, Rest.DIRECTORY, rest.at(), SEEDS);
        checkRest(run, findings, rest.at(), atRest.roster(), size, rest.away());
      }
    }
    for (var unsafe : run.all(Entry.Unsafe.class)) {
      var answer = unsafe.exchange();
      if (!answer.undecided()) {
        findings.require(
            Promise.UNSAFE,
            unsafe.expected().contains(answer.http())
                && !Json.text(answer.answer(), "message").isEmpty(),
            "%s should get one of %s, and why: %s",
            unsafe.what(),
            unsafe.expected(),
            answer);
      }
    }
    for (var removed : run.all(Entry.Removed.class)) {
      String server = removed.ready().server();
      findings.require(
          Promise.REMOVAL, removed.ready().http() != 200, "it is ready: %s", removed.ready());
      findings.require(
          Promise.REMOVAL,
          removed.replicas().answer().path("replicas").isEmpty(),
          "it keeps replicas: %s",
          removed.replicas());
      findings.require(
          Promise.REMOVAL,
          removed
              .cluster()
              .answer()
              .path("servers")
              .valueStream()
              .noneMatch(listed -> Json.text(listed, "name").equals(server)),
          "clients are still told of %s: %s",
          server,
          removed.cluster());
    }
    for (var stop : run.all(Entry.Stopped.class)) {
      findings.require(
          Promise.HAND_OVER,
          stop.ended() - stop.told() <= LONGEST_STOP,
          "%s was told to stop at %s, and did not in time",
          stop.server(),
          Time.show(stop.told()));
    }
    var answers = new AnswerRules(run, findings);
    run.commands.forEach(c -> answers.checkTime(c.exchange(), AnswerRules.DEFAULT_TIMEOUT_MS));
    for (var status : run.all(Entry.Status.class)) {
      answers.checkTime(status.exchange(), STATUS_TIMEOUT_MS);
      findings.require(
          Promise.STATUS, status.exchange().is("ok"), "no status: %s", status.exchange());
    }
  }

  /** A settled roster has its size, and no server that was drained, removed or to be replaced. */
  static void checkRest(
      RunContext run,
      Findings findings,
      long at,
      List<String> roster,
      int size,
      List<String> dead) {
    findings.require(
        Promise.ROSTERS,
        Set.copyOf(roster).size() == size,
        "at %s it rests on %s, and not on %s servers",
        Time.show(at),
        roster,
        size);
    for (String server : roster) {
      findings.require(
          Promise.ROSTERS,
          !dead.contains(server) && !isWithdrawn(run, server, at),
          "at %s it rests on %s, which %s should have left",
          Time.show(at),
          roster,
          server);
    }
  }

  private static boolean isWithdrawn(RunContext run, String server, long at) {
    return run.commands.stream()
        .filter(c -> c.subject().equals(server) && c.exchange().is("ok") && c.exchange().got() < at)
        .reduce((earlier, later) -> later)
        .filter(command -> command.withdraws(server))
        .isPresent();
  }
}
