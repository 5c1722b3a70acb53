package tessera.berthplan;

import org.jspecify.annotations.Nullable;
import tessera.app.State;

/**
 * Software prefetching, which reads one number from each cache line of a short array. An edit
 * follows a chain of dependent lookups, whose cache misses would occur one after another. These
 * reads are independent, so their misses overlap. Java has no prefetch instruction, and the caller
 * must keep the returned sum or the compiler removes the reads.
 */
final class Prefetch {
  private static final int LINE_BYTES = 64;

  /** Longer arrays are not prefetched, because an edit uses too little of them. */
  private static final int MAX_BYTES = 4_096;

  private static final long BEFORE_ID = Bytes.getHead(Utf8Text.of("\"id\":\"").bytes(), 0, 6);
  private static final int BEFORE_ID_BYTES = 6;

  /** An id is sought only in so much of a message. */
  private static final int MAX_SOUGHT_BYTES = 384;

  private Prefetch() {}

  /** Loads the call that each message names first. Each loop takes one step towards all of them. */
  static int ofCalls(@Nullable State[] states, byte[][] messages) {
    Calls[] tables = new Calls[states.length];
    int[] found = new int[states.length];
    int count = 0;
    for (int i = 0; i < states.length; i++) {
      if (states[i] instanceof BerthPlan plan) {
        tables[count] = plan.calls();
        found[count++] = i;
      }
    }
    int sum = 0;
    for (State state : states) {
      if (state instanceof BerthPlan plan) {
        sum += plan.calls().size() + plan.berths().size() + plan.cranes().size();
      }
    }
    for (int i = 0; i < count; i++) {
      found[i] = hashOfFirstId(messages[found[i]]);
    }
    for (int i = 0; i < count; i++) {
      sum += tables[i].prefetchCell(found[i]);
    }
    for (int i = 0; i < count; i++) {
      found[i] = tables[i].guessSlot(found[i]);
    }
    for (int i = 0; i < count; i++) {
      found[i] = tables[i].placeOf(found[i]);
    }
    for (int i = 0; i < count; i++) {
      byte[] bytes = tables[i].bytes();
      int at = Math.min(found[i], bytes.length - 3 * LINE_BYTES - 1);
      if (at >= 0) {
        sum +=
            bytes[at]
                + bytes[at + LINE_BYTES]
                + bytes[at + 2 * LINE_BYTES]
                + bytes[at + 3 * LINE_BYTES];
      }
    }
    return sum;
  }

  private static int hashOfFirstId(byte[] message) {
    int limit = Math.min(message.length, MAX_SOUGHT_BYTES) - Long.BYTES;
    for (int at = 0; (at = JsonStrings.nextQuote(message, at, limit)) < limit; at++) {
      if (Bytes.getHead(message, at, BEFORE_ID_BYTES) == BEFORE_ID) {
        int id = at + BEFORE_ID_BYTES;
        int length = JsonStrings.endOfPlain(message, id, message.length) - id;
        return Utf8Text.hash(Utf8Text.HASH_SEED, message, id, length);
      }
    }
    return 0;
  }

  static int of(byte[] array, int length) {
    int sum = 0;
    for (int i = 0; i < length && length <= MAX_BYTES; i += LINE_BYTES) {
      sum += array[i];
    }
    return sum;
  }

  static int of(int[] array, int length) {
    int sum = 0;
    for (int i = 0;
        i < length && length <= MAX_BYTES / Integer.BYTES;
        i += LINE_BYTES / Integer.BYTES) {
      sum += array[i];
    }
    return sum;
  }

  static int of(long[] array, int length) {
    int sum = 0;
    for (int i = 0; i < length && length <= MAX_BYTES / Long.BYTES; i += LINE_BYTES / Long.BYTES) {
      sum += (int) array[i];
    }
    return sum;
  }
}
