package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Applies an edit that changes a single call, as nearly every edit does, without the bookkeeping
 * that several calls need. It never rejects. If any check fails it changes nothing, and a {@link
 * Draft} finds the reason.
 */
final class SingleCallFastPath {
  private SingleCallFastPath() {}

  /** Returns whether the operation was applied. */
  static boolean apply(BerthPlan plan, Op.OnCall op, long seq) {
    int slot = plan.calls().find(op.id());
    if (op instanceof Op.Book book) {
      return slot == NONE && replace(plan, NONE, null, book.call().withVersion(seq));
    } else if (slot == NONE) {
      return false;
    }
    Call before = plan.calls().get(slot);
    if (op instanceof Op.Amend amend) {
      return isAt(before, amend.ifVersion())
          && replace(plan, slot, before, amend.set().over(before, seq));
    }
    return isAt(before, ((Op.Cancel) op).ifVersion()) && replace(plan, slot, before, null);
  }

  private static boolean isAt(Call call, OptionalLong ifVersion) {
    return ifVersion.orElse(call.version()) == call.version();
  }

  private static boolean replace(
      BerthPlan plan, int slot, @Nullable Call before, @Nullable Call after) {
    int grownBytes = bytesOf(after) - bytesOf(before);
    if (!new SizeDelta(before == null ? 1 : 0, grownBytes, 0, 0).fits(plan)
        || (after != null && !isValid(plan, slot, after))) {
      return false;
    }
    if (before != null) {
      plan.release(slot, before, after);
    }
    if (after == null) {
      plan.calls().remove(slot);
    } else {
      plan.occupy(plan.calls().put(slot, after), before, after);
    }
    plan.growBy(grownBytes);
    return true;
  }

  private static boolean isValid(BerthPlan plan, int slot, Call call) {
    return call.start() < call.end()
        && plan.berths().canServe(call, slot)
        && plan.cranes().canServe(call, slot);
  }

  private static int bytesOf(@Nullable Call call) {
    return call == null ? 0 : PlanJson.bytesOf(call);
  }
}
