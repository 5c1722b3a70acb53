package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import tessera.app.StateHash;

/** A plan's calls, packed into a {@link PackedHashTable} by their ids. */
final class Calls {
  // The layout of a call's value. Its hash is stored, so that replacing a call hashes only the new
  // one.
  private static final int HASH_HIGH = 0;
  private static final int HASH_LOW = 8;
  private static final int VERSION = 16;
  private static final int VALUE_BYTES = 24;
  private static final int CRANE_COUNT = 28;
  private static final int FIELD_COUNT = 30;

  /**
   * The offset of the strings: the vessel, the berth, each crane, and each custom field's name and
   * value, each after a length byte, and then the note.
   */
  private static final int TEXTS = 31;

  /** Nearly every call fits in this, and the copy would be a quarter of an edit's garbage. */
  private static final ThreadLocal<byte[]> LENT = ThreadLocal.withInitial(() -> new byte[1 << 10]);

  private final PackedHashTable table = new PackedHashTable();

  /**
   * Each slot's start and end time. A timeline search reads only these, so they are stored
   * contiguously.
   */
  private long[] windows = new long[0];

  private final HashSum planHash;
  private long visits;

  Calls(HashSum planHash) {
    this.planHash = planHash;
  }

  int size() {
    return table.size();
  }

  StateHash rehash() {
    StateHash sum = StateHash.ZERO;
    for (int slot : table.slots()) {
      sum = sum.plus(PartHash.of(read(slot, table.nameOf(slot))));
    }
    return sum;
  }

  /**
   * Returns how many calls have been examined, which measures work independently of the machine.
   */
  long visits() {
    return visits;
  }

  int arenaBytes() {
    return table.bytes().length;
  }

  int prefetch() {
    return table.prefetch() + Prefetch.of(windows, 2 * size());
  }

  /** Returns the call's slot, or {@link Arena#NONE}. */
  int find(Utf8Text id) {
    return table.find(id);
  }

  long startOf(int slot) {
    return windows[2 * slot];
  }

  long endOf(int slot) {
    visits++;
    return windows[2 * slot + 1];
  }

  /** Returns a copy of the call, which is unaffected by later changes to the plan. */
  Call get(int slot) {
    return copy(slot, Utf8Text.EMPTY.bytes());
  }

  /** Works like {@link #get}, but the copy lasts only until this thread borrows another call. */
  Call borrow(int slot) {
    return copy(slot, LENT.get());
  }

  private Call copy(int slot, byte[] buffer) {
    Utf8Text stored = table.nameOf(slot);
    int length = stored.length() + Bytes.getInt(table.bytes(), stored.end() + VALUE_BYTES);
    byte[] copy = length <= buffer.length ? buffer : new byte[length];
    System.arraycopy(table.bytes(), stored.from(), copy, 0, length);
    return read(slot, new Utf8Text(copy, 0, stored.length()));
  }

  /** Decodes a call from the value that follows {@code id} in the same array. */
  private Call read(int slot, Utf8Text id) {
    byte[] bytes = id.bytes();
    int value = id.end();
    Utf8Text vessel = nameAt(bytes, value + TEXTS);
    Utf8Text berth = nameAt(bytes, vessel.end());
    int craneCount = Bytes.getShort(bytes, value + CRANE_COUNT);
    List<Utf8Text> cranes = namesAt(bytes, berth.end(), craneCount);
    int at = (craneCount == 0 ? berth : cranes.get(craneCount - 1)).end();
    int fieldCount = bytes[value + FIELD_COUNT];
    List<CustomField> fields = fieldCount == 0 ? List.of() : new ArrayList<>(fieldCount);
    for (int i = 0; i < fieldCount; i++) {
      Utf8Text name = nameAt(bytes, at);
      Utf8Text text = nameAt(bytes, name.end());
      fields.add(new CustomField(name, text));
      at = text.end();
    }
    var note = new Utf8Text(bytes, at, value + Bytes.getInt(bytes, value + VALUE_BYTES) - at);
    long version = Bytes.getLong(bytes, value + VERSION);
    return new Call(id, vessel, berth, cranes, startOf(slot), endOf(slot), note, fields, version);
  }

  /**
   * Returns the calls sorted by id, so that equal plans are written as equal bytes. They are valid
   * until the plan next changes.
   */
  List<Call> inOrderOfId() {
    var all = new ArrayList<Call>(size());
    for (int slot : table.slots()) {
      all.add(read(slot, table.nameOf(slot)));
    }
    all.sort(Comparator.comparing(Call::id));
    return all;
  }

  void reserveFor(List<Call> calls) {
    int bytes = calls.stream().mapToInt(call -> call.id().length() + valueBytes(call)).sum();
    table.reserve(calls.size(), bytes);
  }

  /**
   * Writes a call, and returns its slot.
   *
   * @param slot the slot of the existing call with the same id, or {@link Arena#NONE} if there is
   *     none
   */
  int put(int slot, Call call) {
    if (slot == NONE) {
      slot = table.add(call.id(), valueBytes(call));
      if (2 * slot == windows.length) {
        windows = Arrays.copyOf(windows, 2 * (slot + slot / 4 + 8));
      }
    } else {
      subtractHash(slot);
      table.resize(slot, valueBytes(call));
    }
    windows[2 * slot] = call.start();
    windows[2 * slot + 1] = call.end();
    StateHash hash = PartHash.of(call);
    planHash.add(hash);
    write(call, hash, table.bytes(), table.valueAt(slot));
    return slot;
  }

  void remove(int slot) {
    subtractHash(slot);
    table.remove(slot);
  }

  private void subtractHash(int slot) {
    int value = table.valueAt(slot);
    byte[] bytes = table.bytes();
    planHash.subtract(
        new StateHash(
            Bytes.getLong(bytes, value + HASH_HIGH), Bytes.getLong(bytes, value + HASH_LOW)));
  }

  private static int valueBytes(Call call) {
    int bytes = TEXTS + 2 + call.cranes().size() + call.textBytes() - call.id().length();
    for (int i = 0; i < call.fields().size(); i++) {
      bytes += 2 + call.fields().get(i).textBytes();
    }
    return bytes;
  }

  private static void write(Call call, StateHash hash, byte[] bytes, int value) {
    Bytes.putLong(bytes, value + HASH_HIGH, hash.high());
    Bytes.putLong(bytes, value + HASH_LOW, hash.low());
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

  private static int afterName(byte[] bytes, int at) {
    return at + 1 + Byte.toUnsignedInt(bytes[at]);
  }

  private static Utf8Text nameAt(byte[] bytes, int at) {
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
