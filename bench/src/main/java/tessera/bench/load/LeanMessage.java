package tessera.bench.load;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.bench.wire.JsonReader;
import tessera.client.Event;

/**
 * The fields of an answer or an event that the checks read. The others must be valid JSON, but are
 * not copied.
 */
final class LeanMessage {
  String type = "";
  long ref;
  String status = "ok";
  String reason = "";
  String message = "";
  long retryAfterMillis;
  String sooner = "";
  long timeMillis;
  boolean follows;
  Map<String, Long> seqs = Map.of();
  String board = "";
  long seq;
  private String hash = "";
  private String client = "";
  private long n;

  LeanMessage(JsonReader in) {
    in.open('{');
    for (String field = in.nextName(); field != null; field = in.nextName()) {
      switch (in.peek() == 'n' ? "" : field) {
        case "board" -> board = in.string();
        case "client" -> client = in.string();
        case "follows" -> follows = in.verbatim().equals("true");
        case "hash" -> hash = in.string();
        case "message" -> message = in.string();
        case "n" -> n = in.integer();
        case "reason" -> reason = in.string();
        case "ref" -> ref = in.integer();
        case "retryAfterMs" -> retryAfterMillis = in.integer();
        case "seq" -> seq = in.integer();
        case "seqs" -> seqs = in.integers();
        case "status" -> status = in.word();
        case "time" -> timeMillis = in.integer();
        case "try" -> sooner = in.string();
        case "type" -> type = in.word();
        default -> in.skip();
      }
    }
  }

  /** Returns null for the kinds of event that are not checked. */
  @Nullable Event toEvent() {
    return switch (type) {
      case "edit" -> new Event.Applied(board, seq, hash, 0, "", client, n, "", List.of());
      case "snapshot" -> new Event.Snapshot(board, seq, hash, 0, "", "");
      case "ended" -> new Event.Ended(board, "no_such_board", "it has been deleted");
      default -> null;
    };
  }
}
