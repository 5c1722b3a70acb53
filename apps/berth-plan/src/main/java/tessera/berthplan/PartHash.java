package tessera.berthplan;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import tessera.app.StateHash;

/**
 * Defines a plan's hash, which any client can compute from the state's JSON.
 *
 * <p>Each berth, crane, reused name, call and custom field, and the time zone if there is one, is a
 * <em>part</em>, encoded as these fields in a row:
 *
 * <pre>
 * "berth", the berth before it in the list or "", its name
 * "crane", the crane before it in the list or "", its name
 * "call", id, vessel, berth, the number of cranes, each crane, start, end, note, version
 * "field", its call's id, its name, its value
 * "timeZone", its name
 * "reused", "berth" or "crane", the name
 * </pre>
 *
 * <p>A number is 8 bytes, little-endian, in two's complement. A string is the number of its UTF-8
 * bytes, and then those. Each part is hashed by XXH3-128 with no seed. The high 64 bits of all
 * parts are summed modulo 2^64, and so are the low; the hash is the high sum and then the low, as
 * 16 lower-case hexadecimal digits each. It guards against accidents, not against forgery.
 */
final class PartHash {
  private static final Hasher128 XXH3 = Hashing.xxh3_128();

  private static final Utf8Text CALL = Utf8Text.of("call");
  private static final Utf8Text FIELD = Utf8Text.of("field");
  private static final Utf8Text REUSED = Utf8Text.of("reused");
  private static final Utf8Text TIME_ZONE = Utf8Text.of("timeZone");

  /**
   * Each thread reuses one encoder, whose buffer would otherwise be a sixth of an edit's garbage.
   */
  private static final ThreadLocal<PartHash> ENCODERS = ThreadLocal.withInitial(PartHash::new);

  private byte[] encoded = new byte[512];
  private int length;

  private PartHash() {}

  private static PartHash begin(Utf8Text noun) {
    PartHash part = ENCODERS.get();
    part.length = 0;
    return part.string(noun);
  }

  static StateHash of(EquipmentKind kind, Utf8Text previous, Utf8Text name) {
    return begin(Utf8Text.of(kind.toString())).string(previous).string(name).finish();
  }

  static StateHash ofQuay(List<Utf8Text> berths, List<Utf8Text> cranes, Utf8Text timeZone) {
    return of(EquipmentKind.BERTH, berths)
        .plus(of(EquipmentKind.CRANE, cranes))
        .plus(ofTimeZone(timeZone));
  }

  private static StateHash of(EquipmentKind kind, List<Utf8Text> names) {
    StateHash sum = StateHash.ZERO;
    for (int i = 0; i < names.size(); i++) {
      sum = sum.plus(of(kind, i == 0 ? Utf8Text.EMPTY : names.get(i - 1), names.get(i)));
    }
    return sum;
  }

  static StateHash ofReused(EquipmentKind kind, Collection<Utf8Text> names) {
    StateHash sum = StateHash.ZERO;
    for (Utf8Text name : names) {
      sum = sum.plus(begin(REUSED).string(Utf8Text.of(kind.toString())).string(name).finish());
    }
    return sum;
  }

  static StateHash ofTimeZone(Utf8Text name) {
    return name.length() == 0 ? StateHash.ZERO : begin(TIME_ZONE).string(name).finish();
  }

  /** Returns the sum of the hashes of a {@link PackedCall} and its custom fields. */
  static StateHash ofCall(byte[] bytes, int call, long start, long end) {
    int cranes = PackedCall.craneCount(bytes, call);
    int fields = PackedCall.fieldCount(bytes, call);
    PartHash part = begin(CALL);
    part.names(bytes, call, 1);
    int at = part.names(bytes, PackedCall.vesselOf(bytes, call), 2);
    at = part.number(cranes).names(bytes, at, cranes);
    int note = PackedCall.afterNames(bytes, at, 2 * fields);
    part.number(start).number(end).string(bytes, note, PackedCall.endOf(bytes, call) - note);
    StateHash hash = part.number(PackedCall.versionOf(bytes, call)).finish();
    for (int i = 0; i < fields; i++) {
      part = begin(FIELD);
      part.names(bytes, call, 1);
      at = part.names(bytes, at, 2);
      hash = hash.plus(part.finish());
    }
    return hash;
  }

  /** Adds packed names as strings, and returns the offset after them. */
  private int names(byte[] bytes, int at, int count) {
    for (int i = 0; i < count; i++) {
      string(bytes, at + 1, Byte.toUnsignedInt(bytes[at]));
      at = PackedCall.afterName(bytes, at);
    }
    return at;
  }

  private PartHash number(long value) {
    makeRoom(Long.BYTES);
    length = Bytes.putLong(encoded, length, value);
    return this;
  }

  private PartHash string(Utf8Text value) {
    return string(value.bytes(), value.from(), value.length());
  }

  private PartHash string(byte[] bytes, int from, int count) {
    makeRoom(Long.BYTES + count);
    System.arraycopy(bytes, from, encoded, Bytes.putLong(encoded, length, count), count);
    length += Long.BYTES + count;
    return this;
  }

  private void makeRoom(int bytes) {
    if (length + bytes > encoded.length) {
      encoded = Arrays.copyOf(encoded, 2 * (length + bytes));
    }
  }

  private StateHash finish() {
    HashValue128 value = XXH3.hashBytesTo128Bits(encoded, 0, length);
    return new StateHash(value.getMostSignificantBits(), value.getLeastSignificantBits());
  }
}
