package tessera.berthplan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * A plan's berths, or its cranes. Each piece of equipment has a <em>timeline</em>: the slots of the
 * calls that occupy it, sorted by time. These calls never overlap, so sorting them by start also
 * sorts them by end, and no interval tree is needed. At two bytes per call, a typical timeline
 * shares a cache line with its name, and an insertion into the longest possible one moves 20 kB.
 *
 * <p>The pieces form a linked list in the order given. Each is hashed together with the name before
 * it. The hash thus covers the order, yet a removal from the middle affects only that piece and the
 * next.
 */
final class Equipment extends PackedHashTable {
  // The layout of a piece's value, which consists of 16-bit numbers.
  private static final int PREVIOUS = 0;
  private static final int NEXT = 2;
  private static final int HOLDER_COUNT = 4;
  private static final int TIMELINE = 6;
  private static final int ENTRY_BYTES = 2;

  private final EquipmentKind kind;
  private final Calls calls;
  private final HashSum planHash;

  private int first = NONE;
  private int last = NONE;

  /** The numbers of the pieces whose names were once those of others. It is null until one is. */
  private @Nullable BitSet reused;

  Equipment(EquipmentKind kind, Calls calls, HashSum planHash) {
    this.kind = kind;
    this.calls = calls;
    this.planHash = planHash;
  }

  EquipmentKind kind() {
    return kind;
  }

  boolean has(Utf8Text name) {
    return find(name) != NONE;
  }

  /**
   * Returns a number below {@link Limits#MAX_EQUIPMENT} that stands for the piece until it is
   * removed, or {@link Arena#NONE} if there is no such piece.
   */
  int numberOf(Utf8Text name) {
    return find(name);
  }

  /** Returns the numbers of those of the call's pieces that exist. */
  BitSet piecesOf(Call call) {
    var numbers = new BitSet();
    for (int i = 0; i < call.needs(kind); i++) {
      int piece = find(call.piece(kind, i));
      if (piece != NONE) {
        numbers.set(piece);
      }
    }
    return numbers;
  }

  /** Returns the names in list order. They are valid until the plan next changes. */
  List<Utf8Text> inOrder() {
    var names = new ArrayList<Utf8Text>(size());
    for (int piece = first; piece != NONE; piece = get(piece, NEXT)) {
      names.add(nameOf(piece));
    }
    return names;
  }

  /**
   * Returns the slot of the earliest call that occupies the piece during the window and is not
   * ignored, or {@link Arena#NONE}.
   */
  int firstHolder(int piece, long start, long end, BitSet ignored) {
    int value = valueAt(piece);
    int limit = endOfTimeline(value);
    for (int at = firstEndingAfter(value, start); at < limit; at += ENTRY_BYTES) {
      int call = callAt(at);
      if (!ignored.get(call)) {
        return calls.startOf(call) < end ? call : NONE;
      }
      if (calls.endOf(call) >= end) {
        break;
      }
    }
    return NONE;
  }

  /** Returns whether no call but the one in {@code ignoredSlot} has the piece during the window. */
  boolean isFree(int piece, long start, long end, int ignoredSlot) {
    int value = valueAt(piece);
    int limit = endOfTimeline(value);
    int at = firstEndingAfter(value, start);
    if (at < limit && callAt(at) == ignoredSlot) {
      at += ENTRY_BYTES;
    }
    return at == limit || calls.startOf(callAt(at)) >= end;
  }

  private int callAt(int entry) {
    return Bytes.getShort(bytes(), entry);
  }

  /** Removes the calls in these slots from the pieces' timelines, in one pass over each. */
  void releaseAll(BitSet numbers, BitSet slots) {
    byte[] bytes = bytes();
    for (int piece = numbers.nextSetBit(0); piece >= 0; piece = numbers.nextSetBit(piece + 1)) {
      int value = valueAt(piece);
      int kept = value + TIMELINE;
      for (int at = kept, limit = endOfTimeline(value); at < limit; at += ENTRY_BYTES) {
        int call = Bytes.getShort(bytes, at);
        if (!slots.get(call)) {
          Bytes.putShort(bytes, kept, call);
          kept += ENTRY_BYTES;
        }
      }
      set(piece, HOLDER_COUNT, (kept - value - TIMELINE) / ENTRY_BYTES);
    }
  }

