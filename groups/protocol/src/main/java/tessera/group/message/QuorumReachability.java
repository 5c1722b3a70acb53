package tessera.group.message;

/** What a replica could do as sequencer, going by the servers that it reaches and their disks. */
public enum QuorumReachability {
  NO_MAJORITY,
  /** It could serve reads, but make nothing safe: it has no room, or its majority has none. */
  STARVED,
  ENOUGH
}
