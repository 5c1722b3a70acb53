package tessera.group.api;

/** Creates the {@link Application} for each replica on a server. */
public interface ApplicationFactory {
  /**
   * Whether a replica of the group may be created. It should return false for a group that is known
   * to be dissolved, so that a late message from a peer does not recreate it.
   */
  default boolean admits(GroupId id) {
    return true;
  }

  /**
   * Whether heavy traffic in the group makes its members pass the ordering tokens of other groups
   * away. It should return false for a group whose traffic comes only in short bursts, because
   * tokens leave at once and return slowly.
   */
  default boolean mayReserveServers(GroupId id) {
    return true;
  }

  /**
   * Creates the application for a replica that was recovered from the log, founded, or created
   * because a peer's roster names this server. Until this method returns, only {@link Group#id} and
   * {@link Group#roster} may be called on the group.
   */
  Application open(Group group);

  /**
   * Lets the first {@code count} applications load into the CPU cache what they will need for the
   * message with the same index, which is probably about to be delivered. An application may occur
   * several times. This must change nothing, and keep none of the arrays. Override it for many
   * groups whose states do not stay in the cache. See {@link tessera.base.Prefetch}.
   */
  default int prefetch(Application[] applications, byte[][] messages, int count) {
    return 0;
  }

  /**
   * Reports that the replica was erased, because this server was removed from the roster or the
   * group was dissolved. Its outstanding tickets are invalid. If the server is added again, it gets
   * a new replica.
   */
  default void onRetired(GroupId id) {}
}
