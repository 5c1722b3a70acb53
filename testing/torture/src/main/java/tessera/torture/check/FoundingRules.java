package tessera.torture.check;

import static tessera.torture.check.Promise.FOUNDING;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Creation;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** Checks a board's creation and placement. Of conflicting settings, exactly one is accepted. */
final class FoundingRules {
  private final Findings findings;
  private final List<Creation> creations = new ArrayList<>();
  private final List<Entry.Roster> placements = new ArrayList<>();
  private List<String> lastRoster = List.of();

  FoundingRules(Findings findings) {
    this.findings = findings;
  }

  void onCreation(Creation creation) {
    creations.add(creation);
  }

  void onRoster(Entry.Roster roster) {
    placements.add(roster);
    lastRoster = roster.servers();
  }

  List<Creation> creations() {
    return creations;
  }

  private Optional<Creation> accepted() {
    return creations.stream().filter(creation -> creation.exchange().is("ok")).findFirst();
  }

  boolean succeeded() {
    return accepted().isPresent();
  }

  long madeAt() {
    return accepted().orElseThrow().exchange().got();
  }

  JsonNode settings() {
    return accepted().orElseThrow().settings();
  }

  int size() {
    return (int) Json.number(settings(), "replicas");
  }

  /** Returns the app. Conflicting creation requests differ only in their {@code init}. */
  String app() {
    return creations.isEmpty() ? "" : Json.text(creations.get(0).settings(), "app");
  }

  /** The roster that the board was pinned to; empty if the servers chose. */
  List<String> pinned() {
    return Json.strings(settings().path("servers"));
  }

  /** Every server that placement has named since then. */
  Set<String> placedSince(long time) {
    var servers = new TreeSet<String>();
    placements.stream().filter(p -> p.at() >= time).forEach(p -> servers.addAll(p.servers()));
    return servers;
  }

  List<String> lastRoster() {
    return lastRoster;
  }

  void check(BoardRecord board, Rosters rosters) {
    var first = accepted().orElseThrow().exchange();
    for (var creation : creations) {
      var later = creation.exchange();
      boolean withheld =
          later.reason().equals("not_possible") && board.run.mayBeDeleted(board.id, later);
      if (later.undecided() || withheld) {
        continue;
      }
      boolean same = creation.settings().equals(settings());
      findings.require(
          FOUNDING,
          later.is("ok") == same,
          "with %s settings than %s: %s",
          same ? "no other" : "other",
          first,
          later);
      if (same && later.sent() > first.got()) {
        findings.require(FOUNDING, later.http() != 201, "made twice: %s, then %s", first, later);
      }
    }
    findings.require(
        FOUNDING,
        rosters.endsAtItsSize()
            && placements.stream().allMatch(p -> rosters.allows(p.servers(), p.at())),
        "placed on %s, lastly %s, against %s",
        placedSince(0),
        lastRoster,
        settings());
  }
}
