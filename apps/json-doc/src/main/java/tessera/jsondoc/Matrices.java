package tessera.jsondoc;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import tessera.app.StateHash;

/**
 * Two-by-two matrices modulo the prime 2^127 - 1, whose product hashes an array (a Cayley hash, as
 * Tillich and Zémor proposed). The products of two subsequences combine in constant time, like
 * those of a polynomial. But matrices do not commute, so a collision is not a linear problem.
 *
 * <p>A matrix is an array of its four numbers row by row, each as its high and its low half. It is
 * never changed.
 */
final class Matrices {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Matrices::newSha256);

  private Matrices() {}

  static long[] identity() {
    return new long[] {0, 1, 0, 0, 0, 0, 0, 1};
  }

  /** SHA-256 keeps a client from choosing a matrix, as it can choose an element's XXH3. */
  static long[] ofElement(StateHash hash) {
    var halves = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    SHA_256.get().update(halves.putLong(hash.high()).putLong(hash.low()).flip());
    var digest = ByteBuffer.wrap(SHA_256.get().digest());
    return new long[] {digest.getLong() >>> 2, digest.getLong(), 0, 1, 0, 1, 0, 0};
  }

  static long[] multiply(long[] left, long[] right) {
    var product = new long[8];
    for (int row = 0; row < 8; row += 4) {
      for (int column = 0; column < 4; column += 2) {
        addProduct(
            product, row + column, left[row], left[row + 1], right[column], right[column + 1]);
        addProduct(
            product,
            row + column,
            left[row + 2],
            left[row + 3],
            right[column + 4],
            right[column + 5]);
      }
    }
    return product;
  }

  private static void addProduct(long[] sum, int at, long aHigh, long aLow, long bHigh, long bLow) {
    // The product is high * 2^128 + (two middle terms) * 2^64 + low, and 2^128 counts as 2.
    long high = aHigh * bHigh;
    add(sum, at, (Math.multiplyHigh(aHigh, bHigh) << 1) | (high >>> 63), high << 1);
    add(sum, at, aHigh * bLow, unsignedMultiplyHigh(aHigh, bLow) << 1);
    add(sum, at, aLow * bHigh, unsignedMultiplyHigh(aLow, bHigh) << 1);
    add(sum, at, unsignedMultiplyHigh(aLow, bLow), aLow * bLow);
  }

  /** Adds any unsigned number of 128 bits, and leaves the sum below the prime. */
  private static void add(long[] sum, int at, long high, long low) {
    long sumLow = sum[at + 1] + low;
    long sumHigh =
        sum[at] + (high & Long.MAX_VALUE) + (Long.compareUnsigned(sumLow, low) < 0 ? 1 : 0);
    // Each 2^127 counts as 1. One more makes a sum that has reached the prime overflow too.
    long ones = (high >>> 63) + (sumHigh >>> 63) + 1;
    sumLow += ones;
    sumHigh = (sumHigh & Long.MAX_VALUE) + (Long.compareUnsigned(sumLow, ones) < 0 ? 1 : 0);
    if (sumHigh >= 0) {
      sumHigh -= sumLow == 0 ? 1 : 0;
      sumLow--;
    }
    sum[at] = sumHigh & Long.MAX_VALUE;
    sum[at + 1] = sumLow;
  }

  private static long unsignedMultiplyHigh(long a, long b) {
    return Math.multiplyHigh(a, b) + ((a >> 63) & b) + ((b >> 63) & a);
  }

  private static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
