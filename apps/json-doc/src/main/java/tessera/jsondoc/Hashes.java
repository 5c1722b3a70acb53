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
 * summed, so their order does not matter. An array's elements are multiplied as {@link Matrices}.
 */
final class Hashes {
  private static final Hasher128 XXH3 = Hashing.xxh3_128();

  private Hashes() {}

  static StateHash ofLiteral(String word) {
    return finish(start(word, 0));
  }

  static StateHash ofNumber(double number) {
    return finish(start("number", Long.BYTES).putDouble(number));
  }

  static StateHash ofString(byte[] utf8) {
    return finish(start("string", Long.BYTES + utf8.length).putLong(utf8.length).put(utf8));
  }

  static StateHash ofMember(String name, StateHash value) {
    byte[] utf8 = name.getBytes(UTF_8);
    ByteBuffer fields = start("member", 3 * Long.BYTES + utf8.length);
    return finish(fields.putLong(utf8.length).put(utf8).putLong(value.high()).putLong(value.low()));
  }

  static StateHash ofContainer(String kind, int count, long... summary) {
    ByteBuffer fields = start(kind, (1 + summary.length) * Long.BYTES).putLong(count);
    for (long number : summary) {
      fields.putLong(number);
    }
    return finish(fields);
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
