package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;

/**
 * The changes that an edit would make, kept as an overlay that leaves the plan untouched until
 * {@link #commit}. Between operations a draft may be invalid, as when two ships are half way
 * through swapping berths. The plan and its indexes are always valid, and a rejection has nothing
 * to undo.
 *
 * <p>The first operation that fails gives the reason for a rejection. If none fails, the result is
 * checked for a reused name without a guard, then {@code bad_window}, then {@code unequipped}, then
 * {@code overlap}, because each check means little if an earlier one fails.
 */
final class Draft {
  /**
   * One call that the edit names, before and after the edit. Null means that the call does not
   * exist.
   */
  private static final class Change {
    final int slot;
    final @Nullable Call before;
    @Nullable Call after;
    boolean choosesBerth;
    boolean choosesCranes;

    Change(int slot, @Nullable Call before) {
      this.slot = slot;
      this.before = before;
      this.after = before;
    }
  }

  private final BerthPlan plan;
  private final EquipmentDraft berths;
  private final EquipmentDraft cranes;
  private final Map<Utf8Text, Change> changes = new LinkedHashMap<>(2);

  /** The slots of the plan's calls that the edit names. */
  private final BitSet superseded = new BitSet(256);

  /** The new time zone, or null if the edit sets none. */
  private @Nullable Utf8Text timeZone;

  /** How many operations have run without a failure. */
  private int completed;

  private int grownCalls;
  private int grownCallBytes;
  private SizeDelta peak = SizeDelta.NONE;

  Draft(BerthPlan plan) {
    this.plan = plan;
    this.berths = new EquipmentDraft(plan.berths());
    this.cranes = new EquipmentDraft(plan.cranes());
  }

  /** Runs the operations, and checks the result. */
  Optional<Rejection> evaluate(List<Op> ops, long seq) {
    for (Op op : ops) {
      Optional<Rejection> rejection = run(op, seq).or(this::checkRoom);
      if (rejection.isPresent()) {
        return rejection;
      }
      completed++;
    }
    return plan.hasReusedNames() ? checkChosenNames().or(this::check) : check();
  }

  /** Only the names that the calls end up with count, since a hold reserves no others. */
  private Optional<Rejection> checkChosenNames() {
    var chosenBerths = new ArrayList<Utf8Text>();
    var chosenCranes = new ArrayList<Utf8Text>();
    for (Change change : changes.values()) {
      if (change.after != null && change.choosesBerth) {
        chosenBerths.add(change.after.berth());
      }
      if (change.after != null && change.choosesCranes) {
        chosenCranes.addAll(change.after.cranes());
      }
    }
    return berths.checkChosenNames(chosenBerths).or(() -> cranes.checkChosenNames(chosenCranes));
  }

  /** Checks a whole plan's calls in the same way. They keep their versions. */
  Optional<Rejection> evaluate(List<Call> calls) {
    for (Call call : calls) {
      Optional<Rejection> rejection = book(call).or(this::checkRoom);
      if (rejection.isPresent()) {
        return rejection;
      }
    }
    return check();
  }

  private Optional<Rejection> run(Op op, long seq) {
    if (op instanceof Op.Book book) {
      return book(book.call().withVersion(seq));
    } else if (op instanceof Op.Amend amend) {
      return rewrite(amend.id(), amend.ifVersion(), amend.set(), seq);
    } else if (op instanceof Op.Cancel cancel) {
      return rewrite(cancel.id(), cancel.ifVersion(), null, seq);
    }
    return equip((Op.Equip) op);
  }

  private Optional<Rejection> book(Call call) {
    Change change = changeOf(call.id());
    if (change.after != null) {
      return Rejections.exists("call", call.id());
    }
    change.choosesBerth = true;
    change.choosesCranes = true;
    write(change, call);
    return Optional.empty();
  }

  /** Amends a call, or cancels it if {@code set} is null. */
  private Optional<Rejection> rewrite(
      Utf8Text id, OptionalLong ifVersion, Op.@Nullable Fields set, long seq) {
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
    change.choosesBerth |= set != null && set.berth() != null;
    change.choosesCranes |= set != null && set.cranes() != null;
    write(change, set == null ? null : set.over(current, seq));
    return Optional.empty();
  }

  Optional<Rejection> equip(Op.Equip equip) {
    if (equip.timeZone() != null) {
      timeZone = equip.timeZone();
    }
    if (equip.guard().berths() != null) {
      berths.noteReuse(equip.addBerths(), equip.removeBerths());
    }
    if (equip.guard().cranes() != null) {
      cranes.noteReuse(equip.addCranes(), equip.removeCranes());
    }
    boolean mayRenumberBerths = plan.renumbersAtOnce() && equip.guard().berths() != null;
    boolean mayRenumberCranes = plan.renumbersAtOnce() && equip.guard().cranes() != null;
    return equip
        .guard()
        .check(plan)
        .or(() -> berths.change(equip.addBerths(), equip.removeBerths(), mayRenumberBerths))
        .or(() -> cranes.change(equip.addCranes(), equip.removeCranes(), mayRenumberCranes));
  }

  private Change changeOf(Utf8Text id) {
    return changes.computeIfAbsent(id, this::lookUp);
  }

