package tessera.torture.check;

import static tessera.torture.check.Promise.ANSWERS;
import static tessera.torture.check.Promise.ANSWER_TIME;
import static tessera.torture.check.Promise.EXPIRY;
import static tessera.torture.check.Promise.FOUNDING;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/** Rules that check a single answer: its format, its latency, and whether it is permitted. */
final class AnswerRules {
  /** Added to the deadline of an answer, because the server's timeout excludes the round trip. */
  private static final long ALLOWANCE = 250 * Time.MILLISECOND;

  static final long DEFAULT_TIMEOUT_MS = 5_000;
  private static final long MEMORY_MS = 5 * 60_000;
  private static final long MAX_AHEAD_MS = 60_000;

  /** How far the servers' clocks may be from each other and from the recorder's estimate. */
  private static final long CLOCK_SKEW_MS = 5_000;

  private static final Map<String, Set<Integer>> HTTP_BY_STATUS =
      Map.of(
          "confirmed", Set.of(200),
          "rejected", Set.of(409),
          "refused", Set.of(503),
          "unknown", Set.of(504),
          "invalid", Set.of(400, 401, 403, 404, 413));

  private final RunContext run;
  private final Findings findings;

  AnswerRules(RunContext run, Findings findings) {
    this.run = run;
    this.findings = findings;
  }

  void onAttempt(Entry.Attempt attempt) {
    var exchange = attempt.exchange();
    var edit = attempt.edit();
    checkTime(
        exchange, edit.has("timeoutMs") ? Json.number(edit, "timeoutMs") : DEFAULT_TIMEOUT_MS);
    findings.require(ANSWERS, isWellFormed(exchange), "not an answer to an edit: %s", exchange);
    var boards = edit.path("boards").propertyNames();
    var answer = exchange.answer();
    if (exchange.is("confirmed")) {
      var seqs = answer.path("seqs");
      boolean all =
          seqs.size() == boards.size() && boards.stream().allMatch(b -> Json.number(seqs, b) > 0);
      findings.require(ANSWERS, all, "not one seq for each of %s: %s", boards, exchange);
    } else if (exchange.is("rejected")) {
      boolean explained =
          SentEdit.isWorthRetrying(exchange.reason())
              ? answer.has("retryAfterMs")
              : boards.contains(Json.text(answer, "board")) && Json.number(answer, "seq") >= 0;
      findings.require(ANSWERS, explained, "lacks board and seq, or retryAfterMs: %s", exchange);
      if (exchange.reason().equals("no_such_board")) {
        deny(exchange, Set.of(Json.text(answer, "board")));
      }
    } else if (exchange.is("refused")) {
      findings.require(ANSWERS, answer.has("retryAfterMs"), "lacks retryAfterMs: %s", exchange);
    }
    checkValidity(attempt);
  }

  /** The load sends only well-formed edits to existing boards, so only age can make one invalid. */
  private void checkValidity(Entry.Attempt attempt) {
    var exchange = attempt.exchange();
    var name = EditName.of(attempt.subject(), attempt.edit());
    long at = attempt.edit().has("at") ? Json.number(attempt.edit(), "at") : attempt.clockMs();
    long ageWhenSentMs = attempt.clockMs() - at;
    long ageWhenAnsweredMs = ageWhenSentMs + (exchange.got() - exchange.sent()) / Time.MILLISECOND;
    if (!exchange.is("invalid")) {
      if (-ageWhenAnsweredMs > MAX_AHEAD_MS + CLOCK_SKEW_MS) {
        findings.require(EXPIRY, exchange.undecided(), "%s is from the future: %s", name, exchange);
      }
    } else if (exchange.reason().equals("expired")) {
      boolean outOfReach =
          ageWhenAnsweredMs > MEMORY_MS - CLOCK_SKEW_MS
              || -ageWhenSentMs > MAX_AHEAD_MS - CLOCK_SKEW_MS;
      findings.require(
          EXPIRY, outOfReach, "%s was only %s ms old: %s", name, ageWhenAnsweredMs, exchange);
    } else if (exchange.reason().equals("settled")) {
      findings.require(
          EXPIRY, name.n() <= attempt.settled(), "%s was not settled: %s", name, exchange);
    } else if (-ageWhenSentMs < MAX_AHEAD_MS - CLOCK_SKEW_MS) {
      deny(exchange, attempt.edit().path("boards").propertyNames());
    }
  }

  /** Whether an edit was already too old for any board to remember when it was sent. */
  static boolean isStale(Entry.Attempt attempt) {
    return attempt.edit().has("at")
        && attempt.clockMs() - Json.number(attempt.edit(), "at") > MEMORY_MS + CLOCK_SKEW_MS;
  }

  /** Checks the answer to a read or similar query, and returns whether it carries a result. */
  boolean onQuery(Exchange exchange, List<String> boards) {
    checkTime(exchange, DEFAULT_TIMEOUT_MS);
    if (exchange.is("invalid")) {
      deny(exchange, boards);
    } else {
      findings.require(
          ANSWERS,
          exchange.is("ok") || (exchange.undecided() && isWellFormed(exchange)),
          "not an answer to a read: %s",
          exchange);
    }
    return exchange.is("ok");
  }

  void onWatch(String board, boolean local, Exchange exchange) {
    // Whether a server may refuse a local watch depends on the roster; WatchRules checks that.
    if (!(local && exchange.is("invalid"))) {
      onQuery(exchange, List.of(board));
    }
  }

  void onCreation(Exchange exchange) {
    checkTime(exchange, DEFAULT_TIMEOUT_MS);
    boolean known = Set.of(200, 201, 409).contains(exchange.http()) || exchange.undecided();
    findings.require(ANSWERS, known, "not an answer to the making of a board: %s", exchange);
  }

  void onProbe(Entry.Probe probe) {
    var exchange = probe.exchange();
    checkTime(exchange, DEFAULT_TIMEOUT_MS);
    if (!exchange.undecided()) {
      findings.require(
          ANSWERS,
          exchange.http() == probe.expected() && isWellFormed(exchange),
          "%s should get a well-formed %s: %s",
          probe.what(),
          probe.expected(),
          exchange);
    }
  }

  private void deny(Exchange exchange, Collection<String> boards) {
    boolean deleted =
        exchange.reason().equals("no_such_board")
            && boards.stream().anyMatch(board -> run.mayBeDeleted(board, exchange));
    findings.require(FOUNDING, deleted, "a sound request to an existing board: %s", exchange);
  }

  private static boolean isWellFormed(Exchange exchange) {
    if (exchange.is("lost")) {
      return true;
    }
    var codes = HTTP_BY_STATUS.get(exchange.status());
    return codes != null
        && (exchange.http() == Exchange.NO_HTTP || codes.contains(exchange.http()))
        && (exchange.is("confirmed") || exchange.answer().has("message"))
        && (exchange.is("confirmed") || exchange.is("unknown") || !exchange.reason().isEmpty());
  }

  void checkTime(Exchange exchange, long timeoutMs) {
    long sent = exchange.sent();
    long got = exchange.got();
    long excess = got - sent - timeoutMs * Time.MILLISECOND - ALLOWANCE;
    boolean prompt =
        excess <= 0
            || run.silenced(exchange.server(), sent, got)
            || excess <= run.lateness(sent, got);
    findings.require(ANSWER_TIME, prompt, "allowed %s ms: %s", timeoutMs, exchange);
  }
}
