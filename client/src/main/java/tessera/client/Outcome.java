package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.Map;

/** What became of an edit, after whatever resending and retrying it took. */
public sealed interface Outcome {
  /**
   * Durable, and applied once on every board named.
   *
   * @param n with {@link Session#id()}, the name that watchers see the edit under
   * @param seqs the place that it took on each board
   */
  record Confirmed(long n, Map<String, Long> seqs) implements Outcome {
    public long seq(String board) {
      return requireNonNull(seqs.get(board), "the edit did not name that board");
    }
  }

  /** Applied nowhere, for a reason such as {@code overlap} that was true of a board at a seq. */
  record Rejected(String board, long seq, String reason, String message) implements Outcome {}

  /**
   * Not applied, and never will be. The reason is the server's for an invalid edit; or the last
   * obstacle when patience ran out, such as {@code no_majority}, {@code held} or {@code
   * unreachable}; or {@code expired}, {@code backlog} or {@code closed}.
   */
  record Failed(String reason, String message) implements Outcome {}

  /**
   * It may have been applied, or may yet be, and the session can no longer find out: it was closed,
   * it lost its rights, or the board's history does not reach back far enough.
   */
  record Unknown(String message) implements Outcome {}
}