  private Change lookUp(Utf8Text id) {
    int slot = plan.calls().find(id);
    if (slot == NONE) {
      return new Change(NONE, null);
    }
    superseded.set(slot);
    return new Change(slot, plan.calls().get(slot));
  }

  private void write(Change change, @Nullable Call call) {
    Call old = change.after;
    change.after = call;
    if (old != null && call != null) {
      grownCallBytes += PlanJson.growthBetween(old, call);
    } else if (old != null) {
      grownCalls--;
      grownCallBytes -= PlanJson.bytesOf(old);
    } else if (call != null) {
      grownCalls++;
      grownCallBytes += PlanJson.bytesOf(call);
    }
  }

  private int grownBytes() {
    int bytes = grownCallBytes + berths.grownBytes() + cranes.grownBytes();
    return timeZone == null
        ? bytes
        : bytes + PlanJson.bytesOfTimeZone(timeZone) - PlanJson.bytesOfTimeZone(plan.timeZone());
  }

  /** Returns how much the plan has grown by the operations so far. */
  SizeDelta growth() {
    return new SizeDelta(grownCalls, grownBytes(), berths.grownCount(), cranes.grownCount());
  }

  private Optional<Rejection> checkRoom() {
    peak = peak.max(growth());
    if (plan.calls().size() + grownCalls > Limits.MAX_CALLS) {
      return Rejections.full(Limits.MAX_CALLS, "calls");
    }
    return plan.jsonBytes() + grownBytes() > plan.maxJsonBytes()
        ? Rejections.full(Limits.MAX_PLAN_BYTES, "bytes of JSON")
        : Optional.empty();
  }

  private Optional<Rejection> check() {
    List<Call> written = written();
    for (Call call : written) {
      if (call.start() >= call.end()) {
        return Rejections.badWindow(call);
      }
    }
    Calls calls = plan.calls();
    return berths
        .checkEquipped(written)
        .or(() -> cranes.checkEquipped(written))
        .or(() -> berths.checkRemovals(calls, superseded))
        .or(() -> cranes.checkRemovals(calls, superseded))
        .or(() -> berths.checkOverlaps(written, calls, superseded))
        .or(() -> cranes.checkOverlaps(written, calls, superseded));
  }

  /** Applies the draft to the plan, in steps that keep every timeline sorted. */
  void commit() {
    List<Call> replaced = replaced();
    berths.commit(replaced, superseded);
    cranes.commit(replaced, superseded);
    if (plan.recordsReusedNames()) {
      berths.recordReuse();
      cranes.recordReuse();
    }
    plan.onQuayChanged();
    var booked = new ArrayList<Call>();
    for (Change change : changes.values()) {
      if (change.before != null && change.after == null) {
        plan.calls().remove(change.slot);
      } else if (change.before == null && change.after != null) {
        booked.add(change.after);
      }
    }
    plan.calls().reserveFor(booked);
    List<Call> written = written();
    var slots = new int[written.size()];
    int index = 0;
    for (Change change : changes.values()) {
      if (change.after != null) {
        slots[index++] = plan.calls().put(change.slot, change.after);
      }
    }
    berths.occupy(written, slots);
    cranes.occupy(written, slots);
    plan.growBy(grownBytes());
    if (timeZone != null) {
      plan.setTimeZone(timeZone);
    }
  }

  SizeDelta peak() {
    return peak;
  }

  /** Returns the calls that the edit names, as they are before it. */
  List<Call> replaced() {
    var calls = new ArrayList<Call>(changes.size());
    for (Change change : changes.values()) {
      if (change.before != null) {
        calls.add(change.before);
      }
    }
    return calls;
  }

  /**
   * Returns the written calls and, if an operation failed, the calls as it and the later ones would
   * have left them.
   */
  List<Call> wanted(List<Op> ops) {
    List<Call> calls = written();
    if (completed == ops.size()) {
      return calls;
    }
    var later = new LinkedHashMap<Utf8Text, Optional<Call>>();
    for (Op op : ops.subList(completed, ops.size())) {
      if (op instanceof Op.Book book) {
        later.put(book.id(), Optional.of(book.call()));
      } else if (op instanceof Op.Amend amend) {
        Optional<Call> current = later.computeIfAbsent(amend.id(), this::current);
        later.put(amend.id(), current.map(call -> amend.set().over(call, call.version())));
      } else if (op instanceof Op.Cancel cancel) {
        later.put(cancel.id(), Optional.empty());
      }
    }
    later.values().forEach(call -> call.ifPresent(calls::add));
    return calls;
  }

  private Optional<Call> current(Utf8Text id) {
    Change change = changes.get(id);
    if (change != null) {
      return Optional.ofNullable(change.after);
    }
    int slot = plan.calls().find(id);
    return slot == NONE ? Optional.empty() : Optional.of(plan.calls().get(slot));
  }

  /** Returns the calls that the edit names, as they are after it. */
  List<Call> written() {
    var calls = new ArrayList<Call>(changes.size());
    for (Change change : changes.values()) {
      if (change.after != null) {
        calls.add(change.after);
      }
    }
    return calls;
  }
}
