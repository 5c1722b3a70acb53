package tessera.limit;

/** A 64-bit hash of the same kind and cost as XXH3. It reads up to 7 bytes past its input. */
final class Hash {
  /** An odd multiplier that spreads small numbers over all 64 bits. */
  static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Hash() {}

  static long of(byte[] bytes, int at, int length, long seed) {
    long hash = seed + length;
    for (; length >= 16; at += 16, length -= 16) {
      long second = Bytes.getLong(bytes, at + 8);
      hash =
          mix(Bytes.getLong(bytes, at) ^ 0xa0761d6478bd642fL, second ^ hash ^ 0xe7037ed1a0b428dbL);
    }
    for (; length > 0; at += 8, length -= 8) {
      long word = firstBytes(bytes, at, Math.min(8, length));
      hash = mix(word ^ 0x8ebc6af09c88c6e3L, hash ^ 0x589965cc75374cc3L);
    }
    return hash;
  }

  /** Returns a number that stands for a string: its own bytes if they fit, and else its hash. */
  static long symbol(byte[] bytes, int at, int length) {
    if (length > Long.BYTES) {
      return of(bytes, at, length, 0);
    }
    return length == 0 ? 0 : firstBytes(bytes, at, length);
  }

  static long symbol(String ascii) {
    return symbol(new Bytes(0).put(ascii).array, 0, ascii.length());
  }

  private static long firstBytes(byte[] bytes, int at, int count) {
    return Bytes.getLong(bytes, at) & (-1L >>> (Long.SIZE - Byte.SIZE * count));
  }

  private static long mix(long a, long b) {
    return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
  }
}
