package tessera.berthplan;

import java.util.List;

/**
 * A ship's stay, which holds its berth and cranes over {@code [start, end)}, in Unix seconds.
 *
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
    long version) {
  Call withVersion(long seq) {
    return new Call(id, vessel, berth, cranes, start, end, note, seq);
  }

  /** Whether their windows overlap. */
  boolean meets(Call other) {
    return start < other.end && other.start < end;
  }

  /** The length of all its strings. */
  int textBytes() {
    int bytes = id.length() + vessel.length() + berth.length() + note.length();
    for (Utf8Text crane : cranes) {
      bytes += crane.length();
    }
    return bytes;
  }

  /** How many pieces of one kind it holds. */
  int needs(EquipmentKind kind) {
    return kind == EquipmentKind.BERTH ? 1 : cranes.size();
  }

  /** The name of one of those. */
  Utf8Text piece(EquipmentKind kind, int i) {
    return kind == EquipmentKind.BERTH ? berth : cranes.get(i);
  }
}
