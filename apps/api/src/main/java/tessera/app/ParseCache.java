package tessera.app;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * Lets an app parse an edit once, although the server that takes it asks about it several times
 * before it is applied. It keeps a few short edits, which are found by their content, so the result
 * is always what the parser would return. Only one thread may use a cache.
 *
 * @param <T> a parsed edit, which nobody may change
 */
public final class ParseCache<T> {
  /** About as many edits as one thread has in flight near its highest rate. */
  private static final int SLOTS = 512;

  private static final int MAX_JSON_BYTES = 512;

  private record Entry<T>(int hash, byte[] json, T parsed) {}

  private final Function<byte[], T> parser;
  private final Predicate<T> isSmall;

  @SuppressWarnings("unchecked")
  private final Entry<T>[] table = (Entry<T>[]) new Entry<?>[SLOTS];

  /**
   * Creates a cache of a parser whose result depends on the bytes alone.
   *
   * @param isSmall whether a parsed edit takes only a few kilobytes. No other is kept
   */
  public ParseCache(Function<byte[], T> parser, Predicate<T> isSmall) {
    this.parser = parser;
    this.isSmall = isSmall;
  }

  /** Returns a parsed edit that will be needed again. It throws what the parser throws. */
  public T get(byte[] json) {
    return lookUp(json, true);
  }

  /** Works like {@link #get}, for the last use of an edit. */
  public T take(byte[] json) {
    return lookUp(json, false);
  }

  private T lookUp(byte[] json, boolean keeps) {
    if (json.length > MAX_JSON_BYTES) {
      return parser.apply(json);
    }
    var checksum = new CRC32C();
    checksum.update(json, 0, json.length);
    int hash = (int) checksum.getValue();
    int slot = hash & (SLOTS - 1);

    Entry<T> entry = table[slot];
    if (entry != null && entry.hash == hash && Arrays.equals(entry.json, json)) {
      if (!keeps) {
        table[slot] = null;
      }
      return entry.parsed;
    }
    T parsed = parser.apply(json);
    if (keeps && isSmall.test(parsed)) {
      table[slot] = new Entry<>(hash, json, parsed);
    }
    return parsed;
  }
}
