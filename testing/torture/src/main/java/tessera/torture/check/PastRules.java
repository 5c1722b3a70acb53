package tessera.torture.check;

import static tessera.torture.check.Promise.PAST;

import java.util.List;
import tessera.torture.plan.Document;
import tessera.torture.plan.Model;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Asked;
import tessera.torture.record.Json;

/** Judges past states, diffs and pages of history. Nothing expires, so none may be 410. */
final class PastRules {
  private final Findings findings;
  private final Ledger ledger;
  private final Asked asked;

  private PastRules(AdditionsRecord record, Asked asked) {
    findings = record.findings;
    ledger = record.ledger(asked.board());
    this.asked = asked;
  }

  static void check(AdditionsRecord record) {
    for (var asked : record.all(Ask.PAST, Ask.DIFF, Ask.HISTORY)) {
      var rules = new PastRules(record, asked);
      var exchange = asked.exchange();
      if (exchange.is("ok")) {
        switch (asked.ask()) {
          case PAST -> rules.checkState();
          case DIFF -> rules.checkDiff();
          default -> rules.checkPage();
        }
      } else if (!exchange.undecided() && !rules.ledger.mayBePurged(exchange)) {
        rules.require(false, "a kept past was denied");
      }
    }
  }

  private void checkState() {
    var shown = asked.exchange().answer();
    long seq = Json.number(shown, "seq");
    require(ledger.isTrueState(shown), "the board never had this state");
    long asOf = Json.number(asked.request(), "asOf");
    if (asOf == Json.ABSENT) {
      require(seq == Json.number(asked.request(), "seq"), "another seq is shown");
      return;
    }
    require(ledger.times.getOrDefault(seq, 0L) <= asOf, "a later state is shown");
    long nextTime = ledger.times.getOrDefault(seq + 1, Json.ABSENT);
    require(
        seq >= ledger.confirmedBefore(asked.exchange().sent())
            || nextTime == Json.ABSENT
            || nextTime > asOf,
        "an earlier state is shown");
  }

  private void checkDiff() {
    long from = Json.number(asked.request().path("from"), "seq");
    long to = Json.number(asked.request().path("to"), "seq");
    var diff = asked.exchange().answer();
    Model state = new Document(ledger.stateAt(from));
    for (var step : diff.path("steps")) {
      state = state.apply(step, 0).state();
    }
    require(
        Json.number(diff, "fromSeq") == from
            && state.digest() == new Document(ledger.stateAt(to)).digest(),
        "the steps lead elsewhere");
  }

  /** A page may end early, but must have every wanted edit up to where it says it has looked. */
  private void checkPage() {
    var page = asked.exchange().answer();
    boolean isFiltered = asked.request().has("item");
    List<Long> shown = page.path("events").valueStream().map(e -> Json.number(e, "seq")).toList();
    long after = Json.number(asked.request(), "after");
    long end =
        Math.max(Json.number(page, "next"), shown.isEmpty() ? after : shown.get(shown.size() - 1));
    if (isFiltered ? !page.has("next") : shown.isEmpty()) {
      end = Math.max(end, ledger.confirmedBefore(asked.exchange().sent()));
    }
    List<Long> wanted =
        ledger.edits.subMap(after, false, end, true).entrySet().stream()
            .filter(edit -> !isFiltered || edit.getValue().request().toString().contains("/tenth"))
            .map(edit -> edit.getKey())
            .toList();
    require(shown.equals(wanted), "the page has other edits than it should");
    require(page.path("events").valueStream().allMatch(ledger::isTrueEvent), "an event is untrue");
  }

  private void require(boolean kept, String complaint) {
    findings.require(
        PAST, kept, complaint + ": %s of %s: %s", asked.request(), ledger.board, asked.exchange());
  }
}
