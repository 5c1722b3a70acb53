package tessera.client;

/** One era of a board, with the highest seq that a session has seen in it. */
final class SeenEra {
  /** The id of a board that starts at 0, until its first loss or restore. */
  static final String FIRST = "0";

  /** A loss or a restore makes seq jump by at least this much, unless it uses numbers again. */
  static final long LEAST_JUMP = 1 << 20;

  final String id;
  long seq;

  /** Whether the board has named another era since, so that new numbers are not this one's. */
  boolean isOver;

  SeenEra(String id, long seq) {
    this.id = id;
    this.seq = seq;
  }

  /**
   * Whether the other era led to this one, so that a lagging server may still show it. An id names
   * only the latest eras, each after a dot.
   */
  boolean follows(String other) {
    int last = other.lastIndexOf('.');
    return last < 0 ? id.startsWith(other) : id.contains(other.substring(last));
  }

  /** Returns the JSON by which an edit says where its versions come from. */
  String toJson() {
    return "\"" + id + '@' + seq + '"';
  }
}
