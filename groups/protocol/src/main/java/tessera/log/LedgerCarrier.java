package tessera.log;

import java.util.ArrayDeque;
import java.util.List;
import tessera.log.ContentCursor.Step;

/**
 * Copies ledgers to the end of the log, for {@link Ledger#carryForward}. A ledger is copied in
 * steps, as pieces that have no effect until a base adopts them all.
 *
 * <p>About one batch is being read or synced at a time, for the whole server. So neither the heap
 * nor the queue of disk reads depends on the size or the number of the ledgers.
 */
final class LedgerCarrier {
  private final GroupCommitWriter writer;
  private final LogReader reader;
  private final int stepBytes;

  /** Holds each ledger at most once. */
  private final ArrayDeque<Copy> waiting = new ArrayDeque<>();

  private long costInFlight;

  LedgerCarrier(GroupCommitWriter writer, LogReader reader, int stepBytes) {
    this.writer = writer;
    this.reader = reader;
    this.stepBytes = stepBytes;
  }

  ContentCursor cursorOver(LedgerContents contents) {
    return new ContentCursor(contents, stepBytes);
  }

  Copy newCopy(StoredLedger ledger, LedgerContents contents) {
    return new Copy(ledger, cursorOver(contents));
  }

  boolean isIdle() {
    return costInFlight == 0 && waiting.isEmpty();
  }

  private void startSteps() {
    while (costInFlight < stepBytes && !waiting.isEmpty()) {
      waiting.remove().startStep();
    }
  }

  /**
   * One ledger's copy. If it meets damage or a full disk, it pauses and keeps its progress, so that
   * repeated requests do not fill the log with the same pieces. On a full disk the damage is copied
   * too, since the owner may never be able to replace it, and no segment is freed until then.
   */
  final class Copy {
    private final StoredLedger ledger;
    private final ContentCursor cursor;
    private Runnable ifUnreadable = () -> {};
    private int pieces;
    private int checkpointPieces;
    private boolean isRunning;
    private boolean isCancelled;

    private Copy(StoredLedger ledger, ContentCursor cursor) {
      this.ledger = ledger;
      this.cursor = cursor;
    }

    void resume(Runnable ifUnreadable) {
      this.ifUnreadable = ifUnreadable;
      if (!isRunning && writer.canAfford(cursor.remainingBytes())) {
        isRunning = true;
        waiting.add(this);
        startSteps();
      }
    }

    void cancel() {
      isCancelled = true;
    }

    private void startStep() {
      if (isCancelled) {
        return;
      }
      Step step = cursor.peek();
      costInFlight += step.cost();
      reader.read(
          step.payloads(),
          read -> {
            if (!isCancelled) {
              onRead(step, read);
            }
            writer.afterSync(
                () -> {
                  costInFlight -= step.cost();
                  startSteps();
                });
            startSteps();
          });
    }

    private void onRead(Step step, List<byte[]> read) {
      boolean isDamaged = read.size() < step.payloads().size();
      if (isDamaged) {
        ifUnreadable.run();
      }
      if (isCancelled
          || (isDamaged && !writer.isDiskFull())
          || !writer.canAfford(FrameLocation.bytes(step.places()))) {
        isRunning = false;
      } else {
        write(step.limitedTo(read.size() + 1), read);
        takeUnsynced();
        if (cursor.isAtEnd()) {
          ledger.completeCopy(checkpointPieces);
        } else {
          waiting.addFirst(this);
        }
      }
    }

    /**
     * Copies at once a last few records that are still in memory. Otherwise a ledger that grows in
     * every turn would never be overtaken.
     */
    private void takeUnsynced() {
      if (!cursor.isAtEnd()) {
        Step step = cursor.peek();
        if (step.cost() < stepBytes && reader.isInMemory(step.payloads().get(0)[0])) {
          write(step, reader.readNow(step.payloads()));
        }
      }
    }

    private void write(Step step, List<byte[]> payloads) {
      for (int i = 0; i < step.payloads().size(); i++) {
        ledger.writeCopiedPiece(pieces++, i < payloads.size() ? payloads.get(i) : null);
      }
      checkpointPieces += step.isOfCheckpoint() ? 1 : 0;
      cursor.pass(step);
    }
  }
}
