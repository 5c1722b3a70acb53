package tessera.torture.check;

import static tessera.torture.check.Promise.CATALOG;
import static tessera.torture.check.Promise.GUARDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Asked;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Judges labels, deletions, {@code ifSeq} and reverts. One user changes each such board, and
 * repeats each change until it is decided, so every answer can be foretold. An attempt that stayed
 * undecided must not take effect after its repetition.
 */
final class CatalogRules {
  /** A board's labels and mark, which it may have had from one time on, and had from another. */
  record Condition(JsonNode labels, boolean isDeleted, long mayBegin, long hasBegun) {}

  private final Findings findings;
  private final Ledger ledger;
  private final List<Condition> conditions = new ArrayList<>();
  private final Map<Long, Exchange> outcomes = new HashMap<>();
  private Condition now = new Condition(Json.object(), false, 0, 0);
  private long firstAttemptAt = RunContext.NEVER;
  private long seq;

  private CatalogRules(Findings findings, Ledger ledger) {
    this.findings = findings;
    this.ledger = ledger;
    conditions.add(now);
  }

  /** Returns the rules of each board, which then know its conditions. */
  static Map<String, CatalogRules> check(AdditionsRecord record) {
    var boards = new HashMap<String, CatalogRules>();
    record.ledgers.forEach(
        (board, ledger) -> boards.put(board, new CatalogRules(record.findings, ledger)));
    var owned = record.all(Ask.READ).stream().map(Asked::board).distinct().toList();
    for (var asked :
        record.all(
            Ask.LABEL, Ask.DELETE, Ask.UNDELETE, Ask.PURGE, Ask.EDIT, Ask.REVERT, Ask.READ)) {
      var rules = boards.get(asked.board());
      if (rules != null && owned.contains(asked.board())) {
        rules.onAnswer(asked);
      }
    }
    return boards;
  }

  /** The conditions that the board may have had at some time in the interval. */
  Stream<Condition> conditionsDuring(long from, long to) {
    int first = conditions.size() - 1;
    while (first > 0 && conditions.get(first).hasBegun > from) {
      first--;
    }
    return conditions.stream().skip(first).filter(condition -> condition.mayBegin <= to);
  }

  private void onAnswer(Asked asked) {
    var exchange = asked.exchange();
    if (asked.ask() != Ask.READ) {
      firstAttemptAt = Math.min(firstAttemptAt, exchange.sent());
    }
    if (exchange.undecided()) {
      return;
    }
    switch (asked.ask()) {
      case DELETE, UNDELETE -> {
        require(CATALOG, exchange.is("ok"), "a change of the mark failed", asked);
        change(now.labels, asked.ask() == Ask.DELETE, exchange);
      }
      case PURGE -> require(CATALOG, exchange.is("ok"), "a purge failed", asked);
      case LABEL -> onLabels(asked);
      case READ -> onRead(asked);
      default -> onEdit(asked);
    }
    firstAttemptAt = RunContext.NEVER;
  }

  private void onLabels(Asked asked) {
    if (isAdmitted(asked)) {
      ObjectNode labels = (ObjectNode) now.labels.deepCopy();
      labels.setAll((ObjectNode) asked.request()).removeNulls();
      require(CATALOG, hasLabels(asked, labels), "the labels are not " + labels, asked);
      change(labels, false, asked.exchange());
    }
  }

  private void onRead(Asked asked) {
    if (isAdmitted(asked)) {
      var shown = asked.exchange().answer();
      require(
          CATALOG,
          Json.number(shown, "seq") == seq
              && ledger.isTrueState(shown)
              && hasLabels(asked, now.labels),
          "the board has changed by itself",
          asked);
    }
  }

  private void onEdit(Asked asked) {
    var exchange = asked.exchange();
    var first = outcomes.putIfAbsent(Json.number(asked.request(), "n"), exchange);
    if (first != null) {
      require(
          GUARDS,
          first.status().equals(exchange.status())
              && first.answer().path("seqs").equals(exchange.answer().path("seqs")),
          "a resend has another outcome",
          asked);
    } else if (isAdmitted(asked)) {
      long ifSeq = Json.number(asked.request(), "ifSeq");
      if (ifSeq == Json.ABSENT || ifSeq == seq) {
        long confirmed = Json.number(exchange.answer().path("seqs"), ledger.board);
        require(GUARDS, confirmed == ++seq, "an edit did not take the next seq", asked);
      } else {
        require(GUARDS, exchange.reason().equals("changed"), "a stale ifSeq passed", asked);
      }
    }
  }

  /** A deleted board must say so, and no other. */
  private boolean isAdmitted(Asked asked) {
    var exchange = asked.exchange();
    boolean isKept =
        now.isDeleted
            ? exchange.http() == 404 && exchange.answer().path("deleted").asBoolean(false)
            : !exchange.is("invalid");
    require(CATALOG, isKept, now.isDeleted ? "a deleted board works" : "a board is denied", asked);
    return !now.isDeleted && isKept;
  }

  private static boolean hasLabels(Asked asked, JsonNode labels) {
    return asked.exchange().answer().path("labels").equals(labels);
  }

  private void change(JsonNode labels, boolean isDeleted, Exchange decision) {
    now = new Condition(labels, isDeleted, firstAttemptAt, decision.got());
    conditions.add(now);
  }

  private void require(Promise promise, boolean kept, String complaint, Asked asked) {
    findings.require(
        promise,
        kept,
        "%s: %s %s of %s: %s",
        complaint,
        asked.ask(),
        asked.request(),
        ledger.board,
        asked.exchange());
  }
}
