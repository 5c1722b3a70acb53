package tessera.server.gateway.json;

import static tessera.server.gateway.json.ClientRequest.ABSENT;
import static tessera.server.gateway.json.RequestDeniedException.malformed;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/previews}.
 *
 * @param side the value of the one field that says what to prepare
 * @param board the board to change, if the request names it beside that field
 */
public record PreviewRequest(
    Kind kind, DiffRequest.Side side, @Nullable String board, long timeoutMillis) {
  public enum Kind {
    UNDO,
    COPY,
    APPLY,
    TO
  }

  /** Returns the request, or throws a {@link RequestDeniedException}. */
  public static PreviewRequest read(byte[] body) {
    var json = new JsonScanner(body);
    var sides = new EnumMap<Kind, DiffRequest.Side>(Kind.class);
    var board = new @Nullable String[1];
    var timeoutMillis = new long[] {ABSENT};
    DiffRequest.readBody(
        json,
        RequestKind.PREVIEW,
        name -> {
          switch (name) {
            case "timeoutMs" -> timeoutMillis[0] = DiffRequest.count(json, name);
            case "board" -> board[0] = DiffRequest.string(json, name);
            default ->
                sides.put(
                    Kind.valueOf(name.toUpperCase(Locale.ROOT)), DiffRequest.sideAt(json, name));
          }
        });
    if (sides.size() != 1) {
      throw malformed("a preview needs one of \"undo\", \"copy\", \"apply\" and \"to\"");
    }
    Map.Entry<Kind, DiffRequest.Side> given = sides.entrySet().iterator().next();
    Kind kind = given.getKey();
    DiffRequest.Side side = given.getValue();
    if (kind == Kind.UNDO && side.seq == ABSENT) {
      throw malformed("\"undo\" needs the \"board\" and the \"seq\" of an edit");
    } else if ((kind == Kind.UNDO || kind == Kind.APPLY) && side.asOf != ABSENT) {
      throw malformed("only \"copy\" and \"to\" take \"asOf\"");
    } else if ((kind == Kind.UNDO || kind == Kind.COPY) && board[0] != null) {
      throw malformed("only \"apply\" and \"to\" take a \"board\" beside them");
    }
    return new PreviewRequest(kind, side, board[0], timeoutMillis[0]);
  }
}
