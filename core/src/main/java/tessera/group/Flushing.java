package tessera.group;

import java.util.List;
import java.util.Optional;

/**
 * Named in a new view: fetches what it lacks up to the cut, drops what disagrees with it, and only
 * then logs the view. A crash on the way leaves a log that still claims no more than it holds.
 */
final class Flushing implements Phase {
  private final Entry.ViewStart start;
  private final Peers peers;
  private final Credentials credentials;
  private final Transcript transcript;
  private final Fetcher fetcher;
  private boolean hasAskedMembers;

  Flushing(Entry.ViewStart start, Holdings holdings) {
    this.start = start;
    this.peers = holdings.peers();
    this.credentials = holdings.credentials();
    this.transcript = holdings.transcript();
    this.fetcher = holdings.fetcher();
    credentials.witness(start.viewNumber());
  }

  /** A view that a peer works in, that names this incarnation, and that no promise forbids. */
  static Optional<Entry.ViewStart> invitation(Peers peers, Credentials credentials) {
    for (Peer peer : peers.all()) {
      Entry.ViewStart start = peer.standing().workingIn();
      if (start != null
          && !peer.equals(peers.self())
          && !peer.isSuspected()
          && start.viewNumber() >= credentials.promise()
          && start.view().members().contains(peers.identity())) {
        return Optional.of(start);
      }
    }
    return Optional.empty();
  }

  @Override
  public Phase step(Next next) {
    long number = start.viewNumber();
    if (credentials.promise() > number) {
      return next.seek(); // An outsider has given it entries of a later view.
    }
    if (transcript.lastView() == number) {
      return next.work(start);
    }
    if (transcript.canAppend(start)) {
      transcript.append(start);
      return next.work(start);
    }
    List<Peer> donors =
        peers.all().stream()
            .filter(peer -> !peer.isSuspected() && peer.standing().workingView() == number)
            .toList();
    if (donors.isEmpty()) {
      return next.seek();
    }
    if (transcript.isSafe(start.position())) {
      // Something else is safe in this view's place, so a later view has overtaken it.
      credentials.witness(number + 1);
      return next.seek();
    }
    if (fetcher.isIdle()) {
      fetch(donors);
    }
    return this;
  }

  /**
   * After each failure those outside the view get a try. Its only other member may be unable to
   * read what it has delivered, and have nobody to vouch for a snapshot until this one is in.
   */
  private void fetch(List<Peer> donors) {
    List<Peer> outsiders = hasAskedMembers ? peers.othersAlive(this::isSoundOutsider) : List.of();
    hasAskedMembers = outsiders.isEmpty();
    if (hasAskedMembers) {
      fetcher.fetchView(donors, start.viewNumber());
    } else {
      fetcher.catchUp(outsiders);
    }
  }

  /** One that goes by an earlier roster may hold an order that a decree gave up. */
  private boolean isSoundOutsider(Peer peer) {
    return peer.isOnRoster()
        && peer.standing().mood().isSeeking()
        && peer.standing().roster().equals(peers.roster());
  }

  @Override
  public Standing.Mood mood() {
    return Standing.Mood.CHANGING;
  }
}
