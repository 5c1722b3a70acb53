package tessera.group;

/**
 * Knows whether anybody waits for a group. A failure starts thousands of view changes at once, and
 * those that hold up a client go first: in the {@link Agenda}, and in the {@link Bulletins}. The
 * member that has the client tells the others in its standing. Only speed depends on any of this.
 */
final class Demand {
  private final Peers peers;
  private final Outbox outbox;
  private final Barriers barriers;
  private final Availability availability;

  Demand(Peers peers, Outbox outbox, Barriers barriers, Availability availability) {
    this.peers = peers;
    this.outbox = outbox;
    this.barriers = barriers;
    this.availability = availability;
  }

  /** Whether somebody waits for this very replica. */
  boolean isAwaited() {
    return !outbox.isEmpty() || barriers.latest() != 0 || availability.isOverdue();
  }

  /** Whether somebody waits for it, or for a member that it may be holding up. */
  boolean isPressed() {
    for (Peer peer : peers.all()) {
      if (peer.standing().isPressed() && !peer.isSuspected()) {
        return true;
      }
    }
    return isAwaited();
  }
}
