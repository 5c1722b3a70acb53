package tessera.server.gateway.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Recognises the words that every edit has, so that no string need be made for them. */
final class CommonWords {
  private static final String[] WORDS = {
    "type",
    "edit",
    "ref",
    "client",
    "n",
    "at",
    "settled",
    "follows",
    "timeoutMs",
    "boards",
    "era",
    "sentIn"
  };
  private static final byte[][] BYTES =
      Arrays.stream(WORDS).map(word -> word.getBytes(US_ASCII)).toArray(byte[][]::new);

  private CommonWords() {}

  static @Nullable String find(byte[] text, int start, int end) {
    for (int i = 0; i < BYTES.length; i++) {
      if (BYTES[i].length == end - start && isAt(BYTES[i], text, start)) {
        return WORDS[i];
      }
    }
    return null;
  }

  private static boolean isAt(byte[] word, byte[] text, int start) {
    int same = 0;
    while (same < word.length && word[same] == text[start + same]) {
      same++;
    }
    return same == word.length;
  }
}
