package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static tessera.server.gateway.json.RequestDeniedException.malformed;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.api.BoardSelection;
import tessera.api.CatalogRequest;
import tessera.server.auth.Rights;
import tessera.server.gateway.json.CursorText;
import tessera.server.gateway.json.RequestKind;
import tools.jackson.databind.JsonNode;

/** Reads the body of a request for a page of the feed. */
final class ChangesParser {
  private static final Pattern GLOB = Pattern.compile("[A-Za-z0-9._*-]{1,128}");

  private final JsonNode body;

  ChangesParser(byte[] json) {
    this.body =
        JsonBodies.object(
            json.length == 0 ? "{}".getBytes(UTF_8) : json,
            "the body must be a JSON object that gives each field once");
    RequestKind.CHANGES.requireKnownFields(body.propertyNames());
  }

  int boardsInCursor() {
    String cursor = text("cursor");
    return cursor == null ? 0 : CursorText.boardsIn(cursor);
  }

  /** Checks a glob of boards' ids. Without one, all boards are meant. */
  static String glob(String name, @Nullable String given) {
    if (given != null && !GLOB.matcher(given).matches()) {
      throw malformed(
          "\"" + name + "\" takes up to 128 of the characters of an id, and * for anything");
    }
    return requireNonNullElse(given, "*");
  }

  CatalogRequest.Changes toRequest(Rights rights) {
    var selection = new BoardSelection(glob("boards", text("boards")), part(), rights.readable());
    String start = text("start");
    long waitMillis = count("waitMs", 0);
    if (start != null && !start.equals("now") && !start.equals("oldest")) {
      throw malformed("\"start\" must be \"now\" or \"oldest\"");
    } else if (waitMillis > CatalogRequest.Changes.MAX_WAIT_MILLIS) {
      throw malformed("\"waitMs\" is at most " + CatalogRequest.Changes.MAX_WAIT_MILLIS);
    }
    String cursor = text("cursor");
    return new CatalogRequest.Changes(
        selection,
        cursor == null ? null : CursorText.read(cursor),
        "now".equals(start),
        waitMillis,
        rights.subject());
  }

  long count(String name, long otherwise) {
    if (!body.hasNonNull(name)) {
      return otherwise;
    } else if (!isCount(body.get(name))) {
      throw malformed("\"" + name + "\" must be a whole number, 0 or more");
    }
    return body.get(name).asLong();
  }

  private static boolean isCount(JsonNode number) {
    return number.isIntegralNumber() && number.canConvertToLong() && number.asLong() >= 0;
  }

  private @Nullable String text(String name) {
    if (body.hasNonNull(name) && !body.get(name).isString()) {
      throw malformed("\"" + name + "\" must be a string");
    }
    return body.hasNonNull(name) ? body.get(name).asString() : null;
  }

  private BoardSelection.Part part() {
    // Generated clients send an empty list for one that was not set.
    if (!body.hasNonNull("part") || (body.get("part").isArray() && body.get("part").isEmpty())) {
      return BoardSelection.Part.WHOLE;
    }
    JsonNode index = body.get("part").path(0);
    JsonNode count = body.get("part").path(1);
    if (body.get("part").size() != 2
        || !isCount(index)
        || !isCount(count)
        || index.asLong() >= count.asLong()
        || count.asLong() > BoardSelection.Part.MAX_COUNT) {
      throw malformed(
          "\"part\" must be such as [3, 16]: a number from 0, and a larger one of up to 65536");
    }
    return new BoardSelection.Part(index.asInt(), count.asInt());
  }
}
