package tessera.group.order;

import tessera.group.message.OrderingMessage;

/**
 * The read rounds that other members have delegated to this one, because they reach no majority
 * themselves. A delegation is granted by a round of this member that began after it arrived. An
 * earlier round could have missed an edit that was confirmed before the other member's read.
 */
final class DelegatedReads {
  /** Each member's latest delegated round that has not been granted yet, or 0. */
  private final long[] theirRound;

  /** The first round of this member that can grant it. */
  private final long[] neededRound;

  private long latestNeededRound;
  private long completedRound;

  DelegatedReads(int members) {
    this.theirRound = new long[members];
    this.neededRound = new long[members];
  }

  void add(int memberIndex, OrderingMessage.ReadIndexDelegation delegation, long nextOwnRound) {
    theirRound[memberIndex] = delegation.round();
    neededRound[memberIndex] = nextOwnRound;
    latestNeededRound = nextOwnRound;
  }

  boolean needsRoundAfter(long ownRound) {
    return latestNeededRound > ownRound;
  }

  /** Records that this member has delivered everything that one of its own rounds requires. */
  void onCompleted(long ownRound) {
    completedRound = ownRound;
  }

  boolean hasGrantFor(int memberIndex) {
    return theirRound[memberIndex] != 0 && neededRound[memberIndex] <= completedRound;
  }

  /** Returns the member's round that is granted, and forgets it. */
  long takeGrant(int memberIndex) {
    long granted = theirRound[memberIndex];
    theirRound[memberIndex] = 0;
    return granted;
  }
}
