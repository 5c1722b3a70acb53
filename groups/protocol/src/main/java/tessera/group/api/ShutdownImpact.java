package tessera.group.api;

/**
 * What would happen to a group if this server stopped now, based on the other members' latest
 * status.
 */
public enum ShutdownImpact {
  /** The other members form a working majority, and one of them holds the ordering token. */
  NONE,
  /**
   * The group still depends on this server, but only temporarily: the token is being passed, or
   * another member is catching up.
   */
  PASSING,
  /** Too few of the other servers are alive, or all are stopping too. Waiting will not help. */
  LASTING
}
