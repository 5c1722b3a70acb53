package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Arrays;

/**
 * A valid UTF-8 string as a slice of a byte array. Edits, plans and the hash all use UTF-8, so a
 * name or a note is decoded only for a rejection's message. Instances are ordered by their bytes.
 */
record Utf8Text(byte[] bytes, int from, int length) implements Comparable<Utf8Text> {
  static final Utf8Text EMPTY = of("");

  /**
   * Keeps a client from choosing names that collide, which would make each of an edit's millions of
   * lookups a scan. No outcome depends on the order of a hash table.
   */
  static final long HASH_SEED = new SecureRandom().nextLong();

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  static Utf8Text of(String string) {
    byte[] utf8 = string.getBytes(UTF_8);
    return new Utf8Text(utf8, 0, utf8.length);
  }

  int end() {
    return from + length;
  }

  /** Copies the bytes, and returns the offset after the copy. */
  int copyTo(byte[] target, int at) {
    System.arraycopy(bytes, from, target, at, length);
    return at + length;
  }

  /** Returns whether {@code other} contains these bytes at {@code at}. */
  boolean isAt(byte[] other, int at) {
    return equal(bytes, from, other, at, length);
  }

  /** Most names are too short to benefit from a vectorised comparison. */
  static boolean equal(byte[] one, int from, byte[] other, int at, int length) {
    return length <= Long.BYTES
        ? Bytes.getHead(one, from, length) == Bytes.getHead(other, at, length)
        : Arrays.equals(one, from, from + length, other, at, at + length);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Utf8Text text && length == text.length && isAt(text.bytes, text.from);
  }

  @Override
  public int hashCode() {
    return hash(HASH_SEED, bytes, from, length);
  }

  /** Returns a hash whose high bits are the best mixed. */
  static int hash(long seed, byte[] bytes, int from, int length) {
    long hash = mix((seed * (2 * length + 1)) ^ Bytes.getHead(bytes, from, length));
    for (int i = Long.BYTES; i < length; i += Long.BYTES) {
      hash = mix(hash ^ Bytes.getHead(bytes, from + i, length - i));
    }
    return (int) ((hash * GOLDEN_RATIO) >>> Integer.SIZE);
  }

  private static long mix(long bits) {
    return Math.multiplyHigh(bits, GOLDEN_RATIO) ^ (bits * GOLDEN_RATIO);
  }

  @Override
  public int compareTo(Utf8Text other) {
    return Arrays.compareUnsigned(bytes, from, end(), other.bytes, other.from, other.end());
  }

  @Override
  public String toString() {
    return new String(bytes, from, length, UTF_8);
  }
}