  /**
   * Merges the first {@code count} slots, which are sorted by time, into a piece's timeline. It
   * works from the end, so that no entry moves twice.
   */
  void holdAll(int piece, char[] slots, int count) {
    int unmoved = get(piece, HOLDER_COUNT);
    resize(piece, TIMELINE + (unmoved + count) * ENTRY_BYTES);
    set(piece, HOLDER_COUNT, unmoved + count);
    byte[] bytes = bytes();
    int timeline = valueAt(piece) + TIMELINE;
    for (int i = count - 1; i >= 0; i--) {
      int earlier = countEndingBy(timeline, unmoved, calls.startOf(slots[i]));
      int from = timeline + earlier * ENTRY_BYTES;
      int to = from + i * ENTRY_BYTES;
      System.arraycopy(bytes, from, bytes, to + ENTRY_BYTES, (unmoved - earlier) * ENTRY_BYTES);
      Bytes.putShort(bytes, to, slots[i]);
      unmoved = earlier;
    }
  }

  /** Inserts a call into a piece's timeline. */
  void hold(int piece, int call) {
    int count = get(piece, HOLDER_COUNT) + 1;
    resize(piece, TIMELINE + count * ENTRY_BYTES);
    byte[] bytes = bytes();
    int value = valueAt(piece);
    int at = firstEndingAfter(value, calls.startOf(call));
    System.arraycopy(bytes, at, bytes, at + ENTRY_BYTES, endOfTimeline(value) - at);
    Bytes.putShort(bytes, at, call);
    Bytes.putShort(bytes, value + HOLDER_COUNT, count);
  }

  /** Takes a call, which must still have its window, off a piece's timeline. */
  void release(int piece, int call) {
    byte[] bytes = bytes();
    int value = valueAt(piece);
    int at = firstEndingAfter(value, calls.startOf(call));
    System.arraycopy(bytes, at + ENTRY_BYTES, bytes, at, endOfTimeline(value) - at - ENTRY_BYTES);
    Bytes.putShort(bytes, value + HOLDER_COUNT, Bytes.getShort(bytes, value + HOLDER_COUNT) - 1);
  }

  /** Puts a piece at the end of the list. A piece that already exists keeps its timeline. */
  void append(Utf8Text name) {
    int piece = find(name);
    if (piece == NONE) {
      piece = add(name, TIMELINE);
      set(piece, HOLDER_COUNT, 0);
    } else {
      unlink(piece);
    }
    link(last, piece);
    link(piece, NONE);
    planHash.add(partOf(piece));
  }

  void remove(Utf8Text name) {
    int piece = find(name);
    if (reused != null && reused.get(piece)) {
      reused.clear(piece);
      planHash.subtract(PartHash.ofReused(kind, List.of(name)));
    }
    unlink(piece);
    remove(piece);
  }

  /** Records that a piece has taken its name from another, until the name leaves the list. */
  void markReused(Utf8Text name) {
    if (!isReused(name)) {
      reused = reused == null ? new BitSet() : reused;
      reused.set(find(name));
      planHash.add(PartHash.ofReused(kind, List.of(name)));
    }
  }

  boolean isReused(Utf8Text name) {
    return reused != null && has(name) && reused.get(find(name));
  }

  boolean hasReused() {
    return reused != null && !reused.isEmpty();
  }

  /** Returns the reused names in list order. They are valid until the plan next changes. */
  List<Utf8Text> reusedInOrder() {
    return hasReused() ? inOrder().stream().filter(this::isReused).toList() : List.of();
  }

  private int endOfTimeline(int value) {
    return value + TIMELINE + Bytes.getShort(bytes(), value + HOLDER_COUNT) * ENTRY_BYTES;
  }

  /**
   * Returns the offset of the entry for the first call that ends after {@code time}, or else the
   * end of the timeline.
   */
  private int firstEndingAfter(int value, long time) {
    int count = Bytes.getShort(bytes(), value + HOLDER_COUNT);
    return value + TIMELINE + countEndingBy(value + TIMELINE, count, time) * ENTRY_BYTES;
  }

  /** Returns how many of the first {@code count} calls of a timeline have ended at that time. */
  private int countEndingBy(int timeline, int count, long time) {
    byte[] bytes = bytes();
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (calls.endOf(Bytes.getShort(bytes, timeline + middle * ENTRY_BYTES)) > time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private void unlink(int piece) {
    int next = get(piece, NEXT);
    planHash.subtract(partOf(piece).plus(partOf(next)));
    link(get(piece, PREVIOUS), next);
    planHash.add(partOf(next));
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
    return PartHash.of(kind, previous == NONE ? Utf8Text.EMPTY : nameOf(previous), nameOf(piece));
  }

  private int get(int piece, int field) {
    return Bytes.getShort(bytes(), valueAt(piece) + field);
  }

  private void set(int piece, int field, int number) {
    Bytes.putShort(bytes(), valueAt(piece) + field, number);
  }
}
