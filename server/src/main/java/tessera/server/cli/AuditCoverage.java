package tessera.server.cli;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import tessera.archive.Ranges;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * Finds the parts of the audit log that some server holds, and none can read. It is thread-safe.
 */
final class AuditCoverage {
  private final Map<String, Ranges> sound = new ConcurrentSkipListMap<>();
  private final Map<String, Ranges> damaged = new ConcurrentSkipListMap<>();

  void add(JsonNode page) {
    for (JsonNode span : page.path("spans")) {
      (span.path("sound").asBoolean() ? sound : damaged)
          .merge(
              span.path("journal").asString(),
              Ranges.of(span.path("from").asLong(), span.path("to").asLong()),
              Ranges::plus);
    }
  }

  void listGapsIn(ArrayNode gaps) {
    damaged.forEach(
        (journal, bytes) -> {
          for (Ranges.Range gap : bytes.minus(sound.getOrDefault(journal, Ranges.NONE)).ranges()) {
            gaps.addObject().put("journal", journal).put("from", gap.after()).put("to", gap.last());
          }
        });
  }
}
