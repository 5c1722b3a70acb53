package tessera.torture.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import tessera.torture.plan.Ops;
import tessera.torture.record.Entry;
import tessera.torture.record.Json;
import tessera.torture.record.Time;
import tools.jackson.databind.JsonNode;

/** One edit as a board's clients know it: its part there, and every attempt to send it. */
final class SentEdit {
  /**
   * A compact summary of one attempt, since a board may have a million.
   *
   * @param seq where the answer places the edit on this board, if it does
   * @param details the other parts of a final answer that must be the same on every resend
   */
  record Try(
      String server, long sent, long got, String status, String reason, long seq, String details) {
    boolean is(String other) {
      return status.equals(other);
    }

    boolean isFinal() {
      return is("confirmed") || is("rejected");
    }

    boolean hadNoEffect() {
      return is("refused") || is("invalid");
    }

    boolean agreesWith(Try other) {
      return is(other.status) && reason.equals(other.reason) && details.equals(other.details);
    }

    @Override
    public String toString() {
      return "[%s, sent %s: %s at %s]"
          .formatted(
              server,
              Time.show(sent),
              String.join(" ", status, reason, details).replaceAll(" +", " ").strip(),
              Time.show(got));
    }
  }

  final EditName name;
  final List<String> boards;
  final long opsDigest;

  /** Whether it has a short {@code timeoutMs}. */
  final boolean impatient;

  final List<Try> tries = new ArrayList<>(1);

  /** Whether every attempt came too late for any board to remember the edit. */
  boolean stale = true;

  /** When the first answer came by which its client had settled it. */
  long settledBy = RunContext.NEVER;

  private final String ops;

  SentEdit(EditName name, String board, JsonNode edit) {
    this.name = name;
    impatient = edit.has("timeoutMs");
    boards = edit.path("boards").propertyNames().stream().map(String::intern).sorted().toList();
    ops = edit.path("boards").path(board).toString();
    opsDigest = Ops.digest(edit.path("boards").path(board));
  }

  void add(String board, Entry.Attempt attempt) {
    var exchange = attempt.exchange();
    var answer = exchange.answer();
    stale &= AnswerRules.isStale(attempt);
    if (name.n() <= attempt.settled()) {
      settledBy = Math.min(settledBy, exchange.got());
    }
    long seq = Json.ABSENT;
    String details = "";
    if (exchange.is("confirmed")) {
      var seqs = new TreeMap<String, JsonNode>();
      answer.path("seqs").forEachEntry(seqs::put);
      seq = Json.number(answer.path("seqs"), board);
      details = seqs.toString();
    } else if (exchange.is("rejected") && !isWorthRetrying(exchange.reason())) {
      seq = Json.text(answer, "board").equals(board) ? Json.number(answer, "seq") : Json.ABSENT;
      details = Json.text(answer, "board") + "@" + Json.number(answer, "seq");
    }
    tries.add(
        new Try(
            exchange.server().intern(),
            exchange.sent(),
            exchange.got(),
            exchange.status().intern(),
            exchange.reason().intern(),
            seq,
            details));
  }

  static boolean isWorthRetrying(String reason) {
    return reason.equals("held") || reason.equals("aborted");
  }

  JsonNode ops() {
    return Json.parse(ops);
  }

  boolean isMultiBoard() {
    return boards.size() > 1;
  }

  /** The first final answer to arrive. */
  Optional<Try> outcome() {
    return tries.stream().filter(Try::isFinal).findFirst();
  }

  long firstSent() {
    return tries.stream().mapToLong(Try::sent).min().orElseThrow();
  }

  /** When the first attempt that can have had an effect was sent. */
  long effectiveFrom() {
    return tries.stream()
        .filter(t -> !t.hadNoEffect())
        .mapToLong(Try::sent)
        .min()
        .orElse(RunContext.NEVER);
  }

  @Override
  public String toString() {
    var telling =
        tries.size() <= 6 ? tries : tries.stream().filter(t -> !t.is("refused")).limit(6).toList();
    return name + " " + (ops.length() > 300 ? ops.substring(0, 300) + "…" : ops) + " " + telling;
  }
}
