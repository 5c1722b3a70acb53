package tessera.berthplan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import tessera.app.StateHash;

/** A plan's calls, each a {@link PackedCall}, by their ids. */
final class Calls extends PackedHashTable {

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

  StateHash rehash() {
    StateHash sum = StateHash.ZERO;
    for (int slot : slots()) {
      sum = sum.plus(hashOf(slot));
    }
    return sum;
  }

  /**
   * Returns how many calls have been examined, which measures work independently of the machine.
   */
  long visits() {
    return visits;
  }

  int prefetchWindows() {
    return Prefetch.of(windows, 2 * size());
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
    int call = offsetOf(slot);
    byte[] copy = Arrays.copyOfRange(bytes(), call, PackedCall.endOf(bytes(), call));
    return PackedCall.read(copy, 0, startOf(slot), endOf(slot));
  }

  /**
   * Returns the calls sorted by id, so that equal plans are written as equal bytes. They are valid
   * until the plan next changes.
   */
  List<Call> inOrderOfId() {
    var all = new ArrayList<Call>(size());
    for (int slot : slots()) {
      all.add(PackedCall.read(bytes(), offsetOf(slot), startOf(slot), endOf(slot)));
    }
    all.sort((one, other) -> one.id().compareTo(other.id()));
    return all;
  }

  /** Works like {@link #inOrderOfId} for some calls, and unpacks none of another vessel. */
  List<Call> thoseWith(Predicate<Utf8Text> vessel, Predicate<Call> test) {
    var found = new ArrayList<Call>();
    for (int slot : slots()) {
      if (vessel.test(PackedCall.nameAt(bytes(), PackedCall.vesselOf(bytes(), offsetOf(slot))))) {
        found.add(PackedCall.read(bytes(), offsetOf(slot), startOf(slot), endOf(slot)));
      }
    }
    found.removeIf(test.negate());
    found.sort((one, other) -> one.id().compareTo(other.id()));
    return found;
  }

  void reserveFor(List<Call> calls) {
    int bytes =
        calls.stream().mapToInt(call -> call.id().length() + PackedCall.valueBytes(call)).sum();
    reserve(calls.size(), bytes);
  }

  /**
   * Writes a call, and returns its slot.
   *
   * @param slot the slot of the existing call with the same id, or {@link Arena#NONE} if there is
   *     none
   */
  int put(int slot, Call call) {
    int valueBytes = PackedCall.valueBytes(call);
    slot = slot == NONE ? add(call.id(), valueBytes) : vacate(slot, valueBytes);
    PackedCall.writeValue(call, bytes(), valueAt(slot));
    return onWritten(slot, call.start(), call.end());
  }

  /** Works like the other {@code put}, for a call that is packed at the start of an array. */
  int put(int slot, byte[] packed, long start, long end) {
    int value = PackedCall.valueOf(packed, 0);
    int valueBytes = PackedCall.endOf(packed, 0) - value;
    slot = slot == NONE ? add(PackedCall.nameAt(packed, 0), valueBytes) : vacate(slot, valueBytes);
    System.arraycopy(packed, value, bytes(), valueAt(slot), valueBytes);
    return onWritten(slot, start, end);
  }

  @Override
  void remove(int slot) {
    subtractHash(slot);
    super.remove(slot);
  }

  private int vacate(int slot, int valueBytes) {
    subtractHash(slot);
    resize(slot, valueBytes);
    return slot;
  }

  private int onWritten(int slot, long start, long end) {
    if (2 * slot == windows.length) {
      windows = Arrays.copyOf(windows, 2 * (slot + slot / 4 + 8));
    }
    windows[2 * slot] = start;
    windows[2 * slot + 1] = end;
    StateHash hash = hashOf(slot);
    planHash.add(hash);
    Bytes.putLong(bytes(), valueAt(slot) + PackedCall.HASH_HIGH, hash.high());
    Bytes.putLong(bytes(), valueAt(slot) + PackedCall.HASH_LOW, hash.low());
    return slot;
  }

  private StateHash hashOf(int slot) {
    return PartHash.ofCall(bytes(), offsetOf(slot), startOf(slot), endOf(slot));
  }

  private void subtractHash(int slot) {
    int value = valueAt(slot);
    planHash.subtract(
        new StateHash(
            Bytes.getLong(bytes(), value + PackedCall.HASH_HIGH),
            Bytes.getLong(bytes(), value + PackedCall.HASH_LOW)));
  }
}
