package tessera.berthplan;

import static tessera.berthplan.Arena.NONE;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.app.Rejection;

/** The berths, or the cranes, that a {@link Draft} would add to a plan and remove from it. */
final class EquipmentDraft {
  /**
   * A placeholder for both sets until the first change, since nearly all edits change no equipment.
   */
  private static final Set<Utf8Text> UNCHANGED = Set.of();

  private final Equipment equipment;

  /**
   * The plan's existing pieces that the edit removes. One that is also in {@link #added} only moves
   * to the end of the list.
   */
  private Set<Utf8Text> removed = UNCHANGED;

  private Set<Utf8Text> added = UNCHANGED;
  private int grownCount;
  private int grownBytes;

  EquipmentDraft(Equipment equipment) {
    this.equipment = equipment;
  }

  int grownCount() {
    return grownCount;
  }

  int grownBytes() {
    return grownBytes;
  }

  Optional<Rejection> change(List<Utf8Text> toAdd, List<Utf8Text> toRemove) {
    if (isUnchanged()) {
      removed = new LinkedHashSet<>();
      added = new LinkedHashSet<>();
    }
    for (Utf8Text name : toAdd) {
      if (has(name)) {
        return Rejections.exists(equipment.kind(), name);
      }
      added.add(name);
      grownCount++;
      grownBytes += PlanJson.bytesOfEquipment(name);
    }
    for (Utf8Text name : toRemove) {
      if (!has(name)) {
        return Rejections.missing(equipment.kind(), name);
      }
      if (!added.remove(name)) {
        removed.add(name);
      }
      grownCount--;
      grownBytes -= PlanJson.bytesOfEquipment(name);
    }
    return equipment.size() + grownCount > Limits.MAX_EQUIPMENT
        ? Rejections.full(Limits.MAX_EQUIPMENT, equipment.kind() + "s")
        : Optional.empty();
  }

  Optional<Rejection> checkEquipped(List<Call> written) {
    for (Call call : written) {
      for (int i = 0; i < call.needs(equipment.kind()); i++) {
        Utf8Text name = call.piece(equipment.kind(), i);
        if (!has(name)) {
          return Rejections.unequipped(call.id(), equipment.kind(), name);
        }
      }
    }
    return Optional.empty();
  }

  /** Checks that removed equipment is occupied only by calls that the draft replaces or cancels. */
  Optional<Rejection> checkRemovals(Calls calls, BitSet superseded) {
    if (isUnchanged()) {
      return Optional.empty();
    }
    for (Utf8Text name : removed) {
      int holder =
          has(name)
              ? NONE
              : equipment.firstHolder(name, Long.MIN_VALUE, Long.MAX_VALUE, superseded);
      if (holder != NONE) {
        return Rejections.unequipped(calls.get(holder).id(), equipment.kind(), name);
      }
    }
    return Optional.empty();
  }

  /**
   * Checks that each call's equipment is free during its window, both in the draft and in the plan.
   */
  Optional<Rejection> checkOverlaps(List<Call> written, Calls calls, BitSet superseded) {
    TimeReservations<Utf8Text> claims = written.size() > 1 ? new TimeReservations<>() : null;
    for (Call call : written) {
      for (int i = 0; i < call.needs(equipment.kind()); i++) {
        Utf8Text name = call.piece(equipment.kind(), i);
        if (claims != null) {
          Call other = claims.overlapping(name, call);
          if (other != null) {
            return Rejections.overlap(call, equipment.kind(), name, other);
          }
          claims.add(name, call);
        }
        int holder = equipment.firstHolder(name, call.start(), call.end(), superseded);
        if (holder != NONE) {
          return Rejections.overlap(call, equipment.kind(), name, calls.get(holder));
        }
      }
    }
    return Optional.empty();
  }

  void commit() {
    if (isUnchanged()) {
      return;
    }
    for (Utf8Text name : removed) {
      if (!added.contains(name)) {
        equipment.remove(name);
      }
    }
    added.forEach(equipment::append);
  }

  private boolean has(Utf8Text name) {
    return isUnchanged()
        ? equipment.has(name)
        : added.contains(name) || (equipment.has(name) && !removed.contains(name));
  }

  private boolean isUnchanged() {
    return added == UNCHANGED;
  }
}
