package tessera.berthplan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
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
  private final Set<Utf8Text> ids = new HashSet<>();
  private final Set<EditFootprint.Piece> equipped = new HashSet<>();
  private final Map<EditFootprint.Piece, List<Call>> windows = new HashMap<>();
  private SizeDelta reserved = SizeDelta.NONE;
  private boolean holdsTimeZone;
  private int count;

  int count() {
    return count;
  }

  void add(EditFootprint part) {
    count++;
    holdsTimeZone |= part.setsTimeZone();
    reserved = reserved.plus(part.peak(), 1);
    ids.addAll(part.ids());
    equipped.addAll(part.equipped());
    forEachWindow(
        part,
        (piece, call) -> windows.computeIfAbsent(piece, unused -> new ArrayList<>(2)).add(call));
  }

  void remove(EditFootprint part) {
    count--;
    holdsTimeZone &= !part.setsTimeZone();
    reserved = reserved.plus(part.peak(), -1);
    part.ids().forEach(ids::remove);
    part.equipped().forEach(equipped::remove);
    forEachWindow(
        part,
        (piece, call) -> {
          List<Call> held = requireNonNull(windows.get(piece));
          held.remove(call);
          if (held.isEmpty()) {
            windows.remove(piece);
          }
        });
  }

  Optional<Rejection> collision(EditFootprint edit, BerthPlan plan) {
    for (Utf8Text id : edit.ids()) {
      if (ids.contains(id)) {
        return Rejections.held("call '" + id + "'");
      }
    }
    for (EditFootprint.Piece piece : edit.equipped()) {
      if (equipped.contains(piece) || windows.containsKey(piece)) {
        return Rejections.held(piece.toString());
      }
    }
    if (holdsTimeZone && edit.setsTimeZone()) {
      return Rejections.held("the time zone");
    }
    for (Call call : edit.after()) {
      for (EditFootprint.Piece piece : EditFootprint.Piece.neededBy(call)) {
        if (equipped.contains(piece) || isTaken(piece, call)) {
          return Rejections.held(piece + ", which call '" + call.id() + "' needs,");
        }
      }
    }
    boolean needsReservedRoom = edit.peak().fits(plan) && !edit.peak().plus(reserved, 1).fits(plan);
    return needsReservedRoom
        ? Rejections.held("the room that is left on this board")
        : Optional.empty();
  }

  private boolean isTaken(EditFootprint.Piece piece, Call call) {
    for (Call held : windows.getOrDefault(piece, List.of())) {
      if (held.overlaps(call)) {
        return true;
      }
    }
    return false;
  }

  private static void forEachWindow(
      EditFootprint part, BiConsumer<EditFootprint.Piece, Call> action) {
    for (List<Call> calls : List.of(part.before(), part.after())) {
      calls.forEach(
          call -> EditFootprint.Piece.neededBy(call).forEach(piece -> action.accept(piece, call)));
    }
  }
}
