package tessera.server.gateway.json;

import java.util.Map;
import tessera.api.CatalogAnswer;

/** Writes a {@link CatalogAnswer}'s fields into an open object, as clients see them. */
final class CatalogJson {
  private CatalogJson() {}

  static void write(JsonWriter json, CatalogAnswer answer) {
    if (answer instanceof CatalogAnswer.Marks found) {
      labels(json.field("board", found.board()), found.marks().labels());
    }
  }

  static void labels(JsonWriter json, Map<String, String> labels) {
    json.name("labels").beginObject();
    labels.forEach(json::field);
    json.endObject();
  }
}
