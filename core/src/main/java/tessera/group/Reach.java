package tessera.group;

/** What a replica could do as sequencer, going by the servers that it reaches and their disks. */
enum Reach {
  NO_MAJORITY,
  /** It could serve reads, but make nothing safe: it has no room, or its majority has none. */
  STARVED,
  ENOUGH;

  static Reach of(Peers peers) {
    if (!peers.isMajority(peer -> !peer.isSuspected())) {
      return NO_MAJORITY;
    }
    return peers.self().hasRoom() && peers.isMajority(peer -> peer.hasRoom() && !peer.isSuspected())
        ? ENOUGH
        : STARVED;
  }
}
