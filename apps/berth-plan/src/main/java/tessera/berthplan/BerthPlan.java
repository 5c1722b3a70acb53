package tessera.berthplan;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.app.Format7Reasons;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.SelfCheckingState;
import tessera.app.SizedState;
import tessera.app.StateHash;
import tessera.app.VersionedState;

/**
 * The state of one berth plan, with its indexes, hash and size. It is always valid, and is changed
 * only by a {@link Draft} or the {@link SingleCallEdit}.
 */
final class BerthPlan implements SizedState, SelfCheckingState, VersionedState, Format7Reasons {
  /** The heap that an empty plan takes. */
  private static final int EMPTY_BYTES = 1 << 10;

  private final HashSum hash = new HashSum();
  private final Calls calls = new Calls(hash);
  private final Equipment berths = new Equipment(EquipmentKind.BERTH, calls, hash);
  private final Equipment cranes = new Equipment(EquipmentKind.CRANE, calls, hash);
  private int jsonBytes = PlanJson.EMPTY_BYTES;
  private boolean isOverflowAllowed;

  /**
   * The name of the port's time zone, or empty. It is not looked up in the JDK's list of zones,
   * which may differ between replicas.
   */
  private Utf8Text timeZone = Utf8Text.EMPTY;

  @SuppressWarnings("UnusedVariable") // See Prefetch.
  private int prefetched;

  /**
   * Null while there are no holds, so that their tables are collected young and cost other edits
   * nothing.
   */
  private @Nullable Holds holds;

  @Override
  public Optional<Rejection> apply(byte[] opsJson, long seq) {
    prefetch();
    return apply(Parser.recent().take(opsJson), seq);
  }

