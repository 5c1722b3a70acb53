package tessera.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Edits with the peak workload's mix, generated in advance and stored off the heap, so that a
 * benchmark of an app measures neither their generation nor their garbage collection.
 */
final class RecordedEdits {
  private static final int MAX_BYTES = 128 << 20;
  private static final int NOTE_CHARS = 96;
  private static final double ZIPF_EXPONENT = 0.99;

  /** The busiest boards are capped, to about 2,000 edits in 150,000 each. */
  private static final int CAPPED_RANKS = 7;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteBuffer parts = ByteBuffer.allocateDirect(MAX_BYTES);
  private final BoardModel[] quays;
  private final long[] seqs;
  private final double[] cumulativeRates;
  private int lastCall;
  private int size;

  private int board;
  private long seq;
  private boolean isHeld;
  private byte[] ops = new byte[0];

  RecordedEdits(int boards, int fewestCalls, int mostCalls) {
    var operations = new Operations(NOTE_CHARS, random);
    quays = new BoardModel[boards];
    Arrays.setAll(
        quays, i -> new BoardModel(random.nextInt(fewestCalls, mostCalls + 1), operations));
    seqs = new long[boards];
    cumulativeRates = new double[boards];
    Arrays.setAll(cumulativeRates, i -> Math.pow(Math.max(CAPPED_RANKS, i + 1), -ZIPF_EXPONENT));
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
  }

  int boards() {
    return quays.length;
  }

  /** A board's first edit. */
  byte[] firstCalls(int board) {
    var bookings = new ArrayList<Change>();
    while (quays[board].surplus() < 0) {
      bookings.add(booking(quays[board]));
    }
    return applied(board, Change.all(bookings));
  }

  /** Of 100 edits 5 are moves, so of 105 parts 10 are held: a cancellation or a booking each. */
  void recordPeak(int count) {
    for (clear(); size < count; ) {
      int board = nextBoard();
      BoardModel quay = quays[board];
      int kind = random.nextInt(105);
      if (kind < 80) {
        record(board, amendment(quay), false);
      } else {
        Change change = quay.surplus() > 0 ? quay.cancel(quay.slotToCancel(random)) : booking(quay);
        record(board, change, kind >= 95);
      }
    }
    parts.flip();
  }

  void recordReplans(int count, int bytesEach) {
    for (clear(); size < count; ) {
      int board = nextBoard();
      var changes = new ArrayList<Change>();
      for (int bytes = 0; bytes < bytesEach; ) {
        Change change = amendment(quays[board]);
        changes.add(change);
        bytes += change.op().length() + 1;
      }
      record(board, Change.all(changes), false);
    }
    parts.flip();
  }

  int size() {
    return size;
  }

  /** Moves to the next part, whose operations are then in the cache, as they are on a server. */
  boolean advance() {
    if (!parts.hasRemaining()) {
      return false;
    }
    board = parts.getInt();
    seq = parts.getLong();
    isHeld = parts.get() != 0;
    ops = new byte[parts.getInt()];
    parts.get(ops);
    return true;
  }

  int board() {
    return board;
  }

  long seq() {
    return seq;
  }

  boolean isHeld() {
    return isHeld;
  }

  byte[] ops() {
    return ops;
  }

  private void clear() {
    parts.clear();
    size = 0;
  }

  private int nextBoard() {
    double draw = random.nextDouble(cumulativeRates[quays.length - 1]);
    int found = Arrays.binarySearch(cumulativeRates, draw);
    return found >= 0 ? found : -found - 1;
  }

  private Change booking(BoardModel quay) {
    return quay.book(quay.freeSlot(random), ++lastCall, random.nextInt(Integer.MAX_VALUE));
  }

  private Change amendment(BoardModel quay) {
    return quay.amend(quay.slotToAmend(random), random.nextInt(Integer.MAX_VALUE));
  }

  private void record(int board, Change change, boolean isHeld) {
    byte[] json = applied(board, change);
    parts.putInt(board).putLong(seqs[board]).put((byte) (isHeld ? 1 : 0));
    parts.putInt(json.length).put(json);
    size++;
  }

  private byte[] applied(int board, Change change) {
    change.onApplied(++seqs[board]);
    return ('[' + change.op() + ']').getBytes(UTF_8);
  }
}
