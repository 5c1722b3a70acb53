package tessera.group.api;

/** Supplies the applications of a server's groups. */
public interface ApplicationFactory {
  /** False for a group that is known to be dissolved, so that a late peer does not revive it. */
  default boolean admits(GroupId id) {
    return true;
  }

  /**
   * A replica has come to be: recovered, founded, or named by a peer. The group must not be called
   * before this returns, except for its id and roster.
   */
  Application open(Group group);

  /**
   * The group has gone on without this server, or is dissolved, and its replica is erased. Its open
   * tickets are void. The server may be added again, and is then given a new replica.
   */
  default void onRetired(GroupId id) {}
}
