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
      fetcher.fetchView(donors, number);
    }
    return this;
  }

  @Override
  public Standing.Mood mood() {
    return Standing.Mood.CHANGING;
  }
}
