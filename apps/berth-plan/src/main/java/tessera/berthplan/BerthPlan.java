package tessera.berthplan;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.app.Format14Rules;
import tessera.app.Format7Reasons;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.ReusedNames;
import tessera.app.SelfCheckingState;
import tessera.app.ShrinkingHolds;
import tessera.app.SizedState;
import tessera.app.StateHash;
import tessera.app.VersionedState;

/**
 * The state of one berth plan, with its indexes, hash and size. It is always valid, and is changed
 * only by a {@link Draft} or the {@link SingleCallEdit}.
 */
final class BerthPlan
    implements SizedState,
        SelfCheckingState,
        VersionedState,
        Format7Reasons,
        ShrinkingHolds,
        ReusedNames,
        Format14Rules {
  /** The heap that an empty plan takes. */
  private static final int EMPTY_BYTES = 1 << 10;

  /** A held part's {@code seq} is not known yet, so it reserves room for the longest version. */
  private static final long HELD_VERSION = Limits.MAX_INTEGER;

  private final HashSum hash = new HashSum();
  private final Calls calls = new Calls(hash);
  private final Equipment berths = new Equipment(EquipmentKind.BERTH, calls, hash);
  private final Equipment cranes = new Equipment(EquipmentKind.CRANE, calls, hash);
  private int jsonBytes = PlanJson.EMPTY_BYTES;
  private boolean isOverflowAllowed;
  private boolean recordsReusedNames;

  private boolean renumbersAtOnce = true;

  /** Spares the fast path a look at the equipment. */
  private boolean hasReusedNames;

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
    SingleCallEdit single = checkSingle(opsJson, seq, /* isHeld= */ false);
    if (single == null || (holds != null && !holds.areFarFrom(single))) {
      return apply(Parser.recent().take(opsJson), seq);
    }
    single.commit(this);
    return Optional.empty();
  }

  private Optional<Rejection> apply(List<Op> ops, long seq) {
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
    byte[] kept = opsJson.clone();
    SingleCallEdit single = checkSingle(kept, HELD_VERSION, /* isHeld= */ true);
    return single == null || (holds != null && !holds.areFarFrom(single))
        ? hold(kept, Parser.ops(kept))
        : holds().add(kept, single);
  }

  private HoldAttempt hold(byte[] opsJson, List<Op> ops) {
    var draft = new Draft(this);
    Optional<Rejection> own = draft.evaluate(ops, HELD_VERSION);
    var footprint = EditFootprint.of(ops, draft);
    Optional<Rejection> rejection = judge(footprint, own);
    return rejection.isPresent() ? rejection.get() : holds().add(opsJson, ops, footprint);
  }

  @Override
  public HoldAttempt holdAgain(byte[] opsJson) {
    byte[] kept = opsJson.clone();
    List<Op> ops = Parser.ops(kept).stream().map(Op::withoutVersion).toList();
    return allowingOverflow(() -> hold(kept, ops));
  }

  /** Returns the edit if the fast path finds it valid, whatever the holds are. */
  private @Nullable SingleCallEdit checkSingle(byte[] opsJson, long seq, boolean isHeld) {
    SingleCallEdit single = SingleCallEdit.ofThisThread();
    return single.op().read(opsJson) && single.check(this, seq, isHeld) ? single : null;
  }

  private Holds holds() {
    if (holds == null) {
      holds = new Holds(this);
    }
    return holds;
  }

  void onLastHoldEnded() {
    holds = null;
  }

  /** Applies a part that was held until now. Its operations are null if they were never parsed. */
  void applyHeld(byte[] opsJson, @Nullable List<Op> ops, long seq) {
    SingleCallEdit single = checkSingle(opsJson, seq, /* isHeld= */ false);
    if (single != null) {
      single.commit(this);
      return;
    }
    var draft = new Draft(this);
    Optional<Rejection> rejection =
        allowingOverflow(() -> draft.evaluate(ops != null ? ops : Parser.ops(opsJson), seq));
    if (rejection.isPresent()) {
      throw new IllegalStateException("a held part does not apply: " + rejection.get().message());
    }
    draft.commit();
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

  boolean hasRoomFor(int moreCalls, int moreBytes) {
    return calls.size() + moreCalls <= Limits.MAX_CALLS && jsonBytes + moreBytes <= maxJsonBytes();
  }

  @Override
  public void recordReusedNames() {
    recordsReusedNames = true;
  }

  @Override
  public void followFormat14(boolean isActive) {
    renumbersAtOnce = isActive;
  }

  /** Returns whether one guarded operation may remove and add a name that the plan has. */
  boolean renumbersAtOnce() {
    return renumbersAtOnce;
  }

  boolean recordsReusedNames() {
    return recordsReusedNames;
  }

  @Override
  public boolean hasReusedNames() {
    return hasReusedNames;
  }

  void onQuayChanged() {
    hasReusedNames = berths.hasReused() || cranes.hasReused();
  }

  /** Format 7 looked only at the windows of the operations that had run. */
  @Override
  public Optional<Rejection> rejectionInFormat7(byte[] opsJson, OptionalLong seq) {
    List<Op> ops = Parser.ops(opsJson);
    var draft = new Draft(this);
    Optional<Rejection> own = draft.evaluate(ops, seq.orElse(Limits.MAX_INTEGER));
    return judge(EditFootprint.of(ops, draft, draft.written()), own);
  }

  @Override
  public Rejection heldIfRoomMayBeFreed(byte[] opsJson, long seq, boolean isPart, Rejection given) {
    if (holds == null || !given.reason().equals(Rejections.FULL)) {
      return given;
    }
    var draft = new Draft(this);
    var unused = draft.evaluate(Parser.ops(opsJson), isPart ? HELD_VERSION : seq);
    return holds.collisionWithFreedRoom(draft.growth()).orElse(given);
  }

  void prefetchTimelines() {
    prefetched = calls.prefetchWindows() + berths.prefetch() + cranes.prefetch();
  }

  /** A collision with a hold outranks the reason that the edit itself gives. */
  private Optional<Rejection> judge(EditFootprint footprint, Optional<Rejection> own) {
    Optional<Rejection> held = collision(footprint);
    return held.isPresent() ? held : own;
  }

  private Optional<Rejection> collision(EditFootprint footprint) {
    return holds == null ? Optional.empty() : holds.collision(footprint);
  }

  @Override
  public StateHash hash() {
    return hash.value();
  }

  @Override
  public boolean matchesItsHash() {
    StateHash quay = PartHash.ofQuay(berths.inOrder(), cranes.inOrder(), timeZone);
    StateHash reused =
        PartHash.ofReused(EquipmentKind.BERTH, berths.reusedInOrder())
            .plus(PartHash.ofReused(EquipmentKind.CRANE, cranes.reusedInOrder()));
    return hash().equals(calls.rehash().plus(quay).plus(reused));
  }

  @Override
  public byte[] toJson() {
    return PlanJson.write(berths, cranes, calls.inOrderOfId(), timeZone, jsonBytes);
  }

  /** A restored plan has a quarter to spare, and one that has shrunk may have more. */
  @Override
  public long memoryBytes() {
    long arenas = (long) calls.capacity() + berths.capacity() + cranes.capacity();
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
    SingleOp single = SingleCallEdit.ofThisThread().op();
    boolean hasText =
        single.readAgain(opsJson)
            ? single.hasText()
            : Parser.recent().get(opsJson).stream().anyMatch(Op::hasText);
    return hasText ? 3L * opsJson.length : 0;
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
}
