package tessera.log;

import java.util.List;
import java.util.function.LongConsumer;

/**
 * A server's durable storage: a write-ahead log in which many {@link Ledger}s are interleaved.
 * Changes take effect in memory at once, and reach the disk in the order in which they were made,
 * across all ledgers. A crash therefore preserves a prefix of them.
 */
public interface Log {
  /** The kinds of ledger. Each namespace has its own ledger numbers. */
  enum Namespace {
    /** A server's information about itself and its cluster. */
    SERVER,
    /** A group's entries. */
    GROUP,
    /**
     * Dispensable records. They need no checkpoint, and are deleted with their segment. A ledger
     * with a group's number describes what the application keeps beside that group's entries.
     */
    HISTORY,
    /** The tombstone of a group that this server was removed from. */
    TOMBSTONE
  }

  /**
   * Returns the numbers of the namespace's ledgers that are non-empty or damaged, in ascending
   * order.
   */
  List<Integer> ledgers(Namespace namespace);

  /** Returns the ledger with that number, which is empty if it is new. */
  Ledger ledger(Namespace namespace, int number);

  /**
   * Runs the action once every change made so far is synced. Actions run in order, and never within
   * this call.
   */
  void afterSync(Runnable action);

  /**
   * Returns false while the log {@link #isExhausted}, and while it waits for a spare segment after
   * a burst. Changes are still accepted, using a reserve that is meant for view changes and
   * checkpoints, but new edits must wait.
   */
  boolean hasRoom();

  /**
   * Returns whether the disk is full or has a large backlog, so that work should be refused or go
   * to another server. A wait for a spare segment does not count, because like a sync it ends by
   * itself.
   */
  boolean isExhausted();

  /** Also returns true while the reserve is complete, but a large write finds no room. */
  boolean isDiskFull();

  /**
   * Returns whether the segments for a write of this size exist. Without them it could meet a full
   * disk, and hold up every later write. If they do not, the log tries to create them, and {@link
   * #afterRoom} tells when to ask again. The segments that are kept for moving large ledgers count
   * only during such a move, or on a full disk, and even then enough is left to free a segment.
   */
  boolean reserve(long bytes);

  /** Works like {@link #reserve}, for a write that takes the place of a ledger's move. */
  boolean reserveForMove(long bytes);

  /**
   * Keeps a segment and all later ones, and so the dispensable records in them, until the returned
   * action is run. That holds on a full disk too. The segment that is being written is always kept.
   *
   * @param ifInTheWay is told how many bytes are kept, now and then while the log lacks room for
   *     that reason. It may write its records again, and let the old ones go
   */
  Runnable keepSegmentsFrom(long segment, LongConsumer ifInTheWay);

  /**
   * Sets whether the log counts as {@linkplain #isExhausted exhausted}, because something else that
   * its messages must be stored in is.
   *
   * @param isStuck whether that cannot be written at all, which the metrics show as a full disk
   */
  void holdBack(boolean isHeldBack, boolean isStuck);

  /** Frees about so many bytes for another of the server's files, if it has that many to spare. */
  void makeRoom(long bytes);

  /** Returns what it takes to restore, or to rewrite, every ledger's base, as a number of bytes. */
  long costOfBases();

  /** Returns how much of the disk its segments take, with the spare ones. */
  long diskBytes();

  /** Counts the bytes of the records that have been appended to any ledger since the start. */
  long recordBytes();

  /**
   * Runs the action once the log has room, and never within this call. An action that is already
   * waiting keeps its place and runs only once.
   */
  void afterRoom(Runnable action);

  /**
   * Keeps what is synced now for a later start, which may be able to read more of it. Call this
   * before giving up anything unreadable that has no other copy.
   */
  void keepImage();

  /** Returns whether a later start may take back ledgers that are damaged or missing now. */
  boolean hasImages();

  /** Makes the next change begin in a new sector. That costs a sync. */
  void endBatch();

  /** Returns the format that new batches name. At first it is that of the last batch found. */
  int format();

  /** Returns the shortest of the last few syncs, which a single stall does not raise. */
  default long steadySyncNanos() {
    return 0;
  }
}
