package tessera.server.gateway.json;

import static tessera.server.gateway.json.ClientRequest.ABSENT;
import static tessera.server.gateway.json.RequestDeniedException.malformed;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/diffs}. Reading one may take too long for an event loop. */
public record DiffRequest(Side from, Side to, long timeoutMillis) {
  /** One of the two states. It has either a board, a state or a table. */
  public static final class Side {
    public @Nullable String board;
    public long seq = ABSENT;
    public long asOf = ABSENT;
    public byte @Nullable [] stateJson;
    public @Nullable String csv;
  }

  /** Leaves room for the rest of an edit: its name, its guards and its board's id. */
  public static final int MAX_STEP_BYTES = ClientRequest.MAX_BYTES - (2 << 10);

  private static final List<String> FROM_FIELDS = List.of("board", "seq", "asOf");
  private static final List<String> TO_FIELDS = List.of("board", "seq", "asOf", "state", "csv");

  /** Returns the request, or throws a {@link RequestDeniedException}. */
  public static DiffRequest read(byte[] body) {
    var json = new JsonScanner(body);
    var sides = new HashMap<String, Side>();
    var timeoutMillis = new long[] {ABSENT};
    readBody(
        json,
        RequestKind.DIFF,
        name -> {
          if (name.equals("timeoutMs")) {
            timeoutMillis[0] = count(json, name);
          } else {
            sides.put(name, sideAt(json, name));
          }
        });
    Side from = sides.get("from");
    Side to = sides.get("to");
    if (from == null || to == null) {
      throw malformed(
          "a diff needs \"from\" and \"to\", such as {\"board\": \"north\", \"seq\": 41}");
    }
    return new DiffRequest(from, to, timeoutMillis[0]);
  }

  static void readBody(JsonScanner json, RequestKind kind, Consumer<String> readField) {
    readObject(json, "the request", kind.fields(), readField);
    if (json.peek() != JsonScanner.END) {
      throw malformed("send one JSON value, with nothing after it");
    }
  }

  static Side sideAt(JsonScanner json, String which) {
    var side = new Side();
    boolean isFrom = !which.equals("to");
    readObject(
        json,
        '"' + which + '"',
        isFrom ? FROM_FIELDS : TO_FIELDS,
        name -> {
          switch (name) {
            case "board" -> side.board = string(json, name);
            case "seq" -> side.seq = count(json, name);
            case "asOf" -> side.asOf = count(json, name);
            case "csv" -> side.csv = string(json, name);
            default -> side.stateJson = raw(json);
          }
        });
    long given = Stream.of(side.board, side.stateJson, side.csv).filter(Objects::nonNull).count();
    if (given != 1 || (side.board == null && (side.seq != ABSENT || side.asOf != ABSENT))) {
      throw malformed(
          '"'
              + which
              + "\" needs a \"board\", perhaps with \"seq\" or \"asOf\""
              + (isFrom ? "" : ", or else \"state\" or \"csv\""));
    }
    return side;
  }

  /** Null means that a field is left out, but for a state it is a valid document. */
  private static void readObject(
      JsonScanner json, String what, List<String> known, Consumer<String> readField) {
    if (json.peek() != '{') {
      throw malformed(what + " must be a JSON object");
    }
    var seen = new HashSet<String>();
    for (boolean more = json.enter(); more; more = json.hasMore('}')) {
      String name = json.name();
      if (!known.contains(name) && !RequestKind.isClientsOwn(name)) {
        throw RequestDeniedException.unknown("field", name, known);
      } else if (!known.contains(name) || (json.peek() == 'n' && !name.equals("state"))) {
        skip(json);
      } else if (seen.add(name)) {
        readField.accept(name);
      } else {
        throw malformed(RequestDeniedException.quote(name) + " is given twice");
      }
    }
  }

  static String string(JsonScanner json, String name) {
    if (json.peek() != '"') {
      throw malformed('"' + name + "\" must be a string");
    }
    return json.string();
  }

  static long count(JsonScanner json, String name) {
    long count = json.isAtNumber() ? json.count() : ABSENT;
    if (count < 0) {
      throw malformed('"' + name + "\" must be a whole number, 0 or more");
    }
    return count;
  }

  private static byte[] raw(JsonScanner json) {
    int start = json.offset();
    skip(json);
    return json.compactSince(start);
  }

  private static void skip(JsonScanner json) {
    json.skipValue(
        RequestJsonReader.MAX_DEPTH,
        () -> {
          throw malformed(
              "the JSON is nested too deeply: at most " + RequestJsonReader.MAX_DEPTH + " levels");
        });
  }
}
