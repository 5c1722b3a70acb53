package tessera.berthplan;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import tessera.app.StateHash;

/**
 * Defines a plan's hash, which any client can compute from the state's JSON.
 *
 * <p>Each berth, crane, call and custom field, and the time zone if there is one, is a
 * <em>part</em>, encoded as these fields in a row:
 *
 * <pre>
 * "berth", the berth before it in the list or "", its name
 * "crane", the crane before it in the list or "", its name
 * "call", id, vessel, berth, the number of cranes, each crane, start, end, note, version
 * "field", its call's id, its name, its value
 * "timeZone", its name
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

  /** Returns the sum of the hashes of a whole list of berths or cranes. */
  static StateHash of(EquipmentKind kind, List<Utf8Text> names) {
    StateHash sum = StateHash.ZERO;
    for (int i = 0; i < names.size(); i++) {
      sum = sum.plus(of(kind, i == 0 ? Utf8Text.EMPTY : names.get(i - 1), names.get(i)));
    }
    return sum;
  }

  static StateHash ofTimeZone(Utf8Text name) {
    return name.length() == 0 ? StateHash.ZERO : begin(TIME_ZONE).string(name).finish();
  }

  /** Returns the sum of the hashes of the call and its custom fields. */
  static StateHash of(Call call) {
    PartHash part = begin(CALL).string(call.id()).string(call.vessel());
    part.string(call.berth()).number(call.cranes().size());
    for (int i = 0; i < call.cranes().size(); i++) {
      part.string(call.cranes().get(i));
    }
    part.number(call.start()).number(call.end()).string(call.note()).number(call.version());
    StateHash hash = part.finish();
    for (int i = 0; i < call.fields().size(); i++) {
      hash = hash.plus(of(call.id(), call.fields().get(i)));
    }
    return hash;
  }

  private static StateHash of(Utf8Text call, CustomField field) {
    return begin(FIELD).string(call).string(field.name()).string(field.value()).finish();
  }

  private PartHash number(long value) {
    makeRoom(Long.BYTES);
    length = Bytes.putLong(encoded, length, value);
    return this;
  }

  private PartHash string(Utf8Text value) {
    number(value.length());
    makeRoom(value.length());
    length = value.copyTo(encoded, length);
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
