package tessera.group.message;

/**
 * What a replica could do as the sequencer, given the servers that it can reach and their free disk
 * space.
 */
public enum QuorumReachability {
  NO_MAJORITY,
  /**
   * The replica could serve reads but could make no entry safe, because it has no disk space or no
   * majority with disk space.
   */
  STARVED,
  ENOUGH
}
