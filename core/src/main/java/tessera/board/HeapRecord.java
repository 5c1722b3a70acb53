package tessera.board;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Keeps in the log how large the heap is, and roughly how large a heap the boards need. A server
 * whose heap has shrunk below that need opens only the boards that fit ({@link UnopenedBoard}).
 *
 * <p>The heap that the boards last ran in always opens them all. They may exceed their ceiling for
 * a while, and that must not keep a whole fleet from starting after a power loss.
 */
final class HeapRecord {
  private static final int LEDGER = 10;

  /** A need is recorded again when it has changed by this fraction, and by the least step. */
  private static final int STEPS_PER_NEED = 16;

  /** The least step is this, or a fraction of a small heap. */
  private static final long LEAST_STEP_BYTES = 8 << 20;

  private static final int STEPS_PER_HEAP = 64;

  /** The JVM reports a little less than it was given, and how much depends on its collector. */
  private static final int HEAP_PER_TOLERANCE = 8;

  private final Ledger ledger;
  private final long heapBytes;
  private long recordedHeapBytes;
  private long recordedNeedBytes;

  HeapRecord(Log log, long heapBytes) {
    this.ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    this.heapBytes = heapBytes;
    this.recordedHeapBytes = heapBytes;
    byte[] state = ledger.state();
    if (state != null) {
      var in = new Decoder(state);
      recordedHeapBytes = in.number();
      recordedNeedBytes = in.number();
    }
  }

  /** Returns the heap in which the boards were last below their ceiling, or 0. */
  long neededBytes() {
    return recordedNeedBytes;
  }

  boolean isOutgrown() {
    long neededBytes = Math.min(recordedNeedBytes, recordedHeapBytes);
    return heapBytes < neededBytes - neededBytes / HEAP_PER_TOLERANCE;
  }

  String advice() {
    return "this server's boards need a heap of "
        + ((sufficientBytes() + (1 << 20) - 1) >> 20)
        + " MiB, and it has "
        + (heapBytes >> 20)
        + " MiB; raise -Xmx in TESSERA_JAVA_OPTS. Its data is unharmed";
  }

  /**
   * The need may have grown by a step since it was recorded, and the JVM keeps some of its heap.
   */
  private long sufficientBytes() {
    long bytes = recordedNeedBytes + stepBytes(recordedHeapBytes);
    return bytes + bytes / (HEAP_PER_TOLERANCE - 1);
  }

  private long stepBytes(long ofHeapBytes) {
    long leastBytes = Math.min(LEAST_STEP_BYTES, ofHeapBytes / STEPS_PER_HEAP);
    return Math.max(leastBytes, recordedNeedBytes / STEPS_PER_NEED);
  }

  void onNeed(long needBytes) {
    if (Math.abs(needBytes - recordedNeedBytes) > stepBytes(heapBytes)
        || recordedHeapBytes != heapBytes) {
      recordedHeapBytes = heapBytes;
      recordedNeedBytes = needBytes;
      ledger.putState(new Encoder().number(heapBytes).number(needBytes).toBytes());
    }
  }
}
