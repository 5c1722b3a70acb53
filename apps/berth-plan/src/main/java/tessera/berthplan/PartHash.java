package tessera.berthplan;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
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

  private final byte[] encoded;
  private int length;

  private PartHash(int fields, int textBytes) {
    encoded = new byte[fields * Long.BYTES + textBytes];
  }

  static StateHash of(EquipmentKind kind, Utf8Text previous, Utf8Text name) {
    Utf8Text noun = Utf8Text.of(kind.toString());
    var part = new PartHash(3, noun.length() + previous.length() + name.length());
    return part.string(noun).string(previous).string(name).finish();
  }

  static StateHash ofTimeZone(Utf8Text name) {
    return new PartHash(2, TIME_ZONE.length() + name.length())
        .string(TIME_ZONE)
        .string(name)
        .finish();
  }

  /** Returns the sum of the hashes of the call and its custom fields. */
  static StateHash of(Call call) {
    var part = new PartHash(9 + call.cranes().size(), CALL.length() + call.textBytes());
    part.string(CALL).string(call.id()).string(call.vessel());
    part.string(call.berth()).number(call.cranes().size());
    for (Utf8Text crane : call.cranes()) {
      part.string(crane);
    }
    part.number(call.start()).number(call.end()).string(call.note()).number(call.version());
    StateHash hash = part.finish();
    for (int i = 0; i < call.fields().size(); i++) {
      hash = hash.plus(of(call.id(), call.fields().get(i)));
    }
    return hash;
  }

  private static StateHash of(Utf8Text call, CustomField field) {
    var part = new PartHash(4, FIELD.length() + call.length() + field.textBytes());
    return part.string(FIELD).string(call).string(field.name()).string(field.value()).finish();
  }

  private PartHash number(long value) {
    length = Bytes.putLong(encoded, length, value);
    return this;
  }

  private PartHash string(Utf8Text value) {
    number(value.length());
    length = value.copyTo(encoded, length);
    return this;
  }

  private StateHash finish() {
    HashValue128 value = XXH3.hashBytesTo128Bits(encoded, 0, length);
    return new StateHash(value.getMostSignificantBits(), value.getLeastSignificantBits());
  }
}
