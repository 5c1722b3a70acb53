package tessera.link;

/**
 * What the sender of a hello says about the recipient's place in the sender's cluster. A server
 * with an empty disk cannot know by itself that it has one.
 */
public enum Claim {
  NONE,
  /** The cluster lists the recipient, or has a member of its directory in the recipient's place. */
  LISTED,
  /** The recipient is listed, and the cluster can take it back now, through the sender. */
  INVITED,
  /**
   * The recipient's cluster was founded on a seed of an older one, which still runs. That seed then
   * fences its own cluster.
   */
  RECLAIMED,
  /** The recipient is in another cluster, and the sender's was restored from a backup. */
  SUPERSEDED,
  /** The recipient is in another cluster, and the sender's has boards. */
  IN_USE
}
