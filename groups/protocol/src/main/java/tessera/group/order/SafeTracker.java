package tessera.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.group.peer.Cursor.AWAITED;
import static tessera.group.peer.Cursor.SAFE;
import static tessera.group.peer.Cursor.SYNCED;
import static tessera.group.peer.Cursor.TOLD_HASH;
import static tessera.group.peer.Cursor.TOLD_SAFE;
import static tessera.group.peer.Cursor.TOLD_SYNCED;
import static tessera.group.peer.Cursor.TOLD_WANTED;
import static tessera.group.peer.Cursor.WANTED;

import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.Prefetch;
import tessera.group.message.MemberProgress;
import tessera.group.peer.Cursor;
import tessera.group.peer.NeighbourTable;
import tessera.group.peer.ProgressBatcher;
import tessera.group.peer.SyncBatcher;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.store.GroupLog;
import tessera.group.store.MulticastTimes;

/**
 * Tracks how far each member of one view has synced its log, and from that the safe position: the
 * highest that a majority of the roster has on disk (promise 1).
 *
 * <p>Every acknowledgement in a view covers that view's first entry. An entry from an earlier view
 * therefore becomes safe only together with this view, and never by counting its old copies. Raft
 * has the same rule for entries of earlier terms.
 *
 * <p>A member acknowledges to the sequencer, which tells every member what is safe. It also
 * acknowledges directly to each message's sender, which saves the waiting client one network hop.
 *
 * <p>A report is sent at once only if its reader is waiting for it. The others are lazy: an
 * acknowledgement of entries that are already safe, and a notice of safe entries to a member that
 * has no sender, reader or observer waiting for them.
 */
public final class SafeTracker implements SyncBatcher.Waiter {
  /**
   * How long a view that adds a server waits for that server's acknowledgement before it is
   * installed without it. A new server counts as a lost disk until it has logged a view, so if it
   * is on the roster before then, a group of four can tolerate no further loss. The wait is no
   * longer than a failover would take. Only liveness depends on it.
   */
  private static final long NEWCOMER_NANOS = MILLISECONDS.toNanos(200);

  private final int group;
  private final long startPosition;
  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final DivergenceDetector divergenceDetector;
  private final SyncBatcher syncs;
  private final StepTrigger trigger;
  private final long newcomerDeadlineNanos;
  private long syncAskedThrough;
  private long safe;

  /**
   * A bit set of the members whose {@link tessera.group.peer.ProgressBatcher} has this tracker in
   * its queue.
   */
  private int posted;

  /** A bit set of the members that wait for an acknowledgement, as {@link Cursor#AWAITED} says. */
  private int awaiting;

  /** It is null while this member has no messages of its own, which saves a cache miss. */
  private @Nullable MulticastTimes ownTimes;

  private boolean isSettled;
  private boolean isClosed;

  SafeTracker(long startPosition, ViewMembers viewMembers, OrderingComponents components) {
    this.startPosition = startPosition;
    this.group = components.id().number();
    this.viewMembers = viewMembers;
    this.groupLog = components.groupLog();
    this.divergenceDetector = components.divergenceDetector();
    this.syncs = components.syncs();
    this.trigger = components.trigger();
    this.newcomerDeadlineNanos = trigger.nowNanos() + NEWCOMER_NANOS;
  }

  @Override
  public int prefetch(int depth) {
    return switch (depth) {
      case 0 -> (int) startPosition + Prefetch.field(trigger);
      case 1 -> viewMembers.prefetch(0) + groupLog.prefetch(0) + divergenceDetector.prefetch();
      default -> viewMembers.prefetch(1);
    };
  }

  void onProgress(int memberIndex, MemberProgress progress) {
    raise(memberIndex, SYNCED, progress.synced());
    raise(memberIndex, SAFE, progress.safe());
    reach(progress.safe());
    if (progress.synced() > safe) {
      advanceSafe();
    }
    stampSafe(memberIndex);
    boolean wasWaiting = isWaiting(memberIndex);
    raise(memberIndex, WANTED, progress.wanted());
    if (!wasWaiting && isWaiting(memberIndex)) {
      trigger.nudge();
    }
  }

  /** Has this member's own messages stamped as they are synced and become safe. */
  void stamp(MulticastTimes times) {
    ownTimes = times;
    stampSafe(groupLog.sequencer()); // It may have been safe before it arrived here.
  }

