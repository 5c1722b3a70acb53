package tessera.group.peer;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.Prefetch;
import tessera.group.api.View;

/**
 * The members of one view by member index, and the peers through which they are reached. Their
 * state is needed for every message and rarely changes, so it is cached here as of the last {@link
 * #review}.
 *
 * <p>It also holds every {@link Cursor} that the ordering protocol keeps for each member. They are
 * in a single array, because a quiet group's data is never in the CPU cache.
 */
public final class ViewMembers {
  private final View view;
  private final GroupPeer[] peers;
  private final NeighbourTable.Neighbour[] neighbours;

  /**
   * For each member, the {@link NeighbourTable.Neighbour#sessions} of the session that it is met
   * in.
   */
  private final int[] sessions;

  private final long[] cursors;
  private final int count;
  private final long viewNumber;
  private final int majority;
  private final int own;

  // These are sets of members, with one bit for each member index.
  private final int voters;
  private final int formerVoters;
  private int restarted;
  private int present;
  private int listening;
  private int fast;
  private int roomy;

  public ViewMembers(View view, GroupPeers roster) {
    this.view = view;
    this.viewNumber = view.number();
    this.majority = view.roster().majority();
    this.peers =
        view.members().stream()
            .map(member -> requireNonNull(roster.find(member.server())))
            .toArray(GroupPeer[]::new);
    this.count = peers.length;
    this.cursors = new long[Cursor.COUNT * count];
    this.neighbours =
        Arrays.stream(peers).map(GroupPeer::neighbour).toArray(NeighbourTable.Neighbour[]::new);
    this.sessions = new int[count];
    Arrays.setAll(sessions, index -> neighbours[index].sessions() + (isConnected(index) ? 0 : 1));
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
    fast = present & where(memberIndex -> !peers[memberIndex].isSlow());
    roomy = where(memberIndex -> peers[memberIndex].hasRoom());
  }

  /** See {@link Prefetch}. */
  public int prefetch(int depth) {
    return depth == 0
        ? (int) viewNumber + Prefetch.field(cursors)
        : Prefetch.field(neighbours[0]) + prefetchCursors();
  }

  /** A cache line holds about two columns. */
  private int prefetchCursors() {
    return (int)
        (cursors[2 * count] + cursors[4 * count] + cursors[6 * count] + cursors[8 * count]);
  }

  /** Reads the way to each member's channel. */
  public int prefetchChannels(int depth) {
    int sum = Prefetch.field(peers[0]);
    for (int memberIndex = 0; depth > 0 && memberIndex < count; memberIndex++) {
      sum += memberIndex == own ? 0 : peers[memberIndex].prefetchChannel(depth - 1);
    }
    return sum;
  }

  public long get(int memberIndex, Cursor cursor) {
    return cursors[cursor.ordinal() * count + memberIndex];
  }

  public void set(int memberIndex, Cursor cursor, long value) {
    cursors[cursor.ordinal() * count + memberIndex] = value;
  }

  /** Moves the cursor to the value, unless it is already further. */
  public void raise(int memberIndex, Cursor cursor, long value) {
    if (get(memberIndex, cursor) < value) {
      set(memberIndex, cursor, value);
    }
  }

  /** Returns whether the member's disk has room. */
  public boolean hasRoom(int memberIndex) {
    return contains(roomy, memberIndex);
  }

  public long viewNumber() {
    return viewNumber;
  }

  public int count() {
    return count;
  }

  public int majority() {
    return majority;
  }

  /** Returns false for a guest, and for a member that only helps to install a roster without it. */
  public boolean votes(int memberIndex) {
    return contains(voters, memberIndex);
  }

  /** Returns the members that pass the test, as a bit set of member indexes. */
  public int where(IntPredicate test) {
    int memberSet = 0;
    for (int memberIndex = 0; memberIndex < peers.length; memberIndex++) {
      memberSet |= test.test(memberIndex) ? 1 << memberIndex : 0;
    }
    return memberSet;
  }

  public boolean isMajority(int memberSet) {
    return Integer.bitCount(memberSet & voters) >= majority();
  }

  /** Whether entries can become safe without this member. */
  public boolean haveOthersAMajority() {
    return isMajority(where(other -> other != own() && isPresent(other) && hasRoom(other)));
  }

  public boolean hasMajorityPresent() {
    return isMajority(present);
  }

  /**
   * Returns whether these members are enough to install the view. A view that changes the roster
   * also needs a majority of the former roster. Coordinators that do not know of the change consult
   * only the former roster, and could otherwise install a conflicting one.
   */
  public boolean canInstall(int memberSet) {
    return isMajority(memberSet)
        && Integer.bitCount(memberSet & formerVoters)
            >= view.configuration().installed().majority();
  }

  /**
   * Returns whether this member may conclude from acknowledgements that the view is installed. If
   * the view changes the roster, only its coordinator may, which therefore knows if it never was.
   */
  public boolean mayInstall() {
    return own == 0 || view.configuration().next() == null;
  }

  public boolean isSwap() {
    return view.configuration().next() != null && view.roster().swapView() != null;
  }

  /** Returns whether the set includes every member that this view adds to the roster. */
  public boolean hasNewcomersAmong(int memberSet) {
    return (voters & ~formerVoters & ~memberSet) == 0;
  }

  /**
   * Whether a member is in a second session with this server, because another process with the name
   * of either took the first. Messages of this view may have been lost with it.
   */
  public boolean hasReconnectedMember() {
    return restarted != 0 && where(this::hasReconnected) != 0;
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

  /** Returns whether any incarnation of the peer is a member. */
  public boolean includes(GroupPeer peer) {
    return Arrays.asList(peers).contains(peer);
  }

  /** Returns the member index of the peer's current incarnation, or -1. */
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

  /** Returns whether the member is still usable: it is not suspected, restarted or wedged. */
  public boolean isPresent(int memberIndex) {
    return contains(present, memberIndex);
  }

  /** Returns whether the member is slow or absent, while the fast members form a majority. */
  public boolean isStraggler(int memberIndex) {
    return !contains(fast, memberIndex) && isMajority(fast);
  }

  /**
   * Returns whether another member has logged the view. Until then, it would drop the view's
   * messages.
   */
  public boolean isListening(int memberIndex) {
    return contains(listening, memberIndex);
  }

  /** Returns the bit set of the members for which {@link #isListening} is true. */
  public int listening() {
    return listening;
  }

  private static boolean contains(int memberSet, int memberIndex) {
    return (memberSet >> memberIndex & 1) != 0;
  }

  private boolean hasRestarted(int memberIndex) {
    Member incarnation = peers[memberIndex].incarnation();
    return incarnation != null && (!isConnected(memberIndex) || hasReconnected(memberIndex));
  }

  private boolean isConnected(int memberIndex) {
    return member(memberIndex).equals(peers[memberIndex].incarnation());
  }

  private boolean hasReconnected(int memberIndex) {
    return isConnected(memberIndex) && neighbours[memberIndex].sessions() > sessions[memberIndex];
  }
}
