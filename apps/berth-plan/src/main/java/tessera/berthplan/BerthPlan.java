package tessera.berthplan;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

/**
 * The state of one berth plan, with its indexes, hash and size. It is always valid, and is changed
 * only by a {@link Draft} or the {@link SingleCallFastPath}.
 */
final class BerthPlan implements State {
  private final Calls calls = new Calls();
  private final Equipment berths = new Equipment(EquipmentKind.BERTH, calls);
  private final Equipment cranes = new Equipment(EquipmentKind.CRANE, calls);
  private int jsonBytes = PlanJson.EMPTY_BYTES;

  /**
   * The name of the port's time zone, or empty. It is not looked up in the JDK's list of zones,
   * which may differ between replicas.
   */
  private Utf8Text timeZone = Utf8Text.EMPTY;

  /** The time zone's part of the hash, or null if there is no time zone. */
  private @Nullable StateHash timeZoneHash;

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
    return apply(Parser.ops(opsJson), seq);
  }

  Optional<Rejection> apply(List<Op> ops, long seq) {
    if (holds == null && tryFastPath(ops, seq)) {
      return Optional.empty();
    }
    var draft = new Draft(this);
    Optional<Rejection> rejection = judge(ops, seq, draft);
    if (rejection.isEmpty()) {
      draft.commit();
    }
    return rejection;
  }

  @Override
  public HoldAttempt hold(byte[] opsJson) {
    prefetch();
    // The array is copied because the operations point into it and outlive this call.
    List<Op> ops = Parser.ops(opsJson.clone());
    var draft = new Draft(this);
    // The part's seq is not known yet, so reserve room for the longest possible version.
    Optional<Rejection> rejection = judge(ops, Limits.MAX_INTEGER, draft);
    if (rejection.isPresent()) {
      return rejection.get();
    }
    if (holds == null) {
      holds = new Holds();
    }
    return new HeldPart(ops, EditFootprint.of(ops, draft), holds);
  }

  private void prefetch() {
    prefetched = calls.prefetch() + berths.prefetch() + cranes.prefetch();
  }

  private boolean tryFastPath(List<Op> ops, long seq) {
    return ops.size() == 1
        && ops.get(0) instanceof Op.OnCall op
        && SingleCallFastPath.apply(this, op, seq);
  }

  private Optional<Rejection> judge(List<Op> ops, long seq, Draft draft) {
    Optional<Rejection> own = draft.evaluate(ops, seq);
    return holds == null ? own : holds.collision(EditFootprint.of(ops, draft), this).or(() -> own);
  }

  @Override
  public StateHash hash() {
    StateHash hash = calls.hash().plus(berths.hash()).plus(cranes.hash());
    return timeZoneHash == null ? hash : hash.plus(timeZoneHash);
  }

  @Override
  public byte[] toJson() {
    return PlanJson.write(
        berths.inOrder(), cranes.inOrder(), calls.inOrderOfId(), timeZone, jsonBytes);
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
    timeZone = Utf8Text.of(name.toString()); // The argument points into an edit's bytes.
    timeZoneHash = name.length() == 0 ? null : PartHash.ofTimeZone(name);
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
      if (tryFastPath(ops, seq)) {
        return;
      }
      var draft = new Draft(BerthPlan.this);
      Optional<Rejection> rejection = draft.evaluate(ops, seq);
      if (rejection.isPresent()) {
        throw new IllegalStateException("a held part does not apply: " + rejection.get().message());
      }
      draft.commit();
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
