package tessera.group;

import java.util.Optional;
import tessera.log.Log;

/**
 * Has promised a coordinator's number, and stands by its report until that view appears or the
 * coordinator is lost. It needs no timer: a coordinator that gives up says so in its standing.
 */
final class Wedged implements Phase {
  private final long number;
  private final Peer coordinator;
  private final Peers peers;
  private final Credentials credentials;
  private boolean isOver;

  Wedged(long number, Peer coordinator, Holdings holdings, Log log) {
    this.number = number;
    this.coordinator = coordinator;
    this.peers = holdings.peers();
    this.credentials = holdings.credentials();
    credentials.promise(number);
    var report = ChangeMessage.Report.of(number, holdings.transcript(), credentials);
    log.afterSync(
        () -> {
          if (!isOver) {
            coordinator.send(report);
          }
        });
  }

  @Override
  public void onChangeMessage(Peer from, ChangeMessage message) {
    if (message instanceof ChangeMessage.Recheck recheck && from.equals(coordinator)) {
      coordinator.send(new ChangeMessage.StillWedged(number, recheck.round()));
    }
  }

  @Override
  public Phase step(Next next) {
    Optional<Entry.ViewStart> invitation = Flushing.invitation(peers, credentials);
    if (invitation.isPresent()) {
      return next.flush(invitation.get());
    }
    Standing standing = coordinator.standing();
    boolean isUnderWay = standing.promise() == number && standing.mood() == Standing.Mood.CHANGING;
    return isUnderWay && !coordinator.isSuspected() ? this : next.seek();
  }

  @Override
  public Standing.Mood mood() {
    return Standing.Mood.CHANGING;
  }

  @Override
  public void close() {
    isOver = true;
  }
}
