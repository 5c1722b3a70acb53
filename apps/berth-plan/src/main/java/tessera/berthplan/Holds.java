package tessera.berthplan;

import java.util.BitSet;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tessera.app.Rejection;

/**
 * The footprints of the held parts, which a plan has promised to apply. No other edit or hold may
 * touch a footprint, so each part finds exactly the calls and free time that it was checked
 * against.
 *
 * <p>The time windows that a part vacates are held too. An edit that wants one is then rejected as
 * "held" and retries. Rejecting it as "overlap" might name a ship that already appears on another
 * board.
 */
final class Holds {
  /** The heap that a call takes in a footprint, beside its texts. */
  private static final int CALL_BYTES = 600;

  private static final int FIELD_BYTES = 80;

  /** The same for each crane of a call. */
  private static final int CRANE_BYTES = 12;

  private record Windows(Equipment equipment, TimeReservations taken) {
    void add(Call call) {
      taken.add(equipment.piecesOf(call), call);
    }

    boolean isTaken(Utf8Text piece, Call call) {
      int number = equipment.numberOf(piece);
      return number != Arena.NONE && taken.overlapping(number, call) != null;
    }

    boolean isAnyTaken(Call call) {
      return taken.mayOverlap(call) && taken.overlapping(equipment.piecesOf(call), call) != null;
    }
  }

  private final Set<Utf8Text> ids = new HashSet<>(2);
  private final Set<EditFootprint.Piece> equipped = new HashSet<>();

  /**
   * The windows on pieces that the plan has. Those cannot be removed meanwhile, and any other piece
   * that a part needs is {@link #equipped}.
   */
  private final Windows berths;

  private final Windows cranes;

  private long footprintBytes;
  private SizeDelta reserved = SizeDelta.NONE;
  private boolean holdsTimeZone;
  private int quayGuards;
  private int count;

  Holds(Equipment berths, Equipment cranes) {
    this.berths = new Windows(berths, new TimeReservations());
    this.cranes = new Windows(cranes, new TimeReservations());
  }

  int count() {
    return count;
  }

  /** Returns the heap that the footprints take, and that the parts will add to the plan. */
  long memoryBytes() {
    return footprintBytes + reserved.bytes();
  }

  void add(EditFootprint part) {
    count++;

    holdsTimeZone |= part.setsTimeZone();
    quayGuards += part.guardsQuay() ? 1 : 0;
    reserved = reserved.plus(part.peak(), 1);
    ids.addAll(part.ids());
    equipped.addAll(part.equipped());
    reserve(part.before());
    reserve(part.after());
  }

  void remove(EditFootprint part) {
    count--;

    holdsTimeZone &= !part.setsTimeZone();
    quayGuards -= part.guardsQuay() ? 1 : 0;
    reserved = reserved.plus(part.peak(), -1);
    part.ids().forEach(ids::remove);
    part.equipped().forEach(equipped::remove);
    free(part.before());
    free(part.after());
  }

  Optional<Rejection> collision(EditFootprint edit, BerthPlan plan) {
    for (Utf8Text id : edit.ids()) {
      if (ids.contains(id)) {
        return Rejections.held("call '" + id + "'");
      }
    }
    var inUse = new EnumMap<EquipmentKind, BitSet>(EquipmentKind.class);
    for (EditFootprint.Piece piece : edit.equipped()) {
      Windows kind = windowsOf(piece);
      int number = kind.equipment().numberOf(piece.name());
      if (equipped.contains(piece)
          || inUse.computeIfAbsent(piece.kind(), unused -> kind.taken().pieces()).get(number)) {
        return Rejections.held(piece.toString());
      }
    }
    if (holdsTimeZone && edit.setsTimeZone()) {
      return Rejections.held("the time zone");
    }
    if ((edit.guardsQuay() && (holdsTimeZone || !equipped.isEmpty()))
        || (quayGuards > 0 && (edit.setsTimeZone() || !edit.equipped().isEmpty()))) {
      return Rejections.held("the quay");
    }
    for (Call call : edit.after()) {
      if (!collides(call)) {
        continue;
      }
      for (EditFootprint.Piece piece : EditFootprint.Piece.neededBy(call)) {
        if (equipped.contains(piece) || windowsOf(piece).isTaken(piece.name(), call)) {
          return Rejections.held(piece + ", which call '" + call.id() + "' needs,");
        }
      }
    }
    boolean needsReservedRoom = edit.peak().fits(plan) && !edit.peak().plus(reserved, 1).fits(plan);
    return needsReservedRoom
        ? Rejections.held("the room that is left on this board")
        : Optional.empty();
  }

  /** Tests all of a call's pieces at once, before they are searched for the one that is held. */
  private boolean collides(Call call) {
    return berths.isAnyTaken(call)
        || cranes.isAnyTaken(call)
        || (!equipped.isEmpty()
            && !Collections.disjoint(equipped, EditFootprint.Piece.neededBy(call)));
  }

  private Windows windowsOf(EditFootprint.Piece piece) {
    return piece.kind() == EquipmentKind.BERTH ? berths : cranes;
  }

  private void reserve(List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      footprintBytes += memoryOf(calls.get(i));
      berths.add(calls.get(i));
      cranes.add(calls.get(i));
    }
  }

  private void free(List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      footprintBytes -= memoryOf(calls.get(i));
      berths.taken().remove(calls.get(i));
      cranes.taken().remove(calls.get(i));
    }
  }

  private static long memoryOf(Call call) {
    long bytes = CALL_BYTES + call.textBytes() + (long) CRANE_BYTES * call.cranes().size();
    for (int i = 0; i < call.fields().size(); i++) {
      bytes += FIELD_BYTES + call.fields().get(i).textBytes();
    }
    return bytes;
  }
}
