package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A valid edit that changes a single call, as nearly every edit does. It is the fast path beside a
 * {@link Draft}, without the bookkeeping that several calls need. It never rejects: if any check
 * fails there is no such edit, and a draft finds the reason.
 *
 * @param slot the call's slot, or {@link Arena#NONE} for a booking
 * @param before the call before the edit, or null for a booking
 * @param after the call after the edit, or null for a cancellation
 * @param grownBytes how much the edit adds to the plan's JSON
 */
record SingleCallEdit(
    Utf8Text id, int slot, @Nullable Call before, @Nullable Call after, int grownBytes) {
  /**
   * Returns the edit if it is one valid operation on a call, and else null. It ignores holds.
   *
   * @param isKept whether the edit or its footprint is needed after this thread's next check
   */
  static @Nullable SingleCallEdit check(BerthPlan plan, List<Op> ops, long seq, boolean isKept) {
    if (ops.size() != 1 || !(ops.get(0) instanceof Op.OnCall op)) {
      return null;
    }
    int slot = plan.calls().find(op.id());
    if (op instanceof Op.Book book) {
      return slot == NONE ? check(plan, op, NONE, null, book.call().withVersion(seq)) : null;
    } else if (slot == NONE) {
      return null;
    }
    Call before = isKept ? plan.calls().get(slot) : plan.calls().borrow(slot);
    if (op instanceof Op.Amend amend) {
      return isAt(before, amend.ifVersion())
          ? check(plan, op, slot, before, amend.set().over(before, seq))
          : null;
    }
    return isAt(before, ((Op.Cancel) op).ifVersion()) ? check(plan, op, slot, before, null) : null;
  }

  private static @Nullable SingleCallEdit check(
      BerthPlan plan, Op.OnCall op, int slot, @Nullable Call before, @Nullable Call after) {
    var edit = new SingleCallEdit(op.id(), slot, before, after, bytesOf(after) - bytesOf(before));
    return edit.peak().fits(plan)
            && (after == null || edit.staysPut() || isValid(plan, slot, after))
        ? edit
        : null;
  }

  /** Applies the edit to the plan that it was checked against, which must not have changed. */
  void commit(BerthPlan plan) {
    plan.growBy(grownBytes);
    if (after != null && staysPut()) {
      plan.calls().put(slot, after);
      return;
    }
    if (before != null) {
      plan.release(slot, before, after);
    }
    if (after == null) {
      plan.calls().remove(slot);
    } else {
      plan.occupy(plan.calls().put(slot, after), before, after);
    }
  }

  /** Whether the call keeps its window and its equipment, so that no timeline is concerned. */
  private boolean staysPut() {
    return before != null
        && after != null
        && before.start() == after.start()
        && before.end() == after.end()
        && before.berth().equals(after.berth())
        && before.cranes().equals(after.cranes());
  }

  EditFootprint footprint() {
    return new EditFootprint(
        List.of(id), List.of(), false, false, listOf(before), listOf(after), peak());
  }

  private SizeDelta peak() {
    return new SizeDelta(before == null ? 1 : 0, Math.max(0, grownBytes), 0, 0);
  }

  private static boolean isAt(Call call, OptionalLong ifVersion) {
    return ifVersion.orElse(call.version()) == call.version();
  }

  private static boolean isValid(BerthPlan plan, int slot, Call call) {
    return call.start() < call.end()
        && plan.berths().canServe(call, slot)
        && plan.cranes().canServe(call, slot);
  }

  private static int bytesOf(@Nullable Call call) {
    return call == null ? 0 : PlanJson.bytesOf(call);
  }

  private static List<Call> listOf(@Nullable Call call) {
    return call == null ? List.of() : List.of(call);
  }
}
