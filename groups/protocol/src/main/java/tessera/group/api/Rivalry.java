package tessera.group.api;

/**
 * A working replica's contest with the chain that a forced reconfiguration has split from its own.
 * The replica serves nobody while it lasts.
 */
public interface Rivalry {
  /** Returns the latest roster of the forced chain. */
  Roster forced();

  /** Returns the {@link Application#progress} with which the forced chain parted from this. */
  long keptProgress();

  /**
   * Whether every server of the forced chain has said that it has had no edit, and only a call of
   * {@link #decide} is missing. If none comes within 20 s, the replica's own chain goes on, unless
   * it {@link #contestsAncestor}.
   */
  boolean isConceded();

  /**
   * Whether this replica's chain was forced from the one that it contests, which outranks it only
   * by an inherited time. It then gives way if nobody can tell what other groups will do.
   */
  boolean contestsAncestor();

  /** Says whether this replica's chain should go on. It counts only while {@link #isConceded}. */
  void decide(boolean shouldPrevail);
}
