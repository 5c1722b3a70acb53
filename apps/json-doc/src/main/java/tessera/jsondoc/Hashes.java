package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import tessera.app.StateHash;

/**
 * The hash arithmetic that {@code docs/hashes.md} defines. The hashes of an object's members are
 * summed, so their order does not matter. The hashes of an array's elements are the coefficients of
 * a polynomial, so their order matters, yet the hashes of two subsequences can be combined in
 * constant time.
 */
final class Hashes {
  static final long PRIME = (1L << 61) - 1;
  static final long BASE = 0x13c6ef372fe94f82L;

  private static final Hasher128 XXH3 = Hashing.xxh3_128();

  private Hashes() {}

  static StateHash ofLiteral(String word) {
    return finish(start(word, 0));
  }

  static StateHash ofNumber(double number) {
    return finish(start("number", Long.BYTES).putDouble(number));
  }

  static StateHash ofString(String string) {
    byte[] utf8 = string.getBytes(UTF_8);
    return finish(start("string", Long.BYTES + utf8.length).putLong(utf8.length).put(utf8));
  }

  static StateHash ofMember(String name, StateHash value) {
    byte[] utf8 = name.getBytes(UTF_8);
    ByteBuffer fields = start("member", 3 * Long.BYTES + utf8.length);
    return finish(fields.putLong(utf8.length).put(utf8).putLong(value.high()).putLong(value.low()));
  }

  static StateHash ofContainer(String kind, int count, long high, long low) {
    return finish(start(kind, 3 * Long.BYTES).putLong(count).putLong(high).putLong(low));
  }

  static StateHash toCoefficients(StateHash element) {
    return new StateHash(reduce(element.high()), reduce(element.low()));
  }

  /** Returns {@code a * b + c} modulo the prime. All three arguments must be below the prime. */
  static long multiplyAdd(long a, long b, long c) {
    long low = a * b;
    return reduce((Math.multiplyHigh(a, b) << 3 | low >>> 61) + (low & PRIME) + c);
  }

  private static long reduce(long unsigned) {
    long folded = (unsigned & PRIME) + (unsigned >>> 61);
    return folded >= PRIME ? folded - PRIME : folded;
  }

  private static ByteBuffer start(String tag, int moreBytes) {
    return ByteBuffer.allocate(Long.BYTES + tag.length() + moreBytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(tag.length())
        .put(tag.getBytes(UTF_8));
  }

  @SuppressWarnings("ByteBufferBackingArray") // start() allocates exactly the fields' bytes.
  private static StateHash finish(ByteBuffer fields) {
    HashValue128 value = XXH3.hashBytesTo128Bits(fields.array());
    return new StateHash(value.getMostSignificantBits(), value.getLeastSignificantBits());
  }
}
