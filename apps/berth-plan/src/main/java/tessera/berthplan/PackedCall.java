package tessera.berthplan;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The layout of a call in an array: its id as a <em>name</em>, which is a length byte and a text,
 * and then its <em>value</em>. The call's window is kept elsewhere.
 */
final class PackedCall {
  // The offsets in a value. The hash is stored, so that replacing a call hashes only the new one.
  static final int HASH_HIGH = 0;
  static final int HASH_LOW = 8;
  static final int VERSION = 16;
  static final int VALUE_BYTES = 24;
  static final int CRANE_COUNT = 28;
  static final int FIELD_COUNT = 30;

  /**
   * Here follow, as names, the vessel, the berth, each crane, and each custom field's name and
   * value. The rest is the note.
   */
  static final int TEXTS = 31;

  private PackedCall() {}

  /** Returns a call whose id, vessel, berth and note are empty. */
  static byte[] blank() {
    byte[] blank = new byte[1 + TEXTS + 2];
    Bytes.putInt(blank, 1 + VALUE_BYTES, TEXTS + 2);
    return blank;
  }

  /** Packs a call, without its hash. */
  static byte[] of(Call call) {
    byte[] packed = new byte[1 + call.id().length() + valueBytes(call)];
    writeValue(call, packed, putName(packed, 0, call.id()));
    return packed;
  }

  static int valueOf(byte[] bytes, int call) {
    return afterName(bytes, call);
  }

  static int endOf(byte[] bytes, int call) {
    int value = valueOf(bytes, call);
    return value + Bytes.getInt(bytes, value + VALUE_BYTES);
  }

  static long versionOf(byte[] bytes, int call) {
    return Bytes.getLong(bytes, valueOf(bytes, call) + VERSION);
  }

  static int craneCount(byte[] bytes, int call) {
    return Bytes.getShort(bytes, valueOf(bytes, call) + CRANE_COUNT);
  }

  static int fieldCount(byte[] bytes, int call) {
    return bytes[valueOf(bytes, call) + FIELD_COUNT];
  }

  static int vesselOf(byte[] bytes, int call) {
    return valueOf(bytes, call) + TEXTS;
  }

  static int afterNames(byte[] bytes, int at, int count) {
    for (int i = 0; i < count; i++) {
      at = afterName(bytes, at);
    }
    return at;
  }

  /** Returns a call whose texts stay in the array. */
  static Call read(byte[] bytes, int call, long start, long end) {
    Utf8Text vessel = nameAt(bytes, vesselOf(bytes, call));
    Utf8Text berth = nameAt(bytes, vessel.end());
    List<Utf8Text> cranes = namesAt(bytes, berth.end(), craneCount(bytes, call));
    int at = afterNames(bytes, berth.end(), craneCount(bytes, call));
    int fieldCount = fieldCount(bytes, call);
    List<CustomField> fields = fieldCount == 0 ? List.of() : new ArrayList<>(fieldCount);
    for (int i = 0; i < fieldCount; i++) {
      Utf8Text name = nameAt(bytes, at);
      Utf8Text text = nameAt(bytes, name.end());
      fields.add(new CustomField(name, text));
      at = text.end();
    }
    var note = new Utf8Text(bytes, at, endOf(bytes, call) - at);
    return new Call(
        nameAt(bytes, call),
        vessel,
        berth,
        cranes,
        start,
        end,
        note,
        fields,
        versionOf(bytes, call));
  }

  static int valueBytes(Call call) {
    int bytes = TEXTS + 2 + call.cranes().size() + call.textBytes() - call.id().length();
    for (int i = 0; i < call.fields().size(); i++) {
      bytes += 2 + call.fields().get(i).textBytes();
    }
    return bytes;
  }

  /** Writes all of a value but its hash. */
  static void writeValue(Call call, byte[] bytes, int value) {
    Bytes.putLong(bytes, value + VERSION, call.version());
    Bytes.putShort(bytes, value + CRANE_COUNT, call.cranes().size());
    int at = putName(bytes, value + TEXTS, call.vessel());
    at = putName(bytes, at, call.berth());
    for (int i = 0; i < call.cranes().size(); i++) {
      at = putName(bytes, at, call.cranes().get(i));
    }
    bytes[value + FIELD_COUNT] = (byte) call.fields().size();
    for (int i = 0; i < call.fields().size(); i++) {
      CustomField field = call.fields().get(i);
      at = putName(bytes, putName(bytes, at, field.name()), field.value());
    }
    at = call.note().copyTo(bytes, at);
    Bytes.putInt(bytes, value + VALUE_BYTES, at - value);
  }

  private static int putName(byte[] bytes, int at, Utf8Text name) {
    bytes[at] = (byte) name.length();
    return name.copyTo(bytes, at + 1);
  }

  private static List<Utf8Text> namesAt(byte[] bytes, int at, int count) {
    return switch (count) {
      case 0 -> List.of();
      case 1 -> List.of(nameAt(bytes, at));
      case 2 -> List.of(nameAt(bytes, at), nameAt(bytes, afterName(bytes, at)));
      default -> new PackedNames(bytes, at, count);
    };
  }

  static int afterName(byte[] bytes, int at) {
    return at + 1 + Byte.toUnsignedInt(bytes[at]);
  }

  static Utf8Text nameAt(byte[] bytes, int at) {
    return new Utf8Text(bytes, at + 1, Byte.toUnsignedInt(bytes[at]));
  }

  /**
   * Names that stay in their array. A plan's calls can name millions of cranes, and an object for
   * each would take many times the plan's memory.
   */
  private static final class PackedNames extends AbstractList<Utf8Text> implements RandomAccess {
    private final byte[] bytes;
    private final int[] offsets;

    PackedNames(byte[] bytes, int first, int count) {
      this.bytes = bytes;
      this.offsets = new int[count];
      for (int i = 0, at = first; i < count; i++, at = afterName(bytes, at)) {
        offsets[i] = at;
      }
    }

    @Override
    public Utf8Text get(int index) {
      return nameAt(bytes, offsets[index]);
    }

    @Override
    public int size() {
      return offsets.length;
    }
  }
}
