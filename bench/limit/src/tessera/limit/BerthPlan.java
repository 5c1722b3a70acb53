package tessera.limit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.stream.IntStream;

/** One replica's calls and state hash, in primitive arrays. */
final class BerthPlan {
  /** What became of an amendment. */
  enum Result {
    APPLIED,
    MISSING,
    CHANGED,
    BAD_WINDOW,
    FULL,
    UNEQUIPPED,
    OVERLAP
  }

  // These are the offsets in a call's record. Its hash covers VERSION and all that follows.
  private static final int HASH_HIGH = 0;
  private static final int HASH_LOW = 8;
  private static final int VERSION = 16;
  private static final int START = 24;
  private static final int END = 32;
  private static final int ID = 40;
  private static final int VESSEL = 48;
  private static final int BERTH_AND_CRANES = 72;
  private static final int NOTE_LENGTH = 80;
  private static final int NOTE = 81;
  private static final int RECORD_BYTES = 208;

  private static final int CRANES = 2 * Operations.BERTHS;
  private static final long[] CRANE_SYMBOLS =
      IntStream.rangeClosed(1, CRANES).mapToLong(i -> Hash.symbol("C" + i)).toArray();
  private static final int INDEX_BITS = 9;
  private static final int DAY_SECONDS = 86_400;
  private static final int DAY_BITS = 32;

  /** Each board has its own copy, as real boards have their own equipment. */
  private final long[] craneSymbols = CRANE_SYMBOLS.clone();

  /**
   * A word for each call, with a bit for each crane and berth that it uses, and one for each of its
   * days modulo 32. The check for conflicts reads a call's record only if both kinds of bit match.
   */
  private final long[] summaries;

  /** An open-addressed table from a call's id to its number plus one. */
  private final short[] index = new short[1 << INDEX_BITS];

  private final byte[] records;
  private int calls;
  long seq;

  /** The state hash is the sum of the calls' 128-bit hashes. */
  long hashHigh;

  long hashLow;

  BerthPlan(int capacity) {
    summaries = new long[capacity];
    records = new byte[capacity * RECORD_BYTES + Long.BYTES];
  }

  /** Adds one of the calls with which the board begins. */
  void book(Amendment first, String vessel, int berth) {
    int call = calls++;
    int at = call * RECORD_BYTES;
    index[slotOf(first.idSymbol)] = (short) calls;
    Bytes.setLong(records, at + ID, first.idSymbol);
    System.arraycopy(vessel.getBytes(US_ASCII), 0, records, at + VESSEL, vessel.length());
    records[at + BERTH_AND_CRANES] = (byte) berth;
    if (write(call, first) != Result.APPLIED) {
      throw new IllegalStateException("a board's first calls conflict");
    }
  }

  Result amend(Amendment amendment) {
    int call = index[slotOf(amendment.idSymbol)] - 1;
    if (call < 0) {
      return Result.MISSING;
    } else if (amendment.ifVersion != Amendment.ANY_VERSION
        && amendment.ifVersion != field(call, VERSION)) {
      return Result.CHANGED;
    }
    Result result = write(call, amendment);
    if (result == Result.APPLIED) {
      seq++;
    }
    return result;
  }

  private Result write(int call, Amendment amendment) {
    if (amendment.start >= amendment.end) {
      return Result.BAD_WINDOW;
    } else if (amendment.noteLength > RECORD_BYTES - NOTE) {
      return Result.FULL;
    }
    int berth = records[call * RECORD_BYTES + BERTH_AND_CRANES];
    long equipment = 1L << (CRANES + berth);
    long craneList = 0;
    for (int i = 0; i < amendment.cranes; i++) {
      int crane = craneNamed(amendment.craneSymbols[i]);
      if (crane < 0) {
        return Result.UNEQUIPPED;
      }
      equipment |= 1L << crane;
      craneList = craneList << Byte.SIZE | (crane + 1);
    }
    long days = dayBits(amendment.start, amendment.end);
    for (int other = 0; other < calls; other++) {
      boolean suspect = (summaries[other] & equipment) != 0 & (summaries[other] & days) != 0;
      if (suspect
          && other != call
          && field(other, START) < amendment.end
          && amendment.start < field(other, END)) {
        return Result.OVERLAP;
      }
    }
    summaries[call] = equipment | days;
    store(call, amendment, craneList << Byte.SIZE | berth);
    return Result.APPLIED;
  }

  private void store(int call, Amendment amendment, long berthAndCranes) {
    int at = call * RECORD_BYTES;
    Bytes.setLong(records, at + VERSION, seq + 1);
    Bytes.setLong(records, at + START, amendment.start);
    Bytes.setLong(records, at + END, amendment.end);
    Bytes.setLong(records, at + BERTH_AND_CRANES, berthAndCranes);
    records[at + NOTE_LENGTH] = (byte) amendment.noteLength;
    System.arraycopy(amendment.bytes, amendment.noteAt, records, at + NOTE, amendment.noteLength);
    int hashed = NOTE + amendment.noteLength - VERSION;
    long high = Hash.of(records, at + VERSION, hashed, 1);
    long low = Hash.of(records, at + VERSION, hashed, 2);
    hashHigh += high - field(call, HASH_HIGH);
    hashLow += low - field(call, HASH_LOW);
    Bytes.setLong(records, at + HASH_HIGH, high);
    Bytes.setLong(records, at + HASH_LOW, low);
  }

  private static long dayBits(long start, long end) {
    long first = start / DAY_SECONDS;
    long last = Math.min(end / DAY_SECONDS, first + DAY_BITS - 1);
    long bits = 0;
    for (long day = first; day <= last; day++) {
      bits |= 1L << (Long.SIZE - DAY_BITS + day % DAY_BITS);
    }
    return bits;
  }

  private int craneNamed(long symbol) {
    for (int crane = 0; crane < craneSymbols.length; crane++) {
      if (craneSymbols[crane] == symbol) {
        return crane;
      }
    }
    return -1;
  }

  private int slotOf(long idSymbol) {
    int slot = (int) (idSymbol * Hash.GOLDEN_RATIO >>> (Long.SIZE - INDEX_BITS));
    while (index[slot] != 0 && field(index[slot] - 1, ID) != idSymbol) {
      slot = (slot + 1) & (index.length - 1);
    }
    return slot;
  }

  private long field(int call, int offset) {
    return Bytes.getLong(records, call * RECORD_BYTES + offset);
  }
}
