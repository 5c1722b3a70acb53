package tessera.berthplan;

import java.util.HashSet;
import java.util.List;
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
  /** The heap that a call takes in a footprint, beside its texts. */
  private static final int CALL_BYTES = 320;

  /** The same for each crane of a call. */
  private static final int CRANE_BYTES = 12;

  private final Set<Utf8Text> ids = new HashSet<>();
  private final Set<EditFootprint.Piece> equipped = new HashSet<>();

  // A part may want a window that it vacates, so the two kinds are kept apart.
  private final TimeReservations<EditFootprint.Piece> vacated = new TimeReservations<>();
  private final TimeReservations<EditFootprint.Piece> wanted = new TimeReservations<>();

  private long footprintBytes;
  private SizeDelta reserved = SizeDelta.NONE;
  private boolean holdsTimeZone;
  private int count;

  int count() {
    return count;
  }

  /** Returns the heap that the footprints take, and that the parts will add to the plan. */
  long memoryBytes() {
    return footprintBytes + reserved.bytes();
  }

  void add(EditFootprint part) {
    count++;
    footprintBytes += memoryOf(part.before()) + memoryOf(part.after());
    holdsTimeZone |= part.setsTimeZone();
    reserved = reserved.plus(part.peak(), 1);
    ids.addAll(part.ids());
    equipped.addAll(part.equipped());
    forEachWindow(part.before(), vacated::add);
    forEachWindow(part.after(), wanted::add);
  }

  void remove(EditFootprint part) {
    count--;
    footprintBytes -= memoryOf(part.before()) + memoryOf(part.after());
    holdsTimeZone &= !part.setsTimeZone();
    reserved = reserved.plus(part.peak(), -1);
    part.ids().forEach(ids::remove);
    part.equipped().forEach(equipped::remove);
    forEachWindow(part.before(), vacated::remove);
    forEachWindow(part.after(), wanted::remove);
  }

  Optional<Rejection> collision(EditFootprint edit, BerthPlan plan) {
    for (Utf8Text id : edit.ids()) {
      if (ids.contains(id)) {
        return Rejections.held("call '" + id + "'");
      }
    }
    for (EditFootprint.Piece piece : edit.equipped()) {
      if (equipped.contains(piece) || vacated.has(piece) || wanted.has(piece)) {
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
    return vacated.overlapping(piece, call) != null || wanted.overlapping(piece, call) != null;
  }

  private static void forEachWindow(
      List<Call> calls, BiConsumer<EditFootprint.Piece, Call> action) {
    for (Call call : calls) {
      EditFootprint.Piece.neededBy(call).forEach(piece -> action.accept(piece, call));
    }
  }

  private static long memoryOf(List<Call> calls) {
    long bytes = 0;
    for (Call call : calls) {
      bytes += CALL_BYTES + call.textBytes() + (long) CRANE_BYTES * call.cranes().size();
      for (CustomField field : call.fields()) {
        bytes += CALL_BYTES / 4 + field.textBytes();
      }
    }
    return bytes;
  }
}
