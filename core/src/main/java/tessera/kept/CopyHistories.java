package tessera.kept;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import tessera.board.BoardTable;
import tessera.board.history.KeptHistory;
import tessera.group.api.SetAsideCopy;
import tessera.log.Log;

/**
 * The histories of the copies that are or were kept. Each lives as long as its copy's log, because
 * a copy that was released may be kept again.
 */
final class CopyHistories {
  private final BoardTable boards;
  private final Map<Integer, KeptHistory> byNumber = new HashMap<>();

  /**
   * Must run before the boards are recovered, which erases every history that nobody has opened.
   */
  CopyHistories(List<SetAsideCopy> expiring, BoardTable boards, Log log) {
    this.boards = boards;
    var ledgers = new HashSet<>(log.ledgers(Log.Namespace.HISTORY));
    for (SetAsideCopy copy : expiring) {
      if (ledgers.contains(KeptHistory.ledgerNumberOf(copy))) {
        of(copy);
      }
    }
  }

  KeptHistory of(SetAsideCopy copy) {
    return copy.isInPlace()
        ? boards.historyOf(copy)
        : byNumber.computeIfAbsent(copy.number(), unused -> boards.historyOf(copy));
  }

  void onDropped(SetAsideCopy copy) {
    KeptHistory history = byNumber.remove(copy.number());
    if (history != null) {
      history.release();
    }
  }
}
