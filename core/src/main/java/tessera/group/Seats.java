package tessera.group;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import tessera.base.Member;

/** One view's members by seat, and the peers that they are reached through. */
final class Seats {
  private final View view;
  private final Peer[] peers;
  private final int own;
  private final int majority;

  Seats(View view, Peers roster) {
    this.view = view;
    this.peers =
        view.members().stream()
            .map(member -> requireNonNull(roster.find(member.server())))
            .toArray(Peer[]::new);
    this.own = view.members().indexOf(roster.identity());
    this.majority = roster.roster().majority();
    invariant(
        own >= 0 && peers.length >= majority, "a view is a majority that includes its members");
  }

  long viewNumber() {
    return view.number();
  }

  int count() {
    return peers.length;
  }

  int majority() {
    return majority;
  }

  int own() {
    return own;
  }

  Member member(int seat) {
    return view.members().get(seat);
  }

  Peer peer(int seat) {
    return peers[seat];
  }

  /** Whether any incarnation of the peer has a seat. */
  boolean includes(Peer peer) {
    return Arrays.asList(peers).contains(peer);
  }

  /** The seat of the peer's present incarnation, or -1. */
  int of(Peer peer) {
    for (int seat = 0; seat < peers.length; seat++) {
      if (peers[seat].equals(peer)) {
        return hasRestarted(seat) ? -1 : seat;
      }
    }
    return -1;
  }

  /** Whether the member may still be counted on: not suspected, restarted or wedged. */
  boolean isPresent(int seat) {
    return !peers[seat].isSuspected()
        && !hasRestarted(seat)
        && peers[seat].standing().promise() <= view.number();
  }

  /** Whether another member has logged the view. What it is sent before that, it would drop. */
  boolean isListening(int seat) {
    return seat != own && peers[seat].standing().workingView() == view.number();
  }

  private boolean hasRestarted(int seat) {
    Member incarnation = peers[seat].incarnation();
    return incarnation != null && incarnation.incarnation() != member(seat).incarnation();
  }
}
