package tessera.group;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;

/**
 * One view's members by seat, and the peers that they are reached through. How those stand is asked
 * for every message, and changes seldom, so it is kept here as of the last {@link #review}.
 */
final class Seats {
  private final View view;
  private final Peer[] peers;
  private final Neighbours.Neighbour[] neighbours;
  private final long viewNumber;
  private final int majority;
  private final int own;

  // Sets of seats, a bit for each.
  private final int voters;
  private final int formerVoters;
  private int restarted;
  private int present;
  private int listening;
  private int brisk;
  private boolean hasRoom;

  Seats(View view, Peers roster) {
    this.view = view;
    this.viewNumber = view.number();
    this.majority = view.roster().majority();
    this.peers =
        view.members().stream()
            .map(member -> requireNonNull(roster.find(member.server())))
            .toArray(Peer[]::new);
    this.neighbours =
        Arrays.stream(peers).map(Peer::neighbour).toArray(Neighbours.Neighbour[]::new);
    this.own = view.members().indexOf(roster.identity());
    this.voters = where(seat -> view.roster().contains(member(seat).server()));
    this.formerVoters =
        where(seat -> view.configuration().installed().contains(member(seat).server()));
    invariant(
        own >= 0 && canInstall(where(seat -> true)),
        "a view is a majority that includes its members");
    review();
  }

  void review() {
    restarted = where(this::hasRestarted);
    present =
        ~restarted
            & where(
                seat ->
                    !peers[seat].isSuspected() && peers[seat].standing().promise() <= viewNumber);
    listening = where(seat -> seat != own && peers[seat].standing().workingView() == viewNumber);
    brisk = present & where(seat -> !peers[seat].isSlow());
    hasRoom = peers[own].hasRoom();
  }

  /** Whether this member's own disk has room. */
  boolean hasRoom() {
    return hasRoom;
  }

  long viewNumber() {
    return viewNumber;
  }

  int count() {
    return peers.length;
  }

  int majority() {
    return majority;
  }

  /** False for a member that is here only to help install a roster without it. */
  boolean votes(int seat) {
    return contains(voters, seat);
  }

  /** The set of the seats that match. */
  int where(IntPredicate test) {
    int seats = 0;
    for (int seat = 0; seat < peers.length; seat++) {
      seats |= test.test(seat) ? 1 << seat : 0;
    }
    return seats;
  }

  boolean isMajority(int seats) {
    return Integer.bitCount(seats & voters) >= majority();
  }

  /**
   * A view that changes the roster must reach a majority of the former one too. Coordinators that
   * have not heard of the change ask only those, and would bring in a rival roster.
   */
  boolean canInstall(int seats) {
    return isMajority(seats)
        && Integer.bitCount(seats & formerVoters) >= view.configuration().installed().majority();
  }

  /** Whether every member that this view brings onto the roster is among these. */
  boolean hasNewcomersAmong(int seats) {
    return (voters & ~formerVoters & ~seats) == 0;
  }

  int own() {
    return own;
  }

  Member member(int seat) {
    return view.members().get(seat);
  }

  Neighbours.Neighbour neighbour(int seat) {
    return neighbours[seat];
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
    return of(peer.neighbour());
  }

  int of(Neighbours.@Nullable Neighbour server) {
    for (int seat = 0; seat < neighbours.length; seat++) {
      if (neighbours[seat].equals(server)) {
        return contains(restarted, seat) ? -1 : seat;
      }
    }
    return -1;
  }

  /** Whether the member may still be counted on: not suspected, restarted or wedged. */
  boolean isPresent(int seat) {
    return contains(present, seat);
  }

  /** Whether the member is slow, and those that are not make a majority. */
  boolean isStraggler(int seat) {
    return !contains(brisk, seat) && isMajority(brisk);
  }

  /** Whether another member has logged the view. What it is sent before that, it would drop. */
  boolean isListening(int seat) {
    return contains(listening, seat);
  }

  private static boolean contains(int seats, int seat) {
    return (seats >> seat & 1) != 0;
  }

  private boolean hasRestarted(int seat) {
    Member incarnation = peers[seat].incarnation();
    return incarnation != null && incarnation.incarnation() != member(seat).incarnation();
  }
}
