package tessera.bench.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Interns the strings that occur in every answer and event, so that parsing them needs no
 * allocation or rehashing.
 */
final class InternedStrings {
  private static final int SLOTS = 128;
  private static final @Nullable String[] WORDS = new String[SLOTS];
  private static final byte[][] SPELLINGS = new byte[SLOTS][];

  static {
    String common =
        "type ref status seqs try board seq hash view subject client n ops with answer edit"
            + " confirmed ok time";
    for (String word : common.split(" ", -1)) {
      int slot = slot(word.charAt(0), word.length());
      while (WORDS[slot] != null) {
        slot = (slot + 1) % SLOTS;
      }
      WORDS[slot] = word.intern();
      SPELLINGS[slot] = word.getBytes(US_ASCII);
    }
  }

  private InternedStrings() {}

  static @Nullable String find(byte[] bytes, int from, int to) {
    for (int slot = slot(bytes[from], to - from); ; slot = (slot + 1) % SLOTS) {
      String word = WORDS[slot];
      if (word == null || spells(SPELLINGS[slot], bytes, from, to)) {
        return word;
      }
    }
  }

  private static int slot(int initial, int length) {
    return (initial + 29 * length) & (SLOTS - 1);
  }

  private static boolean spells(byte[] word, byte[] bytes, int from, int to) {
    return Arrays.equals(word, 0, word.length, bytes, from, to);
  }
}
