package tessera.torture.load;

import java.util.List;
import tessera.torture.plan.Document;
import tessera.torture.plan.Model;
import tessera.torture.plan.Plan;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** The clients' latest known state of a board. It only guides the load, so it may be stale. */
final class Board {
  final String id;

  final JsonNode settings;
  Model state;
  long seq;
  List<String> roster = List.of();
  int openEdits;

  /** The number of edits and {@code PUT}s in flight. */
  int unanswered;

  /** Whether the board has been chosen for deletion. */
  boolean toDelete;

  /** Whether the board is deleted, so that nothing more is sent or recorded for it. */
  boolean dropped;

  Board(String id, JsonNode settings) {
    this.id = id;
    this.settings = settings;
    state = Model.of(Json.text(settings, "app"), settings.path("init"));
  }

  boolean isDocument() {
    return state instanceof Document;
  }

  /** Its berth plan; a document has an empty one. */
  Plan plan() {
    return state instanceof Plan plan ? plan : Plan.parse(Json.object());
  }

  /** Learns from a read, a snapshot or an edit event. */
  void learn(JsonNode shown) {
    long shownSeq = Json.number(shown, "seq");
    if (shown.has("state") && shownSeq > seq) {
      state = Model.of(Json.text(settings, "app"), shown.path("state"));
      seq = shownSeq;
    } else if (shown.has("ops") && shownSeq == seq + 1) {
      state = state.apply(shown.path("ops"), shownSeq).state();
      seq = shownSeq;
    }
  }
}
