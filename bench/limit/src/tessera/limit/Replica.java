package tessera.limit;

/** One server's copy of a board. Positions count the board's edits in the sequencer's order. */
final class Replica {
  final int board;
  final boolean isSequencer;
  final BerthPlan plan;

  /** A bit for each of the board's other servers. */
  final int peers;

  int storedPosition;
  int appliedPosition;

  /** The ends of this replica's chain of {@link PendingEdits}. */
  int oldestSlot = PendingEdits.NONE;

  int newestSlot = PendingEdits.NONE;

  /** The sequencer knows the position that each server has synced. */
  private final int[] syncedPositions;

  Replica(int self, int board, Layout layout) {
    this.board = board;
    isSequencer = layout.sequencer(board) == self;
    peers = layout.roster(board) & ~(1 << self);
    syncedPositions = new int[isSequencer ? Layout.SERVERS : 0];
    plan = new BerthPlan(layout.calls(board));
  }

  /** Returns whether the server's sync is the one that confirms the position. */
  boolean onSynced(int server, int position) {
    syncedPositions[server] = position;
    if (position <= appliedPosition) {
      return false;
    }
    int holders = 0;
    for (int synced : syncedPositions) {
      holders += synced >= position ? 1 : 0;
    }
    return 2 * holders > Integer.bitCount(peers) + 1;
  }
}
