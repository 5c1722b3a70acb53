package tessera.group;

import java.util.function.Predicate;

/** How a group would fare if this server stopped now, going by what the others last said. */
public enum Dependence {
  /** The others are a majority at work, and one of them has the token. */
  NONE,
  /** They are not yet, but can be: the token is on its way, or one of them is catching up. */
  PASSING,
  /** Too few of the others are alive, or they are all slow or leaving too. Waiting won't help. */
  LASTING;

  static Dependence of(Peers peers) {
    Predicate<Peer> other = peer -> !peer.equals(peers.self()) && peer.isAlive();
    // The taker's own word, since a pass that only this server has logged would go down with it.
    boolean isTokenElsewhere =
        peers.all().stream()
            .anyMatch(other.and(peer -> peer.standing().mood() == Standing.Mood.SEQUENCING));
    if (isTokenElsewhere
        && peers.isMajority(other.and(peer -> peer.standing().mood().isSatisfied()))) {
      return NONE;
    }
    return peers.isMajority(other)
            && peers.all().stream().anyMatch(other.and(peer -> !peer.isSlow()))
        ? PASSING
        : LASTING;
  }
}
