package tessera.berthplan;

import java.util.List;

/**
 * A ship's stay, which holds its berth and cranes over {@code [start, end)}, in Unix seconds.
 *
 * @param version the {@code seq} of the edit that last wrote it
 */
record Call(
    String id,
    String vessel,
    String berth,
    List<String> cranes,
    long start,
    long end,
    String note,
    long version) {
  Call withVersion(long seq) {
    return new Call(id, vessel, berth, cranes, start, end, note, seq);
  }

  /** The names of what it holds of one kind. */
  List<String> needs(Kind kind) {
    return kind == Kind.BERTH ? List.of(berth) : cranes;
  }
}
