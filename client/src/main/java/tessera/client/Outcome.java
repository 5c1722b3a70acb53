package tessera.client;

import static java.util.Objects.requireNonNull;

import java.util.Map;

/** What became of an edit, after whatever resending and retrying it took. */
public sealed interface Outcome {
  /**
   * The edit is durable, and was applied exactly once on each of its boards.
   *
   * @param n together with {@link Session#id()}, the id under which watchers see the edit. It is 0
   *     if the edit had several tries, and neither the answer nor the history told which was
   *     applied
   * @param seqs the edit's position on each board
   */
  record Confirmed(long n, Map<String, Long> seqs) implements Outcome {
    public long seq(String board) {
      return requireNonNull(seqs.get(board), "the edit did not name that board");
    }
  }

  /**
   * The edit was not applied, for a reason such as {@code overlap} that held on this board at this
   * seq.
   */
  record Rejected(String board, long seq, String reason, String message) implements Outcome {}

  /**
   * The edit was not applied, and never will be. For an invalid edit the reason is the server's. If
   * the client's patience ran out, it is the last error, such as {@code no_majority}, {@code held}
   * or {@code unreachable}. Otherwise it is {@code expired}, {@code backlog}, {@code replaced} or
   * {@code closed}.
   */
  record Failed(String reason, String message) implements Outcome {}

  /**
   * The edit may have been applied, or may yet be. The session can no longer find out, because it
   * was closed, it lost its authorisation, its resends were invalid, or the board's history does
   * not reach back far enough.
   */
  record Unknown(String message) implements Outcome {}
}
