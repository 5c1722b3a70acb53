package tessera.berthplan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A port call: a ship's stay, which occupies its berth and cranes over {@code [start, end)}, in
 * Unix seconds.
 *
 * @param fields the operator's own fields, sorted by name
 * @param version the {@code seq} of the edit that last wrote it
 */
record Call(
    Utf8Text id,
    Utf8Text vessel,
    Utf8Text berth,
    List<Utf8Text> cranes,
    long start,
    long end,
    Utf8Text note,
    List<CustomField> fields,
    long version) {
  Call withVersion(long seq) {
    return new Call(id, vessel, berth, cranes, start, end, note, fields, seq);
  }

  /** Returns whether two calls, of which either may be absent, differ at most in version. */
  static boolean areAlike(@Nullable Call one, @Nullable Call other) {
    return one == null
        ? other == null
        : other != null && one.equals(other.withVersion(one.version));
  }

  /** Names it for a planner. */
  String title() {
    return (vessel.length() == 0 ? "call '" + id + "'" : vessel + " (call '" + id + "')");
  }

  List<Utf8Text> pieces(EquipmentKind kind) {
    return kind == EquipmentKind.BERTH ? List.of(berth) : cranes;
  }

  /** Returns whether the two calls' time windows overlap. */
  boolean overlaps(Call other) {
    return start < other.end && other.start < end;
  }

  /** Returns the total length of its strings in bytes, without the operator's fields. */
  int textBytes() {
    int bytes = id.length() + vessel.length() + berth.length() + note.length();
    for (int i = 0; i < cranes.size(); i++) {
      bytes += cranes.get(i).length();
    }
    return bytes;
  }

  /** Returns how many pieces of equipment of one kind it occupies. */
  int needs(EquipmentKind kind) {
    return kind == EquipmentKind.BERTH ? 1 : cranes.size();
  }

  /** Returns the name of its i-th piece of equipment of that kind. */
  Utf8Text piece(EquipmentKind kind, int i) {
    return kind == EquipmentKind.BERTH ? berth : cranes.get(i);
  }
}