  Optional<Rejection> apply(List<Op> ops, long seq) {
    SingleCallEdit single = SingleCallEdit.check(this, ops, seq, /* isKept= */ false);
    if (single != null) {
      Optional<Rejection> held = holds == null ? Optional.empty() : collision(single.footprint());
      if (held.isEmpty()) {
        single.commit(this);
      }
      return held;
    }
    var draft = new Draft(this);
    Optional<Rejection> rejection = draft.evaluate(ops, seq);
    if (holds != null) {
      rejection = judge(EditFootprint.of(ops, draft), rejection);
    }
    if (rejection.isEmpty()) {
      draft.commit();
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    prefetch();
    // The array is copied because the operations point into it and outlive this call.
    return hold(Parser.ops(opsJson.clone()));
  }

  @Override
  public HoldAttempt holdAgain(byte[] opsJson) {
    List<Op> ops = Parser.ops(opsJson.clone()).stream().map(Op::withoutVersion).toList();
    return allowingOverflow(() -> hold(ops));
  }

  private HoldAttempt hold(List<Op> ops) {
    // The part's seq is not known yet, so reserve room for the longest possible version.
    SingleCallEdit single = SingleCallEdit.check(this, ops, Limits.MAX_INTEGER, /* isKept= */ true);
    if (single != null) {
      return hold(ops, single.footprint(), Optional.empty());
    }
    var draft = new Draft(this);
    Optional<Rejection> own = draft.evaluate(ops, Limits.MAX_INTEGER);
    return hold(ops, EditFootprint.of(ops, draft), own);
  }

  private HoldAttempt hold(List<Op> ops, EditFootprint footprint, Optional<Rejection> own) {
    Optional<Rejection> rejection = judge(footprint, own);
    if (rejection.isPresent()) {
      return rejection.get();
    }
    if (holds == null) {
      holds = new Holds(berths, cranes);
    }
    return new HeldPart(ops, footprint, holds);
  }

  @Override
  public void renewVersionsAfter(long certainSeq, long version) {
    // The ids are copied, because they point into memory that an edit may move.
    List<Utf8Text> ids =
        calls.inOrderOfId().stream()
            .filter(call -> call.version() > certainSeq)
            .map(call -> Utf8Text.of(call.id().toString()))
            .toList();
    for (Utf8Text id : ids) {
      List<Op> touch = List.of(new Op.Amend(id, OptionalLong.empty(), Op.Fields.NONE));
      var unused = allowingOverflow(() -> apply(touch, version));
    }
  }

  /**
   * Runs something that must not fail because renewed versions, which are longer, have taken the
   * plan over its limit.
   */
  <T> T allowingOverflow(Supplier<T> action) {
    isOverflowAllowed = true;
    try {
      return action.get();
    } finally {
      isOverflowAllowed = false;
    }
  }

  /** Returns the size that the JSON may reach. A plan that is over the limit may not grow. */
  int maxJsonBytes() {
    return isOverflowAllowed
        ? Limits.MAX_PLAN_BYTES + Limits.MAX_OVERFLOW_BYTES
        : Math.max(Limits.MAX_PLAN_BYTES, jsonBytes);
  }

  /** Format 7 looked only at the windows of the operations that had run. */
  @Override
  public Optional<Rejection> rejectionInFormat7(byte[] opsJson, OptionalLong seq) {
    List<Op> ops = Parser.ops(opsJson);
    var draft = new Draft(this);
    Optional<Rejection> own = draft.evaluate(ops, seq.orElse(Limits.MAX_INTEGER));
    return judge(EditFootprint.of(ops, draft, draft.written()), own);
  }

  private void prefetch() {
    prefetched = calls.prefetch() + berths.prefetch() + cranes.prefetch();
  }

  /** A collision with a hold outranks the reason that the edit itself gives. */
  private Optional<Rejection> judge(EditFootprint footprint, Optional<Rejection> own) {
    Optional<Rejection> held = collision(footprint);
    return held.isPresent() ? held : own;
  }

  private Optional<Rejection> collision(EditFootprint footprint) {
    return holds == null ? Optional.empty() : holds.collision(footprint, this);
  }

  @Override
  public StateHash hash() {
    return hash.value();
  }

  @Override
  public boolean matchesItsHash() {
    StateHash anew =
        calls
            .rehash()
            .plus(PartHash.of(EquipmentKind.BERTH, berths.inOrder()))
            .plus(PartHash.of(EquipmentKind.CRANE, cranes.inOrder()));
    return hash().equals(anew.plus(PartHash.ofTimeZone(timeZone)));
  }

  @Override
  public byte[] toJson() {
    return PlanJson.write(
        berths.inOrder(), cranes.inOrder(), calls.inOrderOfId(), timeZone, jsonBytes);
  }

  /** A restored plan has a quarter to spare, and one that has shrunk may have more. */
  @Override
  public long memoryBytes() {
    long arenas = (long) calls.arenaBytes() + berths.arenaBytes() + cranes.arenaBytes();
    return EMPTY_BYTES
        + Math.max(arenas, jsonBytes + jsonBytes / 4)
        + (holds == null ? 0 : holds.memoryBytes());
  }

  /**
   * A stored call takes less than three times the text that books it. Cancelling a call, or moving
   * it in time, takes nothing.
   */
  @Override
  public long growthBound(byte[] opsJson, long bytesBefore) {
    for (Op op : Parser.recent().get(opsJson)) {
      if (!(op instanceof Op.Cancel || (op instanceof Op.Amend amend && !amend.set().hasText()))) {
        return 3L * opsJson.length;
      }
    }
    return 0;
  }

  Calls calls() {
    return calls;
  }

  Equipment berths() {
    return berths;
  }

  Equipment cranes() {
    return cranes;
  }

  Utf8Text timeZone() {
    return timeZone;
  }

  void setTimeZone(Utf8Text name) {
    hash.subtract(PartHash.ofTimeZone(timeZone));
    timeZone = Utf8Text.of(name.toString()); // The argument points into an edit's bytes.
    hash.add(PartHash.ofTimeZone(name));
  }

  /** Returns the size of the plan's JSON, as {@link PlanJson} counts it. */
  int jsonBytes() {
    return jsonBytes;
  }

  void growBy(int bytes) {
    jsonBytes += bytes;
  }

  void release(int slot, Call before, @Nullable Call after) {
    berths.release(slot, before, after);
    cranes.release(slot, before, after);
  }

  void occupy(int slot, @Nullable Call before, Call after) {
    berths.hold(slot, before, after);
    cranes.hold(slot, before, after);
  }

  private final class HeldPart implements Hold {
    private final List<Op> ops;
    private final EditFootprint footprint;
    private final Holds among;

    HeldPart(List<Op> ops, EditFootprint footprint, Holds among) {
      this.ops = ops;
      this.footprint = footprint;
      this.among = among;
      among.add(footprint);
    }

    @Override
    public void apply(long seq) {
      release();
      Optional<Rejection> rejection = allowingOverflow(() -> commit(seq));
      if (rejection.isPresent()) {
        throw new IllegalStateException("a held part does not apply: " + rejection.get().message());
      }
    }

    private Optional<Rejection> commit(long seq) {
      SingleCallEdit single = SingleCallEdit.check(BerthPlan.this, ops, seq, /* isKept= */ false);
      if (single != null) {
        single.commit(BerthPlan.this);
        return Optional.empty();
      }
      var draft = new Draft(BerthPlan.this);
      Optional<Rejection> rejection = draft.evaluate(ops, seq);
      if (rejection.isEmpty()) {
        draft.commit();
      }
      return rejection;
    }

    @Override
    public void release() {
      if (among.count() == 1) {
        holds = null;
      } else {
        among.remove(footprint);
      }
    }
  }
}
