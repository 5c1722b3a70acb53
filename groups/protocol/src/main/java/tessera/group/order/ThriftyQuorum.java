package tessera.group.order;

import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.group.peer.Cursor.ASKED;
import static tessera.group.peer.Cursor.SYNCED;
import static tessera.group.peer.Cursor.WANTED;

import tessera.base.Counter;
import tessera.base.Prefetch;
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
 * <p>Only latency depends on this class. {@link SafeTracker} decides what is safe.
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
  private long orderedThrough;
  private long askedThrough;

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
  }

  int prefetch(int depth) {
    return depth == 0
        ? (int) orderedThrough + Prefetch.field(hedgeTimer)
        : hedgeTimer.isSet() ? 1 : 0;
  }

  /** Notes a message that this member has ordered. Its sender is always asked. */
  void onOrdered(LogEntry.Message message) {
    orderedThrough = message.position();
    ask(viewMembers.own());
    ask(message.sender());
    if (message.multicast().isBulky()) {
      askAll();
    }
  }

  /** Asks a majority for the newly ordered entries, and everyone for those that are overdue. */
  void step() {
    if (askedThrough < orderedThrough) {
      askedThrough = orderedThrough;
      if (hedgePolicy.onOrdered(trigger.nowNanos())) {
        broadcast();
      } else {
        askMajority();
      }
    }
    if (timedPosition != 0 && groupLog.isSafe(timedPosition)) {
      hedgePolicy.onMajorityInTime();
      hedgeTimer.cancel();
      timedPosition = 0;
    } else if (timedPosition != 0 && !hedgeTimer.isSet()) {
      hedge();
      timedPosition = 0;
    }
    if (timedPosition == 0 && isWithholding()) {
      timedPosition = orderedThrough;
      hedgeTimer.setAfter(hedgePolicy.delayNanos());
    }
  }

  /**
   * Returns the position up to which entries go to the member at once. It covers the start of the
   * token term.
   */
  long askedOf(int memberIndex) {
    return Math.max(viewMembers.get(memberIndex, ASKED), groupLog.tokenPosition());
  }

  /**
   * Returns the position up to which the member may be told of entries. If it heard of a later one,
   * it would try to fetch it.
   */
  static long disclosedTo(int memberIndex, ViewMembers viewMembers, GroupLog groupLog) {
    long toAll = Math.max(groupLog.tokenPosition(), groupLog.safePosition());
    long position = Math.max(viewMembers.get(memberIndex, ASKED), toAll);
    return position < viewMembers.get(viewMembers.own(), ASKED) ? position : Long.MAX_VALUE;
  }

  void close() {
    hedgeTimer.cancel();
  }

  private boolean isWithholding() {
    if (groupLog.isSafe(orderedThrough)) {
      return false;
    }
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (askedOf(memberIndex) < orderedThrough) {
        return true;
      }
    }
    return false;
  }

  private void askMajority() {
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      long trailing =
          orderedThrough - Math.max(askedOf(memberIndex), viewMembers.get(memberIndex, SYNCED));
      // An entry is not kept for a member that may be dead, or when memory is short.
      boolean isKept = viewMembers.isPresent(memberIndex) && !memory.isSpent();
      if (!isKept || trailing >= MAX_TRAILING_ENTRIES) {
        ask(memberIndex);
      }
    }
    int quorum = 1 << viewMembers.own();
    while (!viewMembers.isMajority(quorum)) {
      int best = -1;
      for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
        if ((quorum & 1 << memberIndex) == 0
            && viewMembers.votes(memberIndex)
            && (best < 0 || isBetter(memberIndex, best))) {
          best = memberIndex;
        }
      }
      quorum |= 1 << best;
      ask(best);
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
    if (isAsked(one) != isAsked(other)) {
      return isAsked(one);
    }
    return viewMembers.neighbour(one).affinity() > viewMembers.neighbour(other).affinity();
  }

  private boolean isFit(int memberIndex) {
    return viewMembers.isListening(memberIndex)
        && viewMembers.isPresent(memberIndex)
        && !viewMembers.isStraggler(memberIndex)
        && viewMembers.hasRoom(memberIndex);
  }

  private long avoidedUntilNanos(int memberIndex) {
    return Math.max(viewMembers.neighbour(memberIndex).avoidedUntilNanos(), trigger.nowNanos());
  }

  private void hedge() {
    hedges.increment();
    hedgePolicy.onMajorityLate();
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (viewMembers.get(memberIndex, ASKED) >= timedPosition
          && viewMembers.get(memberIndex, SYNCED) < timedPosition) {
        viewMembers.neighbour(memberIndex).avoidUntil(trigger.nowNanos() + AVOID_NANOS);
      }
    }
    askAll();
  }

  /** Makes nothing lazy for any member: neither the entries nor the notice that they are safe. */
  void broadcast() {
    askAll();
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (memberIndex != viewMembers.own()) {
        viewMembers.raise(memberIndex, WANTED, orderedThrough);
      }
    }
  }

  private void askAll() {
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      ask(memberIndex);
    }
  }

  private void ask(int memberIndex) {
    viewMembers.set(memberIndex, ASKED, orderedThrough);
  }

  private boolean isAsked(int memberIndex) {
    return viewMembers.get(memberIndex, ASKED) == orderedThrough;
  }
}
