package tessera.board;

/** How badly a board must move, which decides how much of a new member's memory it may take. */
public enum MoveNeed {
  /** It leaves as much free as it takes, so that the member's boards can still grow. */
  NONE,
  /** Its server is being emptied, so it may fill the member as far as edits may. */
  DRAIN,
  /** It lacks redundancy. Such moves go on, one at a time, until the member is overfull. */
  REPAIR;

  long roomFor(long boardBytes) {
    return this == NONE ? 2 * boardBytes : boardBytes;
  }
}
