package tessera.torture.check;

import static tessera.torture.record.Time.SECOND;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import tessera.torture.check.SentEdit.Try;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/**
 * Checks a board's availability during maintenance, while the directory is down, and while the
 * board waits for an operator.
 */
final class OutageRules {
  /** How long a server that listens again may take to serve. */
  static final long RESTART_DELAY = 8 * SECOND;

  /** For how long a server still serves after SIGTERM. */
  private static final long NOTICE = SECOND;

  private static final long NEARLY_TIMED_OUT =
      AnswerRules.DEFAULT_TIMEOUT_MS * Time.MILLISECOND - SECOND;

  /** A board that is offered fewer edits than this is not judged. */
  private static final int MIN_OFFERED = 5;

  /** The operations during which no edit may fail, unless there is another fault. */
  private static final Map<String, Promise> CALM =
      Map.of(
          Fault.DRAIN, Promise.CALM_DRAIN,
          Fault.STOP, Promise.HAND_OVER,
          Fault.ROTATION, Promise.CALM_ROTATION);

  private final BoardRecord board;
  private final Rosters rosters;
  private final Findings findings;
  private final RunContext run;

  private OutageRules(BoardRecord board, Rosters rosters) {
    this.board = board;
    this.rosters = rosters;
    findings = board.findings;
    run = board.run;
  }

  static void check(BoardRecord board, Rosters rosters) {
    var outages = new OutageRules(board, rosters);
    for (var fault : board.run.faults) {
      var calm = CALM.get(fault.kind());
      if (calm != null && board.run.wasOnlyFault(fault)) {
        outages.checkCalm(calm, fault);
      } else if (fault.kind().equals(Fault.NO_DIRECTORY) && rosters.wasKnown(fault.from())) {
        outages.checkWithoutDirectory(fault);
      }
    }
    for (var status : board.run.all(Entry.Status.class)) {
      if (status.exchange().is("ok") && rosters.wasKnown(status.exchange().sent())) {
        outages.checkStatus(status);
      }
    }
    for (var vouch : board.run.all(Entry.Vouch.class)) {
      if (vouch.board().equals(board.id)) {
        outages.checkVouch(vouch);
      }
    }
  }

  private void checkCalm(Promise promise, Fault work) {
    for (var edit : firstSentIn(work.from(), work.to())) {
      for (var attempt : edit.tries) {
        // A multi-board edit counts in its first board's file.
        if (attempt.got() < work.to() && edit.boards.get(0).equals(board.id)) {
          boolean failed =
              attempt.is("refused")
                  || attempt.is("lost")
                  || attempt.reason().equals("aborted")
                  || (attempt.is("unknown") && !edit.impatient && !isOvertaken(edit, attempt));
          findings.require(
              promise,
              !failed || isRefusedByStoppingServer(attempt, work),
              "%s got %s during the %s",
              edit.name,
              attempt,
              work);
        }
      }
    }
  }

  /**
   * Whether this copy was still in progress when its client got the outcome and settled the edit,
   * which ends the copy at once. A copy that timed out does not count: it was stuck, even if its
   * resend succeeded.
   */
  private static boolean isOvertaken(SentEdit edit, Try copy) {
    return edit.settledBy <= copy.got()
        && copy.got() - copy.sent() < NEARLY_TIMED_OUT
        && edit.outcome().filter(outcome -> outcome.got() < copy.got()).isPresent();
  }

  /**
   * These clients ignore {@code leaving}, so a stopping server may eventually refuse them. It must
   * first keep serving for its notice period, and answer the requests in progress.
   */
  private static boolean isRefusedByStoppingServer(Try attempt, Fault work) {
    return work.kind().equals(Fault.STOP)
        && work.servers().contains(attempt.server())
        && (attempt.is("refused") || attempt.is("lost"))
        && (attempt.is("lost") ? attempt.sent() : attempt.got()) > work.from() + NOTICE;
  }

  private void checkWithoutDirectory(Fault down) {
    var affected = new TreeSet<>(down.servers());
    long from = down.from();
    for (var other : run.faults) {
      if (down.from() < other.from() && other.from() < down.to()) {
        affected.addAll(other.servers());
        from = Math.max(from, other.to());
      }
    }
    var span = rosters.during(down.from(), down.to());
    if (span.size() - count(span, affected) < span.majority()) {
      return;
    }
    // Resends count too: a board that is stuck has a backlog, which lets no new edits in.
    long due = from + RESTART_DELAY;
    var attempts =
        board.edits.values().stream()
            .filter(edit -> !edit.isMultiBoard())
            .flatMap(edit -> edit.tries.stream())
            .filter(t -> due < t.sent() && t.got() < down.to() && !t.is("invalid"))
            .toList();
    for (String server : run.start.servers()) {
      var offered = attempts.stream().filter(attempt -> attempt.server().equals(server)).toList();
      if (!down.servers().contains(server)) {
        requireProgress(Promise.NO_DIRECTORY, offered, down);
      }
    }
  }

