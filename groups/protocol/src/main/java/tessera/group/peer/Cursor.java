package tessera.group.peer;

/**
 * The numbers that a member keeps about each member of its view, including itself. They are the
 * columns of the table in {@link ViewMembers}. Each is a log position unless its name says that it
 * is a sender's sequence number. Those that every message needs come first, so that they share
 * cache lines.
 */
public enum Cursor {
  /** The member has synced its log up to here. */
  SYNCED,
  /** The member knows that the entries up to here are safe. */
  SAFE,
  /** The member wants to be told at once when entries up to here become safe. */
  WANTED,
  /** The member's last logged message, for which it wants a direct acknowledgement. */
  AWAITED,
  /** The highest {@link #SYNCED} of this replica that was reported to the member. */
  TOLD_SYNCED,
  /** The highest {@link #SAFE} of this replica that was reported to the member. */
  TOLD_SAFE,
  /** The highest {@link #WANTED} of this replica that was reported to the member. */
  TOLD_WANTED,
  /** The member's last message in this replica's log. */
  LOGGED_SEQ,
  /** The entries that were ordered here go to the member at once up to this position. */
  ASKED,
  /** The entries that were ordered here have been sent to the member up to this position. */
  ANNOUNCED,
  /** The last of this replica's own messages that was sent to the member. */
  SENT_SEQ,
  /** The member holds the entries up to here, some of which this replica lacked. */
  HELD,
  /**
   * The position of the last state hash that was reported to the member while its disk was full.
   */
  TOLD_HASH;

  static final int COUNT = values().length;
}
