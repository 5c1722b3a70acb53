package tessera.log;

import java.util.List;

/**
 * A server's durable storage: many {@link Ledger}s, interleaved. Changes take effect in memory at
 * once, and reach the disk in the order made, over all ledgers: a crash keeps a prefix of them.
 */
public interface Log {
  /** Who keeps ledgers. Each numbers its own. */
  enum Namespace {
    /** What a server knows of itself and its cluster. */
    SERVER,
    /** A group's entries. */
    GROUP,
    /** Records that can be done without: they need no checkpoint, and go with their segment. */
    HISTORY,
    /** What is left of a group that this server was removed from. */
    TOMBSTONE
  }

  /** The ledgers on a shelf that hold anything or were damaged, ascending. */
  List<Integer> ledgers(Namespace namespace);

  /** The ledger of that number, empty if it is new. */
  Ledger ledger(Namespace namespace, int number);

  /** Runs the action once every change made so far is synced: in order, and never at once. */
  void afterSync(Runnable action);

  /**
   * False while the disk is full, or far behind. Changes are still taken, from a reserve that is
   * meant for view changes and checkpoints; new edits must wait.
   */
  boolean hasRoom();
}
