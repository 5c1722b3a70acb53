package tessera.client;

import java.util.List;
import java.util.Map;

/**
 * An event that a watcher receives. States, operations and holds are JSON, exactly as the server
 * sent them.
 */
public sealed interface Event {
  String board();

  /**
   * The whole board, which replaces the watcher's copy. A read gives one too.
   *
   * @param app it and the labels are empty, except in a read from a cluster that has labels
   * @param era that of its {@code seq} and versions, for {@link Edit#seenIn}. It is empty if the
   *     server is too old to tell
   */
  record Snapshot(
      String board,
      long seq,
      String hash,
      long view,
      String state,
      String pending,
      String app,
      Map<String, String> labels,
      String era)
      implements Event {
    public Snapshot(
        String board,
        long seq,
        String hash,
        long view,
        String state,
        String pending,
        String app,
        Map<String, String> labels) {
      this(board, seq, hash, view, state, pending, app, labels, "");
    }

    public Snapshot(String board, long seq, String hash, long view, String state, String pending) {
      this(board, seq, hash, view, state, pending, "", Map.of());
    }
  }

  /**
   * One edit's operations on this board, the hash after them, and the edit's other boards.
   *
   * @param time when the board applied it, in Unix milliseconds, or 0 if that is not known
   * @param isTimeUncertain whether the board's time had been set back, and had yet to catch up
   */
  record Applied(
      String board,
      long seq,
      String hash,
      long view,
      String subject,
      String client,
      long n,
      String ops,
      List<String> with,
      long time,
      boolean isTimeUncertain)
      implements Event {
    /** Makes an edit whose time is not in doubt. */
    public Applied(
        String board,
        long seq,
        String hash,
        long view,
        String subject,
        String client,
        long n,
        String ops,
        List<String> with,
        long time) {
      this(board, seq, hash, view, subject, client, n, ops, with, time, false);
    }

    /** Makes an edit without a time. */
    public Applied(
        String board,
        long seq,
        String hash,
        long view,
        String subject,
        String client,
        long n,
        String ops,
        List<String> with) {
      this(board, seq, hash, view, subject, client, n, ops, with, 0);
    }
  }

  /** A view that was installed after edit {@code seq}. */
  record View(String board, long view, long seq, List<String> members) implements Event {}

  /** The multi-board edits that have held something here for long enough to notice. */
  record Pending(String board, String pending) implements Event {}

  /** The watcher's copy may be falling behind. The session is looking for a better server. */
  record Stalled(String board, String reason) implements Event {}

  /** The watch is in touch with the board's majority again. */
  record Live(String board) implements Event {}

  /** The last event of a watch that cannot go on, as for {@code no_such_board}. */
  record Ended(String board, String reason, String message) implements Event {}
}
