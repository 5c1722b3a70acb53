package tessera.client;

import org.jspecify.annotations.Nullable;

/**
 * Stands in for a default read, which a board in doubt refuses. Such a board still gives an empty
 * page of history only after asking its majority. So this reads any copy, follows the history from
 * there to its end, and reads again from the server that gave the empty page.
 */
final class ReadInDoubt {
  /** The doubt may have ended by then, so the default read gets another turn. */
  private static final int MAX_PAGES = 16;

  private static final long UNKNOWN = -1;

  private long seq = UNKNOWN;
  private int pages;
  private Environment.@Nullable Connection asked;
  private boolean hasMetMajority;

  /** Returns the type and the position of the next request, as fields of JSON. */
  String nextOn(Environment.Connection connection) {
    hasMetMajority &= connection.equals(asked);
    asked = connection;
    return seq == UNKNOWN || hasMetMajority
        ? "\"type\":\"read\",\"atLeast\":" + Math.max(seq, 0)
        : "\"type\":\"history\",\"after\":" + seq;
  }

  /** Whether the request under way is the last one, which gives the state. */
  boolean hasMetMajority() {
    return hasMetMajority;
  }

  /** Notes the answer to an earlier request, and returns whether to go on. */
  boolean advance(ServerMessage answer) {
    if (!answer.status.equals("ok")) {
      return false;
    }
    if (seq == UNKNOWN) {
      seq = answer.seq;
    } else if (answer.parts.isEmpty()) {
      hasMetMajority = true;
    } else {
      seq = answer.parts.get(answer.parts.size() - 1).seq;
    }
    return pages++ <= MAX_PAGES;
  }
}
