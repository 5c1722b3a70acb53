package tessera.berthplan;

import java.util.List;

/**
 * A ship's stay, which holds its berth and cranes over {@code [start, end)}, in Unix seconds.
 *
 * @param version the {@code seq} of the edit that last wrote it
 */
record Call(
    Text id,
    Text vessel,
    Text berth,
    List<Text> cranes,
    long start,
    long end,
    Text note,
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
    for (Text crane : cranes) {
      bytes += crane.length();
    }
    return bytes;
  }

  /** How many pieces of one kind it holds. */
  int needs(Kind kind) {
    return kind == Kind.BERTH ? 1 : cranes.size();
  }

  /** The name of one of those. */
  Text piece(Kind kind, int i) {
    return kind == Kind.BERTH ? berth : cranes.get(i);
  }
}
