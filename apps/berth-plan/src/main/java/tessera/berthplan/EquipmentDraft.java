package tessera.berthplan;

import static java.util.Comparator.comparingLong;
import static tessera.berthplan.Arena.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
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

  /** The names that pass to another piece, so that no call may keep one unless it is written. */
  private Set<Utf8Text> reused = UNCHANGED;

  /** Provisional numbers for the pieces that the plan lacks, beyond those of the others. */
  private final Map<Utf8Text, Integer> newNumbers = new HashMap<>();

  /** The pieces of each call that the draft writes. */
  private final List<BitSet> writtenPieces = new ArrayList<>();

  private boolean isGuarded;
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

  /** Adds and then removes, unless that would add a name which is there and is to be removed. */
  Optional<Rejection> change(List<Utf8Text> toAdd, List<Utf8Text> toRemove, boolean mayRenumber) {
    boolean renumbers =
        mayRenumber && toAdd.stream().filter(this::has).anyMatch(new HashSet<>(toRemove)::contains);
    return renumbers
        ? change(List.of(), toRemove).or(() -> change(toAdd, List.of()))
        : change(toAdd, toRemove);
  }

  private Optional<Rejection> change(List<Utf8Text> toAdd, List<Utf8Text> toRemove) {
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

  /** A guarded operation marks a name as reused by both adding and removing it. */
  void noteReuse(List<Utf8Text> toAdd, List<Utf8Text> toRemove) {
    isGuarded = true;
    if (reused.isEmpty()) {
      reused = new HashSet<>();
    }
    toAdd.stream().filter(new HashSet<>(toRemove)::contains).forEach(reused::add);
  }

  /**
   * Checks the names that the edit gives a call. Without the list's guard, nothing says whether
   * they were chosen before or after they passed to other pieces.
   */
  Optional<Rejection> checkChosenNames(List<Utf8Text> names) {
    return isGuarded || !equipment.hasReused()
        ? Optional.empty()
        : names.stream()
            .filter(equipment::isReused)
            .findFirst()
            .flatMap(name -> Rejections.reused(equipment.kind(), name));
  }

  /** Checks that the written calls' pieces exist, and notes their numbers for the later steps. */
  Optional<Rejection> checkEquipped(List<Call> written) {
    for (Call call : written) {
      var numbers = new BitSet();
      for (int i = 0; i < call.needs(equipment.kind()); i++) {
        Utf8Text name = call.piece(equipment.kind(), i);
        int piece = numberOf(name);
        if (piece == NONE) {
          return Rejections.unequipped(call.id(), equipment.kind(), name);
        }
        numbers.set(piece);
      }
      writtenPieces.add(numbers);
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
          has(name) && !reused.contains(name)
              ? NONE
              : equipment.firstHolder(
                  equipment.numberOf(name), Long.MIN_VALUE, Long.MAX_VALUE, superseded);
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
    var claims = new TimeReservations();
    for (int index = 0; index < written.size(); index++) {
      Call call = written.get(index);
      BitSet numbers = writtenPieces.get(index);
      boolean isTaken = claims.overlapping(numbers, call) != null;
      for (int piece = numbers.nextSetBit(0);
          piece >= 0 && !isTaken;
          piece = numbers.nextSetBit(piece + 1)) {
        isTaken = holderOf(piece, call, superseded) != NONE;
      }
      if (isTaken) {
        return firstOverlapOf(call, claims, calls, superseded);
      }
      claims.add(numbers, call);
    }
    return Optional.empty();
  }

  private Optional<Rejection> firstOverlapOf(
      Call call, TimeReservations claims, Calls calls, BitSet superseded) {
    for (int i = 0; ; i++) {
      Utf8Text name = call.piece(equipment.kind(), i);
      Call other = claims.overlapping(numberOf(name), call);
      int holder = holderOf(numberOf(name), call, superseded);
      if (other != null || holder != NONE) {
        return Rejections.overlap(
            call, equipment.kind(), name, other != null ? other : calls.get(holder));
      }
    }
  }

  private int holderOf(int piece, Call call, BitSet superseded) {
    return piece < Limits.MAX_EQUIPMENT
        ? equipment.firstHolder(piece, call.start(), call.end(), superseded)
        : NONE;
  }

  /** Takes the replaced calls off their timelines, and then changes the equipment. */
  void commit(List<Call> replaced, BitSet superseded) {
    var touched = new BitSet();
    replaced.forEach(call -> touched.or(equipment.piecesOf(call)));
    equipment.releaseAll(touched, superseded);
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

  /** Marks the names that have passed to other pieces, once the draft is committed. */
  void recordReuse() {
    reused.stream().filter(equipment::has).forEach(equipment::markReused);
  }

  /**
   * Puts the written calls on their timelines, once they are stored.
   *
   * @param slots the slot of each
   */
  void occupy(List<Call> written, int[] slots) {
    if (!newNumbers.isEmpty()) {
      writtenPieces.clear();
      written.forEach(call -> writtenPieces.add(equipment.piecesOf(call)));
    }
    int bound = writtenPieces.stream().mapToInt(BitSet::length).max().orElse(0);
    var byPiece = new char[bound][0];
    var counts = new int[bound];
    var order =
        IntStream.range(0, slots.length).boxed().sorted(comparingLong(i -> written.get(i).start()));
    for (int index : order.toList()) {
      BitSet numbers = writtenPieces.get(index);
      for (int piece = numbers.nextSetBit(0); piece >= 0; piece = numbers.nextSetBit(piece + 1)) {
        if (counts[piece] == byPiece[piece].length) {
          byPiece[piece] = Arrays.copyOf(byPiece[piece], 2 * counts[piece] + 2);
        }
        byPiece[piece][counts[piece]++] = (char) slots[index];
      }
    }
    for (int piece = 0; piece < bound; piece++) {
      if (counts[piece] > 0) {
        equipment.holdAll(piece, byPiece[piece], counts[piece]);
      }
    }
  }

  /** Returns the number of a piece that the draft has, or {@link Arena#NONE}. */
  private int numberOf(Utf8Text name) {
    if (!isUnchanged() && !has(name)) {
      return NONE;
    }
    int piece = equipment.numberOf(name);
    return piece != NONE || isUnchanged()
        ? piece
        : newNumbers.computeIfAbsent(name, unused -> Limits.MAX_EQUIPMENT + newNumbers.size());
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
