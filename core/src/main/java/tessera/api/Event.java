package tessera.api;

import java.util.List;
import tessera.app.StateHash;
import tessera.base.ServerId;

/** What a watcher of a board is told. */
public sealed interface Event {
  String board();

  /** The whole board, which replaces the watcher's copy. */
  record Snapshot(String board, long seq, StateHash hash, long view, byte[] stateJson)
      implements Event {}

  /** One applied edit, and the hash after it. */
  record Edit(
      String board,
      long seq,
      StateHash hash,
      long view,
      String subject,
      String client,
      long n,
      byte[] opsJson)
      implements Event {}

  /** A view that was installed after edit {@code seq}. */
  record View(String board, long view, long seq, List<ServerId> members) implements Event {}

  /** This server has lost touch with the board's majority. */
  record Stalled(String board, String reason) implements Event {}

  /** It is in touch again. */
  record Live(String board) implements Event {}
}
