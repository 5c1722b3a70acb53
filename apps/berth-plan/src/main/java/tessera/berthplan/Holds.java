package tessera.berthplan;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.app.Hold;
import tessera.app.Rejection;

/**
 * The held parts, which a plan has promised to apply. Nearly all of them end without an edit having
 * come near them. So each has a {@link Sketch}, and its footprint is entered in the {@link
 * HoldIndex} only when some edit needs an exact answer.
 */
final class Holds {
  private final BerthPlan plan;

  /** They are in no order. */
  private final List<Part> parts = new ArrayList<>(2);

  private @Nullable HoldIndex index;
  private long footprintBytes;
  private SizeDelta reserved = SizeDelta.NONE;

  Holds(BerthPlan plan) {
    this.plan = plan;
  }

  /** Returns the heap that the footprints may take, and that the parts will add to the plan. */
  long memoryBytes() {
    return footprintBytes + reserved.bytes();
  }

  /** Returns true only if the valid edit is sure to have no {@link #collision}. */
  boolean areFarFrom(SingleCallEdit edit) {
    Sketch sketch = edit.sketch();
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i).sketch.meets(sketch)) {
        return false;
      }
    }
    SizeDelta peak = edit.peak();
    return plan.hasRoomFor(reserved.calls() + peak.calls(), reserved.bytes() + peak.bytes());
  }

  Optional<Rejection> collision(EditFootprint edit) {
    Optional<Rejection> held = completeIndex().collision(edit);
    return held.isEmpty() && edit.peak().fits(plan) && !edit.peak().plus(reserved, 1).fits(plan)
        ? Rejections.held("the room that is left on this board")
        : held;
  }

  /** Returns "held" if so much growth would fit once the parts have freed all that they can. */
  Optional<Rejection> collisionWithFreedRoom(SizeDelta growth) {
    SizeDelta least = growth;
    for (Part part : parts) {
      least = least.plus(part.shrinkage(), -1);
    }
    return least.fits(plan) ? Rejections.held("the room that this edit needs") : Optional.empty();
  }

  Hold add(byte[] opsJson, SingleCallEdit edit) {
    return new Part(opsJson, null, edit.sketch(), edit.peak(), edit.footprintBytes(plan.calls()));
  }

  Hold add(byte[] opsJson, List<Op> ops, EditFootprint footprint) {
    var part =
        new Part(
            opsJson, ops, Sketch.of(footprint, plan), footprint.peak(), footprint.memoryBytes());
    part.enter(footprint);
    return part;
  }

  private HoldIndex index() {
    if (index == null) {
      index = new HoldIndex(plan.berths(), plan.cranes());
    }
    return index;
  }

  /** A held call cannot change, so its footprint is what it would have been from the start. */
  private HoldIndex completeIndex() {
    for (Part part : parts) {
      if (part.footprint == null) {
        var op = (Op.OnCall) Parser.ops(part.opsJson).get(0);
        part.enter(EditFootprint.of(op, part.peak, plan.calls()));
      }
    }
    return index();
  }

  private final class Part implements Hold {
    private final byte[] opsJson;

    /** It is null if the fast path can read the operations. */
    private final @Nullable List<Op> ops;

    private final Sketch sketch;
    private final SizeDelta peak;
    private final long bytes;
    private int position = parts.size();
    private @Nullable EditFootprint footprint;
    private @Nullable SizeDelta shrinkage;

    Part(byte[] opsJson, @Nullable List<Op> ops, Sketch sketch, SizeDelta peak, long bytes) {
      this.opsJson = opsJson;
      this.ops = ops;
      this.sketch = sketch;
      this.peak = peak;
      this.bytes = bytes;
      parts.add(this);
      reserved = reserved.plus(peak, 1);
      footprintBytes += bytes;
    }

    /** Returns the most that the part frees, which is with the shortest version. */
    SizeDelta shrinkage() {
      if (shrinkage == null) {
        List<Op> unconditional = Parser.ops(opsJson).stream().map(Op::withoutVersion).toList();
        var draft = new Draft(plan);
        var unused = plan.allowingOverflow(() -> draft.evaluate(unconditional, 1));
        shrinkage = SizeDelta.NONE.plus(draft.growth(), -1).max(SizeDelta.NONE);
      }
      return shrinkage;
    }

    void enter(EditFootprint own) {
      footprint = own;
      index().add(own);
    }

    @Override
    public void apply(long seq) {
      release();
      plan.applyHeld(opsJson, ops, seq);
    }

    @Override
    public void release() {
      if (position < 0) {
        return; // It has failed to apply.
      }
      Part last = parts.get(parts.size() - 1);
      last.position = position;
      parts.set(position, last);
      parts.remove(parts.size() - 1);
      position = -1;
      reserved = reserved.plus(peak, -1);
      footprintBytes -= bytes;
      if (parts.isEmpty()) {
        plan.onLastHoldEnded();
      } else if (footprint != null) {
        index().remove(footprint);
      }
    }
  }
}