  private void checkStatus(Entry.Status status) {
    var exchange = status.exchange();
    var span = rosters.during(exchange.sent(), exchange.got());
    if (!span.isStill()) {
      return;
    }
    var trouble =
        exchange
            .answer()
            .path("troubles")
            .valueStream()
            .filter(t -> Json.text(t, "board").equals(board.id))
            .filter(t -> Json.text(t, "problem").equals("no_majority"))
            .findFirst();
    long alive = span.size() - count(span, status.dead());
    long proven = alive - count(span, status.restarted());
    var silent = Json.strings(exchange.answer().path("silent"));
    if (proven >= span.majority()) {
      // A server that was too slow to answer counts as missing.
      findings.require(
          Promise.MAJORITY_WORKS,
          trouble.isEmpty() || !status.dead().containsAll(silent),
          "with only %s dead, status at %s says %s",
          status.dead(),
          Time.show(exchange.sent()),
          trouble);
    } else if (alive <= span.majority()) {
      var awaited = Json.strings(trouble.orElse(Json.object()).path("waitingFor"));
      findings.require(
          Promise.STATUS,
          awaited.stream().anyMatch(status.dead()::contains)
              && span.holders().containsAll(awaited)
              && awaited.stream()
                  .allMatch(
                      s ->
                          status.dead().contains(s)
                              || status.restarted().contains(s)
                              || silent.contains(s)),
          "on %s, with %s dead and %s restarted, %s at %s says it waits for %s",
          span.holders(),
          status.dead(),
          status.restarted(),
          exchange.server(),
          Time.show(exchange.sent()),
          awaited);
    }
  }

  private void checkVouch(Entry.Vouch vouch) {
    var trial = vouch.trial();
    findings.require(
        Promise.VOUCH,
        trial.undecided() || (trial.is("ok") && !trial.answer().path("applied").asBoolean(true)),
        "a vouch without confirm should only tell: %s",
        trial);
    for (var attempt : singleBoardAttempts(trial.sent(), vouch.confirmed().sent())) {
      findings.require(Promise.VOUCH, !attempt.isFinal(), "went on unvouched: %s", attempt);
    }
    var confirmed = vouch.confirmed();
    findings.require(
        Promise.VOUCH_WORKS,
        confirmed.answer().path("applied").asBoolean(false),
        "the vouch was not taken: %s",
        confirmed);
    // Edits that have waited since before the vouch count too: a backlog lets no new ones in.
    var offered =
        board.edits.values().stream()
            .filter(edit -> !edit.isMultiBoard())
            .flatMap(edit -> edit.outcome().stream())
            .filter(outcome -> confirmed.sent() < outcome.got() && outcome.got() < vouch.until());
    findings.require(
        Promise.VOUCH_WORKS,
        offered.anyMatch(outcome -> outcome.is("confirmed")),
        "confirmed nothing after %s",
        confirmed);
  }

  private void requireProgress(Promise promise, List<Try> offered, Fault fault) {
    if (offered.size() >= MIN_OFFERED) {
      findings.require(
          promise,
          offered.stream().anyMatch(Try::isFinal),
          "decided none of %s edits during the %s, such as %s",
          offered.size(),
          fault,
          offered.get(offered.size() - 1));
    }
  }

  /** Those that were answered in the interval, of edits that can have had no effect before. */
  private List<Try> singleBoardAttempts(long from, long to) {
    return board.edits.values().stream()
        .filter(edit -> !edit.isMultiBoard() && edit.effectiveFrom() > from)
        .flatMap(edit -> edit.tries.stream())
        .filter(attempt -> from < attempt.sent() && attempt.got() < to)
        .toList();
  }

  private List<SentEdit> firstSentIn(long from, long to) {
    return board.edits.values().stream()
        .filter(edit -> from < edit.firstSent() && edit.firstSent() < to)
        .toList();
  }

  private static long count(Rosters.Span span, Collection<String> servers) {
    return servers.stream().filter(span.holders()::contains).count();
  }
}
