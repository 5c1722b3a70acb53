package tessera.berthplan;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.app.Rejection;

/** What a {@link Draft} would do to a plan's berths, or to its cranes, and to the time on them. */
final class EquipmentDraft {
  private final Equipment equipment;

  /** Of the plan's own. One that is also in {@link #added} only moves to the end of the list. */
  private final Set<String> removed = new LinkedHashSet<>();

  private final Set<String> added = new LinkedHashSet<>();

  /** The draft's calls on each piece, by their starts. */
  private final Map<String, TreeMap<Long, Call>> claims = new HashMap<>();

  private int grownBytes;

  EquipmentDraft(Equipment equipment) {
    this.equipment = equipment;
  }

  int grownCount() {
    return added.size() - removed.size();
  }

  int grownBytes() {
    return grownBytes;
  }

  Optional<Rejection> change(List<String> toAdd, List<String> toRemove) {
    for (String name : toAdd) {
      if (has(name)) {
        return Rejections.exists(equipment.kind(), name);
      }
      added.add(name);
      grownBytes += PlanJson.bytesOfEquipment(name);
    }
    for (String name : toRemove) {
      if (!has(name)) {
        return Rejections.missing(equipment.kind(), name);
      }
      if (!added.remove(name)) {
        removed.add(name);
      }
      grownBytes -= PlanJson.bytesOfEquipment(name);
    }
    return equipment.size() + grownCount() > Limits.MAX_EQUIPMENT
        ? Rejections.full(Limits.MAX_EQUIPMENT, equipment.kind() + "s")
        : Optional.empty();
  }

  Optional<Rejection> checkEquipped(Call call) {
    for (String name : call.needs(equipment.kind())) {
      if (!has(name)) {
        return Rejections.unequipped(call.id(), equipment.kind(), name);
      }
    }
    return Optional.empty();
  }

  /** What is taken away may be held only by bookings that the draft replaces or cancels. */
  Optional<Rejection> checkRemovals(Predicate<Booking> superseded) {
    for (String name : removed) {
      Booking holder =
          has(name)
              ? null
              : equipment.get(name).firstHolder(Long.MIN_VALUE, Long.MAX_VALUE, superseded);
      if (holder != null) {
        return Rejections.unequipped(holder.id(), equipment.kind(), name);
      }
    }
    return Optional.empty();
  }

  /** Takes the call's window on all that it needs, unless the draft or the plan has it taken. */
  Optional<Rejection> claim(Call call, Predicate<Booking> superseded) {
    for (String name : call.needs(equipment.kind())) {
      TreeMap<Long, Call> claimed = claims.computeIfAbsent(name, unused -> new TreeMap<>());
      Map.Entry<Long, Call> before = claimed.lowerEntry(call.end());
      Call other =
          before != null && before.getValue().end() > call.start()
              ? before.getValue()
              : bookedOn(name, call, superseded);
      if (other != null) {
        return Rejections.overlap(call, equipment.kind(), name, other);
      }
      claimed.put(call.start(), call);
    }
    return Optional.empty();
  }

  void commit() {
    for (String name : removed) {
      if (!added.contains(name)) {
        equipment.remove(name);
      }
    }
    added.forEach(equipment::append);
  }

  private @Nullable Call bookedOn(String name, Call call, Predicate<Booking> superseded) {
    Resource resource = equipment.find(name);
    Booking holder =
        resource == null ? null : resource.firstHolder(call.start(), call.end(), superseded);
    return holder == null ? null : holder.toCall();
  }

  private boolean has(String name) {
    return added.contains(name) || (equipment.find(name) != null && !removed.contains(name));
  }
}
