package tessera.berthplan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;

/**
 * What an edit would make of a plan, laid over the plan and leaving it untouched until {@link
 * #commit}. Between operations a draft may be unlawful, as when two ships are half way through
 * swapping berths; the plan and its indexes never are, and a rejection has nothing to undo.
 *
 * <p>The first operation that fails gives the reason. If none does, the result is checked for
 * {@code bad_window}, then {@code unequipped}, then {@code overlap}: each of these means little
 * where an earlier one holds.
 */
final class Draft {
  /** One call that the edit names, as the plan has it and as the draft does; null if absent. */
  private static final class Change {
    final @Nullable Call before;
    @Nullable Call after;

    Change(@Nullable Call before) {
      this.before = before;
      this.after = before;
    }
  }

  private final BerthPlan plan;
  private final EquipmentDraft berths;
  private final EquipmentDraft cranes;
  private final Map<String, Change> changes = new LinkedHashMap<>();
  private int grownCalls;
  private int grownCallBytes;
  private Growth peak = Growth.NONE;

  Draft(BerthPlan plan) {
    this.plan = plan;
    this.berths = new EquipmentDraft(plan.berths());
    this.cranes = new EquipmentDraft(plan.cranes());
  }

  Optional<Rejection> run(List<Op> ops, long seq) {
    return firstOf(ops, op -> run(op, seq).or(this::checkRoom));
  }

  /** Adds equipment, and calls that keep the versions that they have. */
  Optional<Rejection> fill(Op.Equip equipment, List<Call> calls) {
    return equip(equipment).or(() -> firstOf(calls, call -> book(call).or(this::checkRoom)));
  }

  private Optional<Rejection> run(Op op, long seq) {
    if (op instanceof Op.Book book) {
      return book(book.call().withVersion(seq));
    } else if (op instanceof Op.Amend amend) {
      return rewrite(amend.id(), amend.ifVersion(), call -> amend.set().over(call, seq));
    } else if (op instanceof Op.Cancel cancel) {
      return rewrite(cancel.id(), cancel.ifVersion(), call -> null);
    }
    return equip((Op.Equip) op);
  }

  private Optional<Rejection> book(Call call) {
    Change change = changeOf(call.id());
    if (change.after != null) {
      return Rejections.exists("call", call.id());
    }
    write(change, call);
    return Optional.empty();
  }

  private Optional<Rejection> rewrite(
      String id, OptionalLong ifVersion, Function<Call, @Nullable Call> how) {
    Change change = changeOf(id);
    Call current = change.after;
    if (current == null) {
      return Rejections.missing("call", id);
    }
    if (ifVersion.isPresent()) {
      if (change.before == null) {
        return Rejections.hadNoVersion(id);
      }
      if (change.before.version() != ifVersion.getAsLong()) {
        return Rejections.changed(id, change.before.version(), ifVersion.getAsLong());
      }
    }
    write(change, how.apply(current));
    return Optional.empty();
  }

  private Optional<Rejection> equip(Op.Equip equip) {
    return berths
        .change(equip.addBerths(), equip.removeBerths())
        .or(() -> cranes.change(equip.addCranes(), equip.removeCranes()));
  }

  private Change changeOf(String id) {
    return changes.computeIfAbsent(id, unused -> new Change(plan.find(id)));
  }

  private void write(Change change, @Nullable Call call) {
    if (change.after != null) {
      grownCalls--;
      grownCallBytes -= PlanJson.bytesOf(change.after);
    }
    change.after = call;
    if (call != null) {
      grownCalls++;
      grownCallBytes += PlanJson.bytesOf(call);
    }
  }

  private BerthPlan.Size size() {
    return new BerthPlan.Size(
        plan.size().calls() + grownCalls,
        plan.size().bytes() + grownCallBytes + berths.grownBytes() + cranes.grownBytes());
  }

  private Optional<Rejection> checkRoom() {
    BerthPlan.Size size = size();
    peak =
        peak.max(
            new Growth(
                grownCalls,
                size.bytes() - plan.size().bytes(),
                berths.grownCount(),
                cranes.grownCount()));
    if (size.calls() > Limits.MAX_CALLS) {
      return Rejections.full(Limits.MAX_CALLS, "calls");
    }
    return size.bytes() > Limits.MAX_PLAN_BYTES
        ? Rejections.full(Limits.MAX_PLAN_BYTES, "bytes of JSON")
        : Optional.empty();
  }

  /** Judges the result, once every operation has run. */
  Optional<Rejection> check() {
    List<Call> written = written();
    Predicate<Booking> superseded = booking -> changes.containsKey(booking.id());
    return firstOf(written, Draft::checkWindow)
        .or(() -> firstOf(written, berths::checkEquipped))
        .or(() -> firstOf(written, cranes::checkEquipped))
        .or(() -> berths.checkRemovals(superseded))
        .or(() -> cranes.checkRemovals(superseded))
        .or(() -> firstOf(written, call -> berths.claim(call, superseded)))
        .or(() -> firstOf(written, call -> cranes.claim(call, superseded)));
  }

  private static Optional<Rejection> checkWindow(Call call) {
    return call.start() < call.end() ? Optional.empty() : Rejections.badWindow(call);
  }

  /**
   * Makes the plan what the checked draft is. All old calls go first, so that none is in the way.
   */
  void commit() {
    for (Change change : changes.values()) {
      if (change.before != null) {
        plan.remove(change.before);
      }
    }
    berths.commit();
    cranes.commit();
    written().forEach(plan::add);
    plan.setSize(size());
  }

  Growth peak() {
    return peak;
  }

  /** The calls that the edit names, as the plan has them. */
  List<Call> replaced() {
    return changes.values().stream().map(change -> change.before).filter(Objects::nonNull).toList();
  }

  /** The calls that the edit names, as it leaves them. */
  List<Call> written() {
    var calls = new ArrayList<Call>(changes.size());
    for (Change change : changes.values()) {
      if (change.after != null) {
        calls.add(change.after);
      }
    }
    return calls;
  }

  private static <T> Optional<Rejection> firstOf(
      List<T> items, Function<T, Optional<Rejection>> judge) {
    for (T item : items) {
      Optional<Rejection> rejection = judge.apply(item);
      if (rejection.isPresent()) {
        return rejection;
      }
    }
    return Optional.empty();
  }
}
