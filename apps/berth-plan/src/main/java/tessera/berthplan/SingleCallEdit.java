package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

/**
 * Checks and applies a {@link SingleOp} on the plan's packed bytes. It is the fast path beside a
 * {@link Draft}, and it never rejects: if any check fails, a draft finds the reason. Each thread
 * has one instance, which serves one edit after the other.
 */
final class SingleCallEdit {
  private static final ThreadLocal<SingleCallEdit> INSTANCES =
      ThreadLocal.withInitial(SingleCallEdit::new);

  /** What a booking is packed over. */
  private static final byte[] BLANK_CALL = PackedCall.blank();

  /** A call's window and the numbers of its pieces, of which the first is its berth. */
  private static final class Place {
    final int[] pieces = new int[1 + SingleOp.MAX_CRANES];
    int count;
    long start;
    long end;

    /** Stands for no call, and overlaps none. */
    void clear() {
      count = 0;
      start = Long.MAX_VALUE;
      end = Long.MIN_VALUE;
    }

    /** Returns whether the plan has all pieces of the packed call. */
    boolean findPieces(BerthPlan plan, byte[] bytes, int call) {
      count = 1 + PackedCall.craneCount(bytes, call);
      int name = PackedCall.vesselOf(bytes, call);
      for (int i = 0; i < count; i++) {
        name = PackedCall.afterName(bytes, name);
        pieces[i] = kindOf(i, plan).find(bytes, name + 1, bytes[name]);
        if (pieces[i] == NONE) {
          return false;
        }
      }
      return true;
    }

    boolean isFree(BerthPlan plan, int ignoredSlot) {
      for (int i = 0; i < count; i++) {
        if (!kindOf(i, plan).isFree(pieces[i], start, end, ignoredSlot)) {
          return false;
        }
      }
      return true;
    }

    long bits() {
      long bits = 0;
      for (int i = 0; i < count; i++) {
        bits |= Sketch.bitOf(i == 0 ? EquipmentKind.BERTH : EquipmentKind.CRANE, pieces[i]);
      }
      return bits;
    }
  }

  private final SingleOp op = new SingleOp();
  private final Place before = new Place();
  private final Place after = new Place();

  /** The call after the edit. Any call with so few cranes fits. */
  private final byte[] packed = new byte[4 * Limits.MAX_NOTE_BYTES];

  private int slot;
  private int grownBytes;

  private SingleCallEdit() {}

  static SingleCallEdit ofThisThread() {
    return INSTANCES.get();
  }

  SingleOp op() {
    return op;
  }

  /**
   * Returns whether the operation that was just read is valid. It ignores holds.
   *
   * @param isHeld whether the {@link #sketch} must have the pieces of a call that stays put
   */
  boolean check(BerthPlan plan, long seq, boolean isHeld) {
    if (plan.hasReusedNames() && op.hasText()) {
      return false;
    }
    Calls calls = plan.calls();
    boolean needsPieces = isHeld || op.moves();
    if (needsPieces) {
      plan.prefetchTimelines();
    }
    slot = op.slotIn(calls);
    before.clear();
    after.clear();
    grownBytes = 0;
    if (op.books()) {
      return slot == NONE && checkAfter(plan, BLANK_CALL, 0, seq, true);
    } else if (slot == NONE) {
      return false;
    }
    byte[] bytes = calls.bytes();
    int call = calls.offsetOf(slot);
    before.start = calls.startOf(slot);
    before.end = calls.endOf(slot);
    long version = PackedCall.versionOf(bytes, call);
    if (op.ifVersionOr(version) != version
        || PackedCall.craneCount(bytes, call) > SingleOp.MAX_CRANES
        || (needsPieces && !before.findPieces(plan, bytes, call))) {
      return false;
    }
    grownBytes = -PlanJson.bytesOfPacked(bytes, call, before.start, before.end);
    return op.cancels() || checkAfter(plan, bytes, call, seq, needsPieces);
  }

  private boolean checkAfter(BerthPlan plan, byte[] old, int call, long seq, boolean needsPieces) {
    op.packOver(old, call, seq, packed);
    after.start = op.startOr(before.start);
    after.end = op.endOr(before.end);
    grownBytes += PlanJson.bytesOfPacked(packed, 0, after.start, after.end);
    return after.start < after.end
        && plan.hasRoomFor(op.books() ? 1 : 0, grownBytes)
        && (!needsPieces || (after.findPieces(plan, packed, 0) && after.isFree(plan, slot)));
  }

  /** Applies the edit to the plan that it was checked against, which must not have changed. */
  void commit(BerthPlan plan) {
    plan.growBy(grownBytes);
    for (int i = 0; i < before.count; i++) {
      if (!keepsPlace(i)) {
        kindOf(i, plan).release(before.pieces[i], slot);
      }
    }
    if (op.cancels()) {
      plan.calls().remove(slot);
      return;
    }
    slot = plan.calls().put(slot, packed, after.start, after.end);
    for (int i = 0; i < after.count; i++) {
      if (!keepsPlace(i)) {
        kindOf(i, plan).hold(after.pieces[i], slot);
      }
    }
  }

  /**
   * Returns whether the call keeps its position on the timeline of its i-th piece. Calls whose new
   * windows overlap their old ones cannot have changed order, so most amendments change no
   * timeline.
   */
  private boolean keepsPlace(int i) {
    return before.start < after.end
        && after.start < before.end
        && i < Math.min(before.count, after.count)
        && before.pieces[i] == after.pieces[i];
  }

  /** A call that stays put can collide with a hold only by its id. */
  Sketch sketch() {
    return new Sketch(
        op.idBits(),
        before.bits() | after.bits(),
        Math.min(before.start, after.start),
        Math.max(before.end, after.end));
  }

  SizeDelta peak() {
    return new SizeDelta(op.books() ? 1 : 0, Math.max(0, grownBytes), 0, 0);
  }

  /** Returns the heap that the edit's footprint would take. */
  long footprintBytes(Calls calls) {
    return (op.books() ? 0 : memoryOf(calls.bytes(), calls.offsetOf(slot)))
        + (op.cancels() ? 0 : memoryOf(packed, 0));
  }

  private static long memoryOf(byte[] bytes, int call) {
    return EditFootprint.memoryOfCall(
        PackedCall.endOf(bytes, call) - PackedCall.valueOf(bytes, call),
        PackedCall.craneCount(bytes, call),
        PackedCall.fieldCount(bytes, call));
  }

  private static Equipment kindOf(int piece, BerthPlan plan) {
    return piece == 0 ? plan.berths() : plan.cranes();
  }
}
