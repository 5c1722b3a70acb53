package tessera.group.peer;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.api.View;

/**
 * One view's members by seat, and the peers that they are reached through. How those stand is asked
 * for every message, and changes seldom, so it is kept here as of the last {@link #review}.
 */
public final class ViewMembers {
  private final View view;
  private final GroupPeer[] peers;
  private final NeighbourTable.Neighbour[] neighbours;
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

  public ViewMembers(View view, GroupPeers roster) {
    this.view = view;
    this.viewNumber = view.number();
    this.majority = view.roster().majority();
    this.peers =
        view.members().stream()
            .map(member -> requireNonNull(roster.find(member.server())))
            .toArray(GroupPeer[]::new);
    this.neighbours =
        Arrays.stream(peers).map(GroupPeer::neighbour).toArray(NeighbourTable.Neighbour[]::new);
    this.own = view.members().indexOf(roster.identity());
    this.voters = where(memberIndex -> view.roster().contains(member(memberIndex).server()));
    this.formerVoters =
        where(
            memberIndex -> view.configuration().installed().contains(member(memberIndex).server()));
    invariant(
        own >= 0 && canInstall(where(memberIndex -> true)),
        "a view is a majority that includes its members");
    review();
  }

  public void review() {
    restarted = where(this::hasRestarted);
    present =
        ~restarted
            & where(
                memberIndex ->
                    !peers[memberIndex].isSuspected()
                        && peers[memberIndex].memberStatus().promise() <= viewNumber);
    listening =
        where(
            memberIndex ->
                memberIndex != own
                    && peers[memberIndex].memberStatus().workingView() == viewNumber);
    brisk = present & where(memberIndex -> !peers[memberIndex].isSlow());
    hasRoom = peers[own].hasRoom();
  }

  /** Whether this member's own disk has room. */
  public boolean hasRoom() {
    return hasRoom;
  }

  public long viewNumber() {
    return viewNumber;
  }

  public int count() {
    return peers.length;
  }

  public int majority() {
    return majority;
  }

  /** False for a member that is here only to help install a roster without it. */
  public boolean votes(int memberIndex) {
    return contains(voters, memberIndex);
  }

  /** The set of the seats that match. */
  public int where(IntPredicate test) {
    int seats = 0;
    for (int memberIndex = 0; memberIndex < peers.length; memberIndex++) {
      seats |= test.test(memberIndex) ? 1 << memberIndex : 0;
    }
    return seats;
  }

  public boolean isMajority(int seats) {
    return Integer.bitCount(seats & voters) >= majority();
  }

  /**
   * A view that changes the roster must reach a majority of the former one too. Coordinators that
   * have not heard of the change ask only those, and would bring in a rival roster.
   */
  public boolean canInstall(int seats) {
    return isMajority(seats)
        && Integer.bitCount(seats & formerVoters) >= view.configuration().installed().majority();
  }

  /** Whether every member that this view brings onto the roster is among these. */
  public boolean hasNewcomersAmong(int seats) {
    return (voters & ~formerVoters & ~seats) == 0;
  }

  public int own() {
    return own;
  }

  public Member member(int memberIndex) {
    return view.members().get(memberIndex);
  }

  public NeighbourTable.Neighbour neighbour(int memberIndex) {
    return neighbours[memberIndex];
  }

  public GroupPeer peer(int memberIndex) {
    return peers[memberIndex];
  }

  /** Whether any incarnation of the peer has a seat. */
  public boolean includes(GroupPeer peer) {
    return Arrays.asList(peers).contains(peer);
  }

  /** The seat of the peer's present incarnation, or -1. */
  public int of(GroupPeer peer) {
    return of(peer.neighbour());
  }

  public int of(NeighbourTable.@Nullable Neighbour server) {
    for (int memberIndex = 0; memberIndex < neighbours.length; memberIndex++) {
      if (neighbours[memberIndex].equals(server)) {
        return contains(restarted, memberIndex) ? -1 : memberIndex;
      }
    }
    return -1;
  }

  /** Whether the member may still be counted on: not suspected, restarted or wedged. */
  public boolean isPresent(int memberIndex) {
    return contains(present, memberIndex);
  }

  /** Whether the member is slow, and those that are not make a majority. */
  public boolean isStraggler(int memberIndex) {
    return !contains(brisk, memberIndex) && isMajority(brisk);
  }

  /** Whether another member has logged the view. What it is sent before that, it would drop. */
  public boolean isListening(int memberIndex) {
    return contains(listening, memberIndex);
  }

  private static boolean contains(int seats, int memberIndex) {
    return (seats >> memberIndex & 1) != 0;
  }

  private boolean hasRestarted(int memberIndex) {
    Member incarnation = peers[memberIndex].incarnation();
    return incarnation != null && incarnation.incarnation() != member(memberIndex).incarnation();
  }
}
