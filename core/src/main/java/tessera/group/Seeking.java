package tessera.group;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * In no view, and in no view change. If the group works without this replica, it catches up in the
 * background and asks to join; if not, it stands as a candidate.
 */
final class Seeking implements Phase {
  private final Peers peers;
  private final Credentials credentials;
  private final Fetcher fetcher;
  private final Candidacy candidacy;

  Seeking(Peers peers, Credentials credentials, Fetcher fetcher, Candidacy candidacy) {
    this.peers = peers;
    this.credentials = credentials;
    this.fetcher = fetcher;
    this.candidacy = candidacy;
  }

  @Override
  public Phase step(Next next) {
    Optional<Entry.ViewStart> invitation = Flushing.invitation(peers, credentials);
    if (invitation.isPresent()) {
      return next.flush(invitation.get());
    }
    if (!isLevel() && peers.self().hasRoom() && fetcher.isIdle()) {
      fetcher.catchUp(donors());
    }
    return candidacy.due().map(next::coordinate).orElse(this);
  }

  @Override
  public Standing.Mood mood() {
    return isLevel() ? Standing.Mood.READY_TO_JOIN : Standing.Mood.SEEKING;
  }

  /**
   * Having caught up with one view says nothing of a later one. That view may even depend on this
   * replica to hand on an entry, which it can do only once it has learned that the entry is safe.
   */
  private boolean isLevel() {
    return fetcher.levelView() > 0 && peers.othersAlive(this::isDonor).isEmpty();
  }

  private boolean isDonor(Peer peer) {
    return peer.standing().mood().isSatisfied()
        && peer.standing().workingView() > fetcher.levelView();
  }

  /** The sequencer comes last: it has the most to do. */
  private List<Peer> donors() {
    return peers.othersAlive(this::isDonor).stream()
        .sorted(Comparator.comparing(peer -> peer.standing().mood() == Standing.Mood.SEQUENCING))
        .toList();
  }
}