  private void stampSafe(int reporter) {
    if (ownTimes != null && ownTimes.isEmpty()) {
      ownTimes = null;
    } else if (ownTimes != null) {
      ownTimes.onSafe(
          safe, reporter == viewMembers.own() ? null : viewMembers.member(reporter).server());
    }
  }

  /** Asks the sequencer to tell this member at once when entries up to the position are safe. */
  void want(long position) {
    raise(viewMembers.own(), WANTED, position);
  }

  /** Notes that the member wants an acknowledgement when the position is synced here. */
  void onAwaited(int memberIndex, long position) {
    raise(memberIndex, AWAITED, position);
    awaiting |= 1 << memberIndex;
  }

  /** Notes whether the replica needs no step after a sync, unless the safe position advances. */
  void setSettled(boolean isSettled) {
    this.isSettled = isSettled;
  }

  /** Has the new entries synced, and tells the log how far it is safe. */
  void step() {
    long last = groupLog.last();
    if (last > syncAskedThrough) {
      syncAskedThrough = last;
      syncs.await(this, last);
    }
    boolean isInstalled = safe > 0;
    if (!isInstalled) {
      // Installing a view also depends on time and on who is present.
      advanceSafe();
    }
    groupLog.markSafe(safe);
  }

  long safe() {
    return safe;
  }

  long syncedBy(int memberIndex) {
    return get(memberIndex, SYNCED);
  }

  /**
   * Queues a progress report for each member that is due one. If the view has no entries after its
   * first and no client is waiting, the report is deferred until the next membership batch.
   */
  void announce() {
    boolean mayDefer = groupLog.last() == startPosition && !trigger.isHighPriority();
    int sequencer = groupLog.sequencer();
    int readers =
        sequencer == viewMembers.own() ? viewMembers.listening() : awaiting | 1 << sequencer;
    for (; readers != 0; readers &= readers - 1) {
      int memberIndex = Integer.numberOfTrailingZeros(readers);
      if (!mayDefer) {
        announceTo(memberIndex);
      } else if (hasPendingFor(memberIndex)) {
        viewMembers.peer(memberIndex).post();
      }
    }
  }

  void announceTo(int memberIndex) {
    if (!hasPendingFor(memberIndex)) {
      return;
    }
    ProgressBatcher batcher = viewMembers.neighbour(memberIndex).feed();
    if ((posted & 1 << memberIndex) == 0) {
      posted |= 1 << memberIndex;
      batcher.post(this);
    }
    if (needsAck(memberIndex) || needsNotice(memberIndex) || needsRequest(memberIndex)) {
      batcher.expedite();
    }
  }

  /**
   * Writes this view's progress into a batch for the given server, if there is still something to
   * report.
   */
  @Override
  public void report(NeighbourTable.Neighbour reader, Encoder out) {
    int memberIndex = viewMembers.of(reader);
    if (memberIndex < 0) {
      return;
    }
    posted &= ~(1 << memberIndex);
    if (hasPendingFor(memberIndex)) {
      long synced = ackFor(memberIndex);
      raise(memberIndex, TOLD_SYNCED, synced);
      if (synced >= get(memberIndex, AWAITED)) {
        awaiting &= ~(1 << memberIndex);
      }
      long wanted = get(viewMembers.own(), WANTED);
      long safeAndHeld = Math.min(safe, groupLog.last());
      raise(memberIndex, TOLD_SAFE, safeAndHeld);
      raise(memberIndex, TOLD_WANTED, wanted);
      if (hasHashFor(memberIndex)) {
        raise(memberIndex, TOLD_HASH, divergenceDetector.comparablePosition());
      }
      MemberProgress.write(
          out,
          group,
          viewMembers.viewNumber(),
          synced,
          safeAndHeld,
          wanted,
          divergenceDetector.comparablePosition(),
          divergenceDetector.deliveredDigest());
    }
  }

