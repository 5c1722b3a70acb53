package tessera.client;

import java.time.Instant;
import java.util.List;

/**
 * The edits that lead from one state to another. Send each as {@code Edit.on(board, step)}.
 *
 * @param fromSeq the {@code seq} of the first state, as of which the steps are guarded
 * @param steps each a JSON array of operations. There are several only if one edit cannot hold them
 * @param era that of the {@code seq} and the versions, for {@link Edit#seenIn}
 */
public record Diff(long fromSeq, List<String> steps, String era) {
  public Diff(long fromSeq, List<String> steps) {
    this(fromSeq, steps, "");
  }

  /** One of the two states. Only the second may be something other than a board. */
  public static final class Side {
    private final String board;
    private final String json;

    private Side(String board, String json) {
      this.board = board;
      this.json = json;
    }

    /** The board as it is now. */
    public static Side of(String board) {
      return onBoard(board, "");
    }

    public static Side of(String board, long seq) {
      return onBoard(board, ",\"seq\":" + seq);
    }

    public static Side of(String board, Instant time) {
      return onBoard(board, ",\"asOf\":" + time.toEpochMilli());
    }

    public static Side ofState(String json) {
      return new Side("", "{\"state\":" + Json.checked(json) + '}');
    }

    /** A berth plan with the first state's equipment, and the calls of this table. */
    public static Side ofCsv(String csv) {
      return new Side("", "{\"csv\":" + Json.checked(Json.quoted(csv)) + '}');
    }

    private static Side onBoard(String board, String condition) {
      return new Side(board, "{\"board\":\"" + Json.boardId(board) + '"' + condition + '}');
    }

    String board() {
      return board;
    }

    boolean isPresent() {
      return !board.isEmpty() && json.equals(of(board).json);
    }

    /** The side as a request has it. */
    @Override
    public String toString() {
      return json;
    }
  }
}
