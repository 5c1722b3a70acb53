package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.server.gateway.json.RequestDeniedException.malformed;
import static tessera.server.gateway.json.RequestDeniedException.quote;

import java.util.ArrayList;
import java.util.TreeMap;
import tessera.api.BoardMarks;
import tessera.api.CatalogRequest;
import tools.jackson.databind.JsonNode;

/** Reads the body of a request that changes labels, in which every field is a label's name. */
final class LabelParser {
  private static final String ADVICE =
      "the body must be a JSON object that gives each label once, as a string or as null";

  /** The audit log names each. */
  private static final int MAX_REMOVED = 64;

  private LabelParser() {}

  static CatalogRequest.Relabel relabel(String board, byte[] body) {
    var set = new TreeMap<String, String>();
    var removed = new ArrayList<String>();
    for (var label : JsonBodies.object(body, ADVICE).properties()) {
      String name = label.getKey();
      JsonNode value = label.getValue();
      if (name.isEmpty() || !fits(name, BoardMarks.MAX_NAME_BYTES)) {
        throw malformed("a label's name takes 1 to 64 bytes of text, unlike " + quote(name));
      } else if (value.isNull()) {
        removed.add(name);
      } else if (value.isString() && fits(value.asString(), BoardMarks.MAX_VALUE_BYTES)) {
        set.put(name, value.asString());
      } else {
        throw malformed("label " + quote(name) + " must be null, or up to 255 bytes of text");
      }
    }
    if (set.size() > BoardMarks.MAX_LABELS) {
      throw malformed("a board has at most " + BoardMarks.MAX_LABELS + " labels");
    } else if (removed.size() > MAX_REMOVED) {
      throw malformed("a request removes at most " + MAX_REMOVED + " labels");
    }
    return new CatalogRequest.Relabel(board, set, removed);
  }

  private static boolean fits(String text, int maxBytes) {
    return UTF_8.newEncoder().canEncode(text) && text.getBytes(UTF_8).length <= maxBytes;
  }
}
