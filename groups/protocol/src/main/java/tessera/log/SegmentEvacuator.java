package tessera.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.log.LedgerContents.Item;

/**
 * Moves only the frames that lie in the oldest segment, when a full disk has no room to copy their
 * ledgers. Freeing a segment thus takes little more than a segment, however large the ledgers are.
 *
 * <p>A ledger first gets a base that {@linkplain FrameList lists} its frames where they are. Each
 * frame that is moved then takes effect by itself, so a crash wastes no room.
 */
final class SegmentEvacuator {
  private record Move(StoredLedger ledger, Item item, Runnable ifUnreadable, boolean isLast) {
    boolean isNeeded() {
      return ledger.has(item);
    }
  }

  private final GroupCommitWriter writer;
  private final LogReader reader;
  private final int stepBytes;

  /** Holds at most the frames of one segment. */
  private final ArrayDeque<Move> moves = new ArrayDeque<>();

  private final Set<StoredLedger> ledgers = new HashSet<>();
  private boolean isRunning;

  SegmentEvacuator(GroupCommitWriter writer, LogReader reader, int stepBytes) {
    this.writer = writer;
    this.reader = reader;
    this.stepBytes = stepBytes;
  }

  /** Does nothing for a ledger that is being moved. If room runs out, it must be called again. */
  void evacuate(StoredLedger ledger, Runnable ifUnreadable) {
    if (ledgers.contains(ledger)) {
      return;
    }
    List<Item> items = ledger.listForEvacuation();
    for (int i = 0; i < items.size(); i++) {
      moves.add(new Move(ledger, items.get(i), ifUnreadable, i == items.size() - 1));
      ledgers.add(ledger);
    }
    if (!isRunning) {
      isRunning = true;
      writer.afterOwnSync(this::step);
    }
  }

  private void step() {
    // An owner's checkpoint may have freed the segment meanwhile.
    while (!moves.isEmpty() && !moves.element().isNeeded()) {
      end(moves.remove());
    }
    var wanted = new ArrayList<long[]>();
    long bytes = 0;
    for (Move move : moves) {
      bytes += FrameLocation.bytes(move.item().places());
      if ((bytes > stepBytes || !move.isNeeded()) && !wanted.isEmpty()) {
        break;
      }
      wanted.add(move.item().places());
    }
    isRunning = !wanted.isEmpty();
    if (isRunning) {
      reader.read(wanted, read -> onRead(wanted.size(), read));
    }
  }

  private void onRead(int wanted, List<byte[]> read) {
    for (int i = 0; i < Math.min(wanted, read.size() + 1); i++) {
      Move move = moves.remove();
      if (i == read.size()) {
        move.ifUnreadable().run();
      }
      if (!writer.canAffordEvacuation(FrameLocation.bytes(move.item().places()))) {
        moves.clear();
        ledgers.clear();
        break;
      }
      move.ledger().move(move.item(), i < read.size() ? read.get(i) : null);
      end(move);
    }
    writer.afterOwnSync(this::step);
  }

  private void end(Move move) {
    if (move.isLast()) {
      ledgers.remove(move.ledger());
      move.ledger().updatePin();
    }
  }
}
