package tessera.berthplan;

import java.util.List;

/**
 * A summary of an {@link EditFootprint} in four numbers. Two edits whose sketches do not meet
 * cannot collide, except for lack of room.
 *
 * @param ids a Bloom filter of the calls' ids
 * @param pieces a bit for each berth and crane that the calls need, before or after
 * @param start the earliest start of their windows
 * @param end the latest end
 */
record Sketch(long ids, long pieces, long start, long end) {
  /** Meets every other sketch. */
  private static final Sketch ALL = new Sketch(-1, -1, Long.MIN_VALUE, Long.MAX_VALUE);

  static Sketch of(EditFootprint edit, BerthPlan plan) {
    if (!edit.equipped().isEmpty()) {
      return ALL;
    }
    long ids = 0;
    for (Utf8Text id : edit.ids()) {
      ids |= bitsOfId(id.bytes(), id.from(), id.length());
    }
    long pieces = 0;
    long start = Long.MAX_VALUE;
    long end = Long.MIN_VALUE;
    for (List<Call> calls : List.of(edit.before(), edit.after())) {
      for (Call call : calls) {
        pieces |= pieces == -1 ? 0 : bitsOf(plan.berths(), call) | bitsOf(plan.cranes(), call);
        start = Math.min(start, call.start());
        end = Math.max(end, call.end());
      }
    }
    return new Sketch(ids, pieces, start, end);
  }

  /** It has no secret, so that all replicas take the same path. */
  static long bitsOfId(byte[] bytes, int from, int length) {
    int hash = Utf8Text.hash(1, bytes, from, length);
    return 1L << (hash >>> 26) | 1L << (hash >>> 20) | 1L << (hash >>> 14);
  }

  /** Berths count from one end, and cranes from the other. */
  static long bitOf(EquipmentKind kind, int piece) {
    return 1L << (kind == EquipmentKind.BERTH ? piece : ~piece);
  }

  private static long bitsOf(Equipment equipment, Call call) {
    return equipment.piecesOf(call).stream()
        .mapToLong(piece -> bitOf(equipment.kind(), piece))
        .reduce(0, (one, other) -> one | other);
  }

  /** Returns whether an edit of a single call may collide with this one. */
  boolean meets(Sketch single) {
    return (ids & single.ids) == single.ids
        || ((pieces & single.pieces) != 0 && start < single.end && single.start < end);
  }
}
