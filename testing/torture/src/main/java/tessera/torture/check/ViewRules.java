package tessera.torture.check;

import static tessera.torture.check.Promise.VIEWS;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/**
 * Checks virtual synchrony. Given one order and gapless watches, two replicas deliver the same
 * edits in a view if and only if they agree on where each view begins.
 */
final class ViewRules {
  private record Claim<T>(T value, String server) {
    @Override
    public String toString() {
      return value + " says " + server;
    }
  }

  private final Findings findings;
  private final Map<Long, Claim<Long>> installedAfter = new TreeMap<>();
  private final TreeMap<Long, Claim<Set<String>>> members = new TreeMap<>();
  private final Map<Long, String> sequencers = new TreeMap<>();

  ViewRules(Findings findings) {
    this.findings = findings;
  }

  void onView(String server, JsonNode event) {
    long view = Json.number(event, "view");
    var claim = new Claim<>(Json.number(event, "seq"), server);
    var first = installedAfter.computeIfAbsent(view, unused -> claim);
    findings.require(
        VIEWS,
        first.value.equals(claim.value),
        "view %s begins after seq %s, and %s",
        view,
        first,
        claim);
    onMembers(server, event);
  }

  void onMembers(String server, JsonNode report) {
    long view = Json.number(report, "view");
    var claim = new Claim<Set<String>>(new TreeSet<>(Json.strings(report.path("members"))), server);
    var first = members.computeIfAbsent(view, unused -> claim);
    findings.require(
        VIEWS, first.value.equals(claim.value), "view %s holds %s, and %s", view, first, claim);
  }

  /** The rule is exercised only if the ordering token has moved. */
  void onSequencer(JsonNode report) {
    String sequencer = Json.text(report, "sequencer");
    String before = sequencers.put(Json.number(report, "view"), sequencer);
    if (before != null && !sequencer.isEmpty() && !before.equals(sequencer)) {
      findings.require(
          Promise.TOKEN,
          Json.strings(report.path("members")).contains(sequencer),
          "the token left the view: %s",
          report);
    }
  }

  /** Returns the members of all views numbered above {@code after} and up to {@code upTo}. */
  Set<String> membersBetween(long after, long upTo) {
    var all = new TreeSet<String>();
    members
        .subMap(after, false, Math.max(after, upTo), true)
        .values()
        .forEach(claim -> all.addAll(claim.value));
    return all;
  }

  void check(BoardRecord board, Rosters rosters) {
    var slots = board.order.slots;
    members.forEach(
        (view, claim) -> {
          var span = rosters.ofView(view);
          findings.require(
              VIEWS,
              claim.value.size() >= span.majority()
                  && (span.fixed().isEmpty() || span.fixed().containsAll(claim.value)),
              "view %s is no majority of the roster: %s",
              view,
              claim);
        });
    installedAfter.forEach(
        (view, claim) -> {
          var last = slots.get(claim.value);
          var next = slots.get(claim.value + 1);
          findings.require(
              VIEWS,
              (last == null || last.view() < view) && (next == null || next.view() >= view),
              "view %s cannot begin between %s and %s, as %s says",
              view,
              String.valueOf(last),
              String.valueOf(next),
              claim.server);
        });
    for (var slot : slots.values()) {
      var next = slots.get(slot.seq() + 1);
      if (next != null) {
        findings.require(VIEWS, slot.view() <= next.view(), "views go back: %s, %s", slot, next);
      }
    }
    for (var observation : board.observations) {
      var last = slots.get(observation.seq());
      var next = slots.get(observation.seq() + 1);
      // A replica's report may name a view that it has logged and not yet delivered.
      if (observation.kind() != Observation.Kind.REPLICA
          && observation.kind() != Observation.Kind.RESTORED) {
        findings.require(
            VIEWS,
            (last == null || last.view() <= observation.view())
                && (next == null || next.view() >= observation.view()),
            "%s names a view that cannot lie between %s and %s",
            observation,
            String.valueOf(last),
            String.valueOf(next));
      }
    }
  }
}