  /**
   * Stops all acknowledgements. A member that has left the view, for example by making a higher
   * promise, must acknowledge nothing more in it. If it may have told another that the view is
   * installed, its log learns that too, so that it never withdraws the view.
   */
  void close() {
    groupLog.markSafe(Math.min(safe, startPosition));
    isClosed = true;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  private boolean hasPendingFor(int memberIndex) {
    if (isClosed || !viewMembers.isListening(memberIndex)) {
      return false;
    }
    return hasAckFor(memberIndex)
        || hasNoticeFor(memberIndex)
        || needsRequest(memberIndex)
        || hasHashFor(memberIndex);
  }

  /**
   * A member with a full disk needs a confirmed state for the checkpoint that frees segments, but
   * cannot log a comparison. It is therefore sent the latest hash even if the group is idle.
   */
  private boolean hasHashFor(int memberIndex) {
    return !viewMembers.hasRoom(memberIndex)
        && get(memberIndex, TOLD_HASH) < divergenceDetector.comparablePosition();
  }

  private boolean hasAckFor(int memberIndex) {
    long toldSynced = get(memberIndex, TOLD_SYNCED);
    return (memberIndex == groupLog.sequencer() || toldSynced < get(memberIndex, AWAITED))
        && toldSynced < ackFor(memberIndex);
  }

  private long ackFor(int memberIndex) {
    return Math.min(
        syncedBy(viewMembers.own()), ThriftyQuorum.disclosedTo(memberIndex, viewMembers, groupLog));
  }

  private boolean hasNoticeFor(int memberIndex) {
    return groupLog.sequencer() == viewMembers.own() && get(memberIndex, TOLD_SAFE) < safe;
  }

  /**
   * Whether this member's acknowledgement may be the one that completes a majority, or is its first
   * in the token term. What this member knows to be safe does not matter here, because the
   * sequencer may not know it yet.
   */
  private boolean needsAck(int memberIndex) {
    return hasAckFor(memberIndex)
        && (ackFor(memberIndex) > get(groupLog.sequencer(), SAFE)
            || get(memberIndex, TOLD_SYNCED) < groupLog.tokenPosition());
  }

  private boolean needsNotice(int memberIndex) {
    return hasNoticeFor(memberIndex) && isWaiting(memberIndex);
  }

  /** Whether the member is waiting to hear that the next entry is safe. */
  private boolean isWaiting(int memberIndex) {
    long wanted = Math.max(get(memberIndex, AWAITED), get(memberIndex, WANTED));
    return get(memberIndex, TOLD_SAFE) < Math.max(wanted, groupLog.tokenPosition());
  }

  /** Whether the member is the sequencer, and does not know that this one is waiting. */
  private boolean needsRequest(int memberIndex) {
    return memberIndex == groupLog.sequencer()
        && get(memberIndex, TOLD_WANTED) <= safe
        && safe < get(viewMembers.own(), WANTED);
  }

  @Override
  public void onSynced(long position) {
    raise(viewMembers.own(), SYNCED, position);
    if (ownTimes != null) {
      ownTimes.onSynced(position);
    }
    if (position > safe) {
      advanceSafe();
      stampSafe(viewMembers.own());
    }
    announce();
    if (!isSettled) {
      trigger.nudgeUnlessSettled();
    }
  }

  private void advanceSafe() {
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      long position = syncedBy(memberIndex);
      if (position > safe && isSyncedByQuorum(position)) {
        reach(position);
      }
    }
  }

  private void reach(long safePosition) {
    if (safePosition > safe) {
      safe = safePosition;
      raise(viewMembers.own(), SAFE, safe);
      trigger.nudge();
    }
  }

  private boolean isSyncedByQuorum(long position) {
    int holders = 0;
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      holders |= syncedBy(memberIndex) >= position ? 1 << memberIndex : 0;
    }
    // The token is passed only in an installed view, and its taker may hear nothing more of that.
    if (safe == 0 && !viewMembers.mayInstall() && groupLog.tokenPosition() == startPosition) {
      return false;
    }
    if (safe == 0) {
      // The view is not installed yet. If a server that it adds has not acknowledged it, only the
      // members that are still present count, and so not one that has restarted since.
      return viewMembers.hasNewcomersAmong(holders)
          ? viewMembers.canInstall(holders)
          : trigger.isPast(newcomerDeadlineNanos)
              && viewMembers.canInstall(holders & viewMembers.where(viewMembers::isPresent));
    }
    return viewMembers.isMajority(holders);
  }

  private long get(int memberIndex, Cursor cursor) {
    return viewMembers.get(memberIndex, cursor);
  }

  private void raise(int memberIndex, Cursor cursor, long position) {
    viewMembers.raise(memberIndex, cursor, position);
  }
}
