package tessera.group.order;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import tessera.base.Counter;
import tessera.group.message.LogEntry;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.HedgePolicy;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.runtime.Clock;

/**
 * Chooses the members to which the sequencer sends an entry before it is safe. Like the "thrifty"
 * mode of EPaxos, it <em>asks</em> only a bare majority, and asks the rest if that majority is
 * late. A member that was not asked gets the entry lazily once it is safe, and so has no reason to
 * acknowledge it promptly.
 *
 * <p>Only latency depends on this class. {@link StabilityTracker} decides what is safe.
 */
final class ThriftyQuorum {
  /** How long a server that was late is asked last, by all of this server's groups. */
  private static final long AVOID_NANOS = SECONDS.toNanos(2);

  /**
   * A member is also asked when it trails by this many entries. They fill several datagrams, so
   * waiting would save none, and the member stays close enough to take the token.
   */
  static final int MAX_TRAILING_ENTRIES = 64;

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final StepTrigger trigger;
  private final MemoryBudget memory;
  private final Counter hedges;
  private final HedgePolicy hedgePolicy;
  private final Clock.Timer hedgeTimer;
  private final long[] asked;
  private long orderedThrough;
  private long askedThrough;
  private long broadcastThrough;

  /** The entry that the hedge timer is running for, or 0. */
  private long timedPosition;

  ThriftyQuorum(
      ViewMembers viewMembers, GroupLog groupLog, StepTrigger trigger, GroupResources resources) {
    this.viewMembers = viewMembers;
    this.groupLog = groupLog;
    this.trigger = trigger;
    this.memory = resources.memory();
    this.hedges = resources.counters().hedges;
    this.hedgePolicy = resources.hedgePolicy();
    this.hedgeTimer = trigger.newNudgeTimer();
    this.asked = new long[viewMembers.count()];
  }

  /** Notes a message that this member has ordered. Its sender is always asked. */
  void onOrdered(LogEntry.Message message) {
    orderedThrough = message.position();
    asked[message.sender()] = orderedThrough;
    if (message.multicast().isBulky()) {
      askAll();
    }
  }

  /** Asks a majority for the newly ordered entries, and everyone for those that are overdue. */
  void step(StabilityTracker stability) {
    if (askedThrough < orderedThrough) {
      askedThrough = orderedThrough;
      if (hedgePolicy.onOrdered(trigger.nowNanos())) {
        broadcastThrough = orderedThrough;
      } else {
        askMajority(stability);
      }
    }
    if (timedPosition != 0 && groupLog.isSafe(timedPosition)) {
      hedgePolicy.onMajorityInTime();
      hedgeTimer.cancel();
      timedPosition = 0;
    } else if (timedPosition != 0 && !hedgeTimer.isSet()) {
      hedge(stability);
      timedPosition = 0;
    }
    if (timedPosition == 0 && isWithholding()) {
      timedPosition = orderedThrough;
      hedgeTimer.setAfter(hedgePolicy.delayNanos());
    }
  }

  /**
   * Returns the position up to which nothing is lazy for any member. It covers the start of the
   * token term, and the entries that were ordered while this server was quiet.
   */
  long broadcastThrough() {
    return Math.max(broadcastThrough, groupLog.tokenPosition());
  }

  /** Returns the position up to which entries go to the member at once. */
  long askedOf(int memberIndex) {
    return Math.max(asked[memberIndex], broadcastThrough());
  }

  /**
   * Returns the position up to which the member may be told of entries. If it heard of a later one,
   * it would try to fetch it.
   */
  long disclosedTo(int memberIndex) {
    long position = Math.max(askedOf(memberIndex), groupLog.safePosition());
    return position < orderedThrough ? position : Long.MAX_VALUE;
  }

  void close() {
    hedgeTimer.cancel();
  }

  private boolean isWithholding() {
    if (groupLog.isSafe(orderedThrough)) {
      return false;
    }
    for (int memberIndex = 0; memberIndex < asked.length; memberIndex++) {
      if (disclosedTo(memberIndex) < orderedThrough) {
        return true;
      }
    }
    return false;
  }

  private void askMajority(StabilityTracker stability) {
    for (int memberIndex = 0; memberIndex < asked.length; memberIndex++) {
      long trailing =
          orderedThrough - Math.max(askedOf(memberIndex), stability.syncedBy(memberIndex));
      // An entry is not kept for a member that may be dead, or when memory is short.
      boolean isKept = viewMembers.isPresent(memberIndex) && !memory.isSpent();
      if (memberIndex == viewMembers.own() || !isKept || trailing >= MAX_TRAILING_ENTRIES) {
        asked[memberIndex] = orderedThrough;
      }
    }
    int quorum = 1 << viewMembers.own();
    while (!viewMembers.isMajority(quorum)) {
      int best = -1;
      for (int memberIndex = 0; memberIndex < asked.length; memberIndex++) {
        if ((quorum & 1 << memberIndex) == 0
            && viewMembers.votes(memberIndex)
            && (best < 0 || isBetter(memberIndex, best))) {
          best = memberIndex;
        }
      }
      quorum |= 1 << best;
      asked[best] = orderedThrough;
    }
  }

  /**
   * Compares two members. Among equals, all groups prefer the same neighbours, so that their
   * messages share datagrams.
   */
  private boolean isBetter(int one, int other) {
    if (isFit(one) != isFit(other)) {
      return isFit(one);
    }
    if (avoidedUntilNanos(one) != avoidedUntilNanos(other)) {
      return avoidedUntilNanos(one) < avoidedUntilNanos(other);
    }
    if ((asked[one] == orderedThrough) != (asked[other] == orderedThrough)) {
      return asked[one] == orderedThrough;
    }
    return viewMembers.neighbour(one).affinity() > viewMembers.neighbour(other).affinity();
  }

  private boolean isFit(int memberIndex) {
    return viewMembers.isListening(memberIndex)
        && viewMembers.isPresent(memberIndex)
        && !viewMembers.isStraggler(memberIndex)
        && viewMembers.peer(memberIndex).hasRoom();
  }

  private long avoidedUntilNanos(int memberIndex) {
    return Math.max(viewMembers.neighbour(memberIndex).avoidedUntilNanos(), trigger.nowNanos());
  }

  private void hedge(StabilityTracker stability) {
    hedges.increment();
    hedgePolicy.onMajorityLate();
    for (int memberIndex = 0; memberIndex < asked.length; memberIndex++) {
      if (asked[memberIndex] >= timedPosition && stability.syncedBy(memberIndex) < timedPosition) {
        viewMembers.neighbour(memberIndex).avoidUntil(trigger.nowNanos() + AVOID_NANOS);
      }
    }
    askAll();
  }

  private void askAll() {
    Arrays.fill(asked, orderedThrough);
  }
}
