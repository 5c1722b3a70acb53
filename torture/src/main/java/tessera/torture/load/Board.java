package tessera.torture.load;

import java.util.List;
import tessera.torture.plan.Plan;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** The clients' latest picture of a board. It only steers the load, so it may be behind. */
final class Board {
  final String id;
  final JsonNode settings;
  Plan plan;
  long seq;
  List<String> roster = List.of();
  int openEdits;

  Board(String id, JsonNode settings) {
    this.id = id;
    this.settings = settings;
    plan = Plan.parse(settings.path("init"));
  }

  /** Learns from a read, a snapshot or an edit event. */
  void learn(JsonNode shown) {
    long shownSeq = Json.number(shown, "seq");
    if (shown.has("state") && shownSeq > seq) {
      plan = Plan.parse(shown.path("state"));
      seq = shownSeq;
    } else if (shown.has("ops") && shownSeq == seq + 1) {
      plan = plan.apply(shown.path("ops"), shownSeq).plan();
      seq = shownSeq;
    }
  }
}
