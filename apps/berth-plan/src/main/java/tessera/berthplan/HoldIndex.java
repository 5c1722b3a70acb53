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
final class HoldIndex {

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

  private boolean holdsTimeZone;
  private int quayGuards;

  HoldIndex(Equipment berths, Equipment cranes) {
    this.berths = new Windows(berths, new TimeReservations());
    this.cranes = new Windows(cranes, new TimeReservations());
  }

  void add(EditFootprint part) {

    holdsTimeZone |= part.setsTimeZone();
    quayGuards += part.guardsQuay() ? 1 : 0;
    ids.addAll(part.ids());
    equipped.addAll(part.equipped());
    reserve(part.before());
    reserve(part.after());
  }

  void remove(EditFootprint part) {

    holdsTimeZone &= !part.setsTimeZone();
    quayGuards -= part.guardsQuay() ? 1 : 0;
    part.ids().forEach(ids::remove);
    part.equipped().forEach(equipped::remove);
    free(part.before());
    free(part.after());
  }

  Optional<Rejection> collision(EditFootprint edit) {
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
    return Optional.empty();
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
      berths.add(calls.get(i));
      cranes.add(calls.get(i));
    }
  }

  private void free(List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      berths.taken().remove(calls.get(i));
      cranes.taken().remove(calls.get(i));
    }
  }
}
