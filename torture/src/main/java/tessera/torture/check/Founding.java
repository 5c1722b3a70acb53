package tessera.torture.check;

import static tessera.torture.check.Promise.FOUNDING;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tessera.torture.record.Entry.Creation;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** How a board was made and who holds it. Of rival settings, exactly one is ever accepted. */
final class Founding {
  private final Findings findings;
  private final List<Creation> creations = new ArrayList<>();
  private final Set<String> everPlaced = new TreeSet<>();
  private List<String> lastRoster = List.of();

  Founding(Findings findings) {
    this.findings = findings;
  }

  void onCreation(Creation creation) {
    creations.add(creation);
  }

  void onRoster(List<String> servers) {
    everPlaced.addAll(servers);
    lastRoster = servers;
  }

  private Optional<Creation> accepted() {
    return creations.stream().filter(creation -> creation.exchange().is("ok")).findFirst();
  }

  boolean succeeded() {
    return accepted().isPresent();
  }

  JsonNode settings() {
    return accepted().orElseThrow().settings();
  }

  int majority() {
    return (int) Json.number(settings(), "replicas") / 2 + 1;
  }

  /** The roster that the board was pinned to; empty if the servers chose. */
  List<String> pinned() {
    return Json.strings(settings().path("servers"));
  }

  /** Every server that placement ever named. */
  Set<String> everPlaced() {
    return everPlaced;
  }

  List<String> lastRoster() {
    return lastRoster;
  }

  void check() {
    var first = accepted().orElseThrow().exchange();
    for (var creation : creations) {
      var later = creation.exchange();
      if (later.undecided()) {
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
        lastRoster.size() == Json.number(settings(), "replicas")
            && (pinned().isEmpty() || pinned().containsAll(everPlaced)),
        "placed on %s, lastly %s, against %s",
        everPlaced,
        lastRoster,
        settings());
  }
}
