package tessera.log;

import org.jspecify.annotations.Nullable;

/**
 * What a ledger holds: its latest base, and the changes since. A running log and recovery both
 * build it with {@link #apply}, so they cannot disagree about what a change means.
 */
final class LedgerContents {
  /**
   * What a base may cost beyond its frames, if it is alone in a batch that is then sealed. Padding
   * is left out, since the {@link SegmentReclaimer} moves small bases a sector's worth at a time.
   */
  static final int BASE_OVERHEAD_BYTES = 2 * BatchHeader.BYTES;

  private final RecordIndex records = new RecordIndex();
  private byte @Nullable [] state;
  private long @Nullable [] checkpoint;
  private long checkpointIndex;
  private boolean damaged;
  private long basePosition = LogOffset.NONE;
  private long baseBytes;
  private boolean inBase;

  void apply(LedgerOperation part, long changePosition) {
    switch (part.kind()) {
      case ERASE -> {
        records.clear();
        openBase(changePosition);
      }
      case REBASE -> openBase(changePosition);
      case STATE -> {
        state = part.payload();
        damaged = false;
      }
      case CHECKPOINT -> {
        checkpoint = part.places();
        checkpointIndex = part.index();
        records.endAt(checkpointIndex);
      }
      case RECORD -> records.put(part.index(), part.places());
      case DAMAGED, RESUME -> damaged = true;
      case END -> inBase = false;
    }
    if (inBase) {
      for (long place : part.places()) {
        baseBytes += FrameLocation.length(place);
      }
    }
  }

  private void openBase(long position) {
    state = null;
    checkpoint = null;
    checkpointIndex = 0;
    damaged = false;
    basePosition = position;
    baseBytes = BASE_OVERHEAD_BYTES + LogFrame.HEADER_BYTES;
    inBase = true;
  }

  RecordIndex records() {
    return records;
  }

  byte @Nullable [] state() {
    return state;
  }

  long @Nullable [] checkpoint() {
    return checkpoint;
  }

  long checkpointIndex() {
    return checkpointIndex;
  }

  boolean isDamaged() {
    return damaged;
  }

  void markDamaged() {
    damaged = true;
  }

  long basePosition() {
    return basePosition;
  }

  /** The size of the latest base, and so the best guess at the size of the next. */
  long baseBytes() {
    return baseBytes;
  }
}
