package tessera.group;

/** Supplies the applications of a server's groups. */
public interface Host {
  /** False for a group that is known to be dissolved, so that a late peer does not revive it. */
  boolean admits(GroupId id);

  /**
   * A replica has come to be: recovered, founded, or named by a peer. The group must not be called
   * before this returns, except for its id and roster.
   */
  Application open(Group group);

  /**
   * The group has gone on without this server, or is dissolved, and its replica is erased. Its open
   * tickets are void. The server may be added again, and is then given a new replica.
   */
  void onRetired(GroupId id);
}
