package tessera.berthplan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import tessera.app.StateHash;

/**
 * Defines a plan's hash, which any client can compute from the state's JSON.
 *
 * <p>Each berth, crane and call is a <em>part</em>, encoded as these fields in a row:
 *
 * <pre>
 * "berth", the berth before it in the list or "", its name
 * "crane", the crane before it in the list or "", its name
 * "call", id, vessel, berth, the number of cranes, each crane, start, end, note, version
 * </pre>
 *
 * <p>A number is 8 bytes, little-endian, in two's complement. A string is the number of its UTF-8
 * bytes, and then those. Each part is hashed by XXH3-128 with no seed. The high 64 bits of all
 * parts are summed modulo 2^64, and so are the low; the hash is the high sum and then the low, as
 * 16 lower-case hexadecimal digits each. It guards against accidents, not against forgery.
 */
final class PartHash {
  private static final Hasher128 XXH3 = Hashing.xxh3_128();

  private final HashStream128 stream = XXH3.hashStream();

  private PartHash() {}

  static StateHash of(Kind kind, String previous, String name) {
    return new PartHash().string(kind.toString()).string(previous).string(name).finish();
  }

  static StateHash of(Call call) {
    var part = new PartHash().string("call").string(call.id()).string(call.vessel());
    part.string(call.berth()).number(call.cranes().size());
    call.cranes().forEach(part::string);
    part.number(call.start()).number(call.end()).string(call.note()).number(call.version());
    return part.finish();
  }

  private PartHash number(long value) {
    stream.putLong(value);
    return this;
  }

  private PartHash string(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    stream.putLong(utf8.length).putBytes(utf8);
    return this;
  }

  private StateHash finish() {
    HashValue128 value = stream.get();
    return new StateHash(value.getMostSignificantBits(), value.getLeastSignificantBits());
  }
}
