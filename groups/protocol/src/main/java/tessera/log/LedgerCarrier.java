package tessera.log;

import static tessera.log.FrameLocation.payloadBytes;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tessera.log.ContentCursor.Step;

/**
 * Copies ledgers to the end of the log, for {@link Ledger#carryForward}. A ledger is copied in
 * steps, as pieces that have no effect until a base adopts them all.
 *
 * <p>About one batch is being read or synced at a time, for the whole server. So neither the heap
 * nor the queue of disk reads depends on the size or the number of the ledgers.
 *
 * <p>Pieces that no base adopts are garbage at the far end of the log, which a full disk cannot
 * reach. A copy therefore goes on from the pieces that a crash has left, once it has read them and
 * found them equal to the ledger. Nor does a full disk begin a copy that would free nothing.
 */
final class LedgerCarrier {
  /** What a full disk does with the ledgers that pin the oldest segment. */
  enum Plan {
    /** They fit together. */
    COPY,
    /** The disk was not full when they began to move, so it is not known whether they fit. */
    COPY_WHILE_ROOM,
    EVACUATE,
    WAIT
  }

  private final GroupCommitWriter writer;
  private final LogReader reader;
  private final int stepBytes;

  /** Holds each ledger at most once. */
  private final ArrayDeque<Copy> waiting = new ArrayDeque<>();

  private long costInFlight;
  private final SegmentEvacuator evacuator;
  private Plan plan = Plan.COPY;

  LedgerCarrier(GroupCommitWriter writer, LogReader reader, int stepBytes) {
    this.writer = writer;
    this.reader = reader;
    this.stepBytes = stepBytes;
    this.evacuator = new SegmentEvacuator(writer, reader, stepBytes);
  }

  ContentCursor cursorOver(LedgerContents contents) {
    return new ContentCursor(contents, stepBytes);
  }

  Copy newCopy(StoredLedger ledger, LedgerContents contents) {
    return new Copy(ledger, contents);
  }

  void setPlan(Plan plan) {
    this.plan = plan;
  }

  boolean evacuates() {
    return plan == Plan.EVACUATE && writer.isDiskFull();
  }

  SegmentEvacuator evacuator() {
    return evacuator;
  }

  private boolean mayWrite(long bytes) {
    return writer.canAfford(bytes)
        && (plan != Plan.COPY_WHILE_ROOM || writer.leavesRoomToEvacuate(bytes))
        && !evacuates();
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
    private final LedgerContents contents;
    private ContentCursor cursor;
    private Runnable ifUnreadable = () -> {};
    private int pieces;
    private int checkpointPieces;

    /** How many pieces an earlier copy has left, and the size of those yet to be compared. */
    private int oldPieces;

    private long oldBytes;
    private boolean isRunning;
    private boolean isCancelled;

    private Copy(StoredLedger ledger, LedgerContents contents) {
      this.ledger = ledger;
      this.contents = contents;
      this.cursor = cursorOver(contents);
    }

    /** Counts on the pieces that are in the log already, if all have the sizes of this copy's. */
    void findOldPieces() {
      int count = 0;
      long bytes = 0;
      for (ContentCursor ahead = cursorOver(contents); count < contents.pieceCount(); ) {
        if (ahead.isAtEnd()) {
          return;
        }
        Step step = ahead.peek().limitedTo(contents.pieceCount() - count);
        for (long[] places : step.payloads()) {
          if (payloadBytes(places) != payloadBytes(contents.placesOfPiece(count++))) {
            return;
          }
        }
        bytes += FrameLocation.bytes(step.places());
        ahead.pass(step);
      }
      oldPieces = count;
      oldBytes = bytes;
    }

    /** Returns how much is yet to be written. */
    long remainingBytes() {
      return cursor.remainingBytes() - oldBytes;
    }

    void resume(Runnable ifUnreadable) {
      this.ifUnreadable = ifUnreadable;
      if (!isRunning
          && !(plan == Plan.WAIT && writer.isDiskFull())
          && writer.canAfford(remainingBytes())) {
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
      boolean isOld = pieces < oldPieces;
      Step step = isOld ? cursor.peek().limitedTo(oldPieces - pieces) : cursor.peek();
      costInFlight += step.cost();
      reader.read(
          step.payloads(),
          read -> {
            if (isCancelled) {
              endStep(step);
            } else if (isOld) {
              compare(step, read);
            } else {
              onRead(step, read);
              endStep(step);
            }
          });
    }

    private void endStep(Step step) {
      writer.afterOwnSync(
          () -> {
            costInFlight -= step.cost();
            startSteps();
          });
      startSteps();
    }

    private void compare(Step step, List<byte[]> originals) {
      int count = step.payloads().size();
      reader.read(
          IntStream.range(pieces, pieces + count).mapToObj(contents::placesOfPiece).toList(),
          old -> {
            if (!isCancelled) {
              onCompared(
                  step,
                  old.size() == count && Arrays.deepEquals(old.toArray(), originals.toArray()));
            }
            endStep(step);
          });
    }

    private void onCompared(Step step, boolean areEqual) {
      if (areEqual) {
        pieces += step.payloads().size();
        oldBytes -= FrameLocation.bytes(step.places());
        pass(step);
        goOn();
      } else {
        cursor = cursorOver(contents);
        pieces = 0;
        checkpointPieces = 0;
        oldPieces = 0;
        oldBytes = 0;
        isRunning = false;
        resume(ifUnreadable);
      }
    }

    private void onRead(Step step, List<byte[]> read) {
      boolean isDamaged = read.size() < step.payloads().size();
      if (isDamaged) {
        ifUnreadable.run();
      }
      if (isCancelled
          || (isDamaged && !writer.isDiskFull())
          || !mayWrite(FrameLocation.bytes(step.places()))) {
        isRunning = false;
      } else {
        write(step.limitedTo(read.size() + 1), read);
        takeUnsynced();
        goOn();
      }
    }

    private void goOn() {
      if (cursor.isAtEnd()) {
        ledger.completeCopy(checkpointPieces);
      } else {
        waiting.addFirst(this);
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
          List<byte[]> read = reader.readWhatIsSound(step.payloads());
          if (read.size() == step.payloads().size()) {
            write(step, read);
          }
        }
      }
    }

    private void write(Step step, List<byte[]> payloads) {
      for (int i = 0; i < step.payloads().size(); i++) {
        ledger.writeCopiedPiece(pieces++, i < payloads.size() ? payloads.get(i) : null);
      }
      pass(step);
    }

    private void pass(Step step) {
      checkpointPieces += step.isOfCheckpoint() ? 1 : 0;
      cursor.pass(step);
    }
  }
}
