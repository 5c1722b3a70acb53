package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * A plan's berths, or its cranes, each with its <em>timeline</em>: the slots of the calls that hold
 * it, by time. They never overlap, so sorted by their starts they are sorted by their ends too, and
 * no interval tree is needed. At two bytes a call, a usual timeline shares a cache line with its
 * name, and to make room in the longest is to move 20 kB.
 *
 * <p>The pieces are linked in the order given. Each is hashed with the name before it: that fixes
 * the order, and yet a removal from the middle changes only two parts of the sum.
 */
final class Equipment {
  // A piece's value, in numbers of 16 bits.
  private static final int PREVIOUS = 0;
  private static final int NEXT = 2;
  private static final int HOLDER_COUNT = 4;
  private static final int TIMELINE = 6;
  private static final int ENTRY_BYTES = 2;

  private final EquipmentKind kind;
  private final Calls calls;
  private final PackedHashTable pieces = new PackedHashTable();
  private int first = NONE;
  private int last = NONE;
  private long hashHigh;
  private long hashLow;

  Equipment(EquipmentKind kind, Calls calls) {
    this.kind = kind;
    this.calls = calls;
  }

  EquipmentKind kind() {
    return kind;
  }

  int size() {
    return pieces.size();
  }

  StateHash hash() {
    return new StateHash(hashHigh, hashLow);
  }

  int prefetch() {
    return pieces.prefetch();
  }

  boolean has(Utf8Text name) {
    return pieces.find(name) != NONE;
  }

  /** Good until the plan next changes. */
  List<Utf8Text> inOrder() {
    var names = new ArrayList<Utf8Text>(size());
    for (int piece = first; piece != NONE; piece = get(piece, NEXT)) {
      names.add(pieces.nameOf(piece));
    }
    return names;
  }

  /** The slot of the earliest call, not among those ignored, that holds it in the window. */
  int firstHolder(Utf8Text name, long start, long end, BitSet ignored) {
    int piece = pieces.find(name);
    return piece == NONE ? NONE : firstHolder(piece, start, end, ignored::get);
  }

  /** Whether all that a call needs is here, and is free but for the call in that slot. */
  boolean canServe(Call call, int slot) {
    for (int i = 0; i < call.needs(kind); i++) {
      int piece = pieces.find(call.piece(kind, i));
      if (piece == NONE
          || firstHolder(piece, call.start(), call.end(), other -> other == slot) != NONE) {
        return false;
      }
    }
    return true;
  }

  private int firstHolder(int piece, long start, long end, IntPredicate ignored) {
    int value = pieces.valueAt(piece);
    int limit = endOfTimeline(value);
    for (int at = firstEndingAfter(value, start); at < limit; at += ENTRY_BYTES) {
      int call = Bytes.getShort(pieces.bytes(), at);
      if (!ignored.test(call)) {
        return calls.startOf(call) < end ? call : NONE;
      }
      if (calls.endOf(call) >= end) {
        break;
      }
    }
    return NONE;
  }

  /** Takes a call off the timelines where its new self will not have its place. */
  void release(int slot, Call before, @Nullable Call after) {
    for (int i = 0; i < before.needs(kind); i++) {
      if (!keepsPlace(before, after, i)) {
        release(before.piece(kind, i), slot);
      }
    }
  }

  /** Enters a call on the timelines where its old self has not left it a place. */
  void hold(int slot, @Nullable Call before, Call after) {
    for (int i = 0; i < after.needs(kind); i++) {
      if (!keepsPlace(before, after, i)) {
        hold(after.piece(kind, i), slot);
      }
    }
  }

  /**
   * Whether a call stays where it is on the timeline of its i-th piece. Calls whose new windows
   * meet their old ones cannot have passed each other, so most amendments change no timeline.
   */
  private boolean keepsPlace(@Nullable Call before, @Nullable Call after, int i) {
    return before != null
        && after != null
        && before.meets(after)
        && i < Math.min(before.needs(kind), after.needs(kind))
        && before.piece(kind, i).equals(after.piece(kind, i));
  }

  private void hold(Utf8Text name, int call) {
    int piece = pieces.find(name);
    int count = get(piece, HOLDER_COUNT) + 1;
    pieces.resize(piece, TIMELINE + count * ENTRY_BYTES);
    byte[] bytes = pieces.bytes();
    int value = pieces.valueAt(piece);
    int at = firstEndingAfter(value, calls.startOf(call));
    System.arraycopy(bytes, at, bytes, at + ENTRY_BYTES, endOfTimeline(value) - at);
    Bytes.putShort(bytes, at, call);
    Bytes.putShort(bytes, value + HOLDER_COUNT, count);
  }

  private void release(Utf8Text name, int call) {
    byte[] bytes = pieces.bytes();
    int value = pieces.valueAt(pieces.find(name));
    int at = firstEndingAfter(value, calls.startOf(call));
    System.arraycopy(bytes, at + ENTRY_BYTES, bytes, at, endOfTimeline(value) - at - ENTRY_BYTES);
    Bytes.putShort(bytes, value + HOLDER_COUNT, Bytes.getShort(bytes, value + HOLDER_COUNT) - 1);
  }

  /** Puts it last. One that is here already keeps its timeline. */
  void append(Utf8Text name) {
    int piece = pieces.find(name);
    if (piece == NONE) {
      piece = pieces.add(name, TIMELINE);
      set(piece, HOLDER_COUNT, 0);
    } else {
      unlink(piece);
    }
    link(last, piece);
    link(piece, NONE);
    setHash(hash().plus(partOf(piece)));
  }

  void remove(Utf8Text name) {
    int piece = pieces.find(name);
    unlink(piece);
    pieces.remove(piece);
  }

  private int endOfTimeline(int value) {
    return value + TIMELINE + Bytes.getShort(pieces.bytes(), value + HOLDER_COUNT) * ENTRY_BYTES;
  }

  /** Where that call's entry is, or else where the timeline ends. */
  private int firstEndingAfter(int value, long time) {
    byte[] bytes = pieces.bytes();
    int low = 0;
    for (int high = Bytes.getShort(bytes, value + HOLDER_COUNT); low < high; ) {
      int middle = (low + high) >>> 1;
      if (calls.endOf(Bytes.getShort(bytes, value + TIMELINE + middle * ENTRY_BYTES)) > time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return value + TIMELINE + low * ENTRY_BYTES;
  }

  private void unlink(int piece) {
    int next = get(piece, NEXT);
    StateHash without = hash().minus(partOf(piece)).minus(partOf(next));
    link(get(piece, PREVIOUS), next);
    setHash(without.plus(partOf(next)));
  }

  private void link(int before, int after) {
    if (before == NONE) {
      first = after;
    } else {
      set(before, NEXT, after);
    }
    if (after == NONE) {
      last = before;
    } else {
      set(after, PREVIOUS, before);
    }
  }

  private StateHash partOf(int piece) {
    if (piece == NONE) {
      return StateHash.ZERO;
    }
    int previous = get(piece, PREVIOUS);
    return PartHash.of(
        kind, previous == NONE ? Utf8Text.EMPTY : pieces.nameOf(previous), pieces.nameOf(piece));
  }

  private void setHash(StateHash hash) {
    hashHigh = hash.high();
    hashLow = hash.low();
  }

  private int get(int piece, int field) {
    return Bytes.getShort(pieces.bytes(), pieces.valueAt(piece) + field);
  }

  private void set(int piece, int field, int number) {
    Bytes.putShort(pieces.bytes(), pieces.valueAt(piece) + field, number);
  }
}
