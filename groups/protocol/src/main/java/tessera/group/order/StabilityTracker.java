package tessera.group.order;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.base.Encoder;
import tessera.group.message.MemberProgress;
import tessera.group.peer.NeighbourTable;
import tessera.group.peer.ProgressBatcher;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.store.GroupLog;
import tessera.log.Log;

/**
 * Tracks how far each member of one view has synced, and so what is safe (promise 1).
 *
 * <p>Every acknowledgement in a view covers that view's first entry. An entry of an earlier view
 * thus becomes safe only together with this view, and never by counting old copies of it.
 *
 * <p>A member acknowledges to the sequencer, which tells everyone what is safe, and also straight
 * to each message's sender, which spares the waiting client a hop.
 */
public final class StabilityTracker implements ProgressBatcher.Reporter {
  /**
   * A newcomer counts as a lost disk until it has logged a view, so one that is on the roster
   * before that leaves a group of four no loss to spare. Its view therefore waits for it, but no
   * longer than a failover would take. Nothing but progress depends on this.
   */
  private static final long NEWCOMER_NANOS = MILLISECONDS.toNanos(200);

  // What is known of each seat. One array, since a quiet group's are never in the cache.
  private static final int SYNCED = 0;
  private static final int AWAITED = 1;
  private static final int TOLD_SYNCED = 2;
  private static final int TOLD_SAFE = 3;
  private static final int COLUMNS = 4;

  private final int group;
  private final long startPosition;
  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final DivergenceDetector divergenceDetector;
  private final Log log;
  private final StepTrigger trigger;
  private final long[] table;
  private final long impatientNanos;
  private long syncAskedThrough;
  private long safe;

  /** The seats in whose {@link tessera.group.peer.ProgressBatcher} this view has a place. */
  private int posted;

  private boolean isClosed;

  StabilityTracker(
      long startPosition, ViewMembers viewMembers, OrderingComponents components, Log log) {
    this.startPosition = startPosition;
    this.group = components.id().number();
    this.viewMembers = viewMembers;
    this.groupLog = components.groupLog();
    this.divergenceDetector = components.divergenceDetector();
    this.log = log;
    this.trigger = components.trigger();
    this.table = new long[viewMembers.count() * COLUMNS];
    this.impatientNanos = trigger.nowNanos() + NEWCOMER_NANOS;
  }

  void onProgress(int memberIndex, MemberProgress progress) {
    raise(memberIndex, SYNCED, progress.synced());
    reach(progress.safe());
    consider(progress.synced());
  }

  /** The member at that seat wants to hear when the position is synced here. */
  void onAwaited(int memberIndex, long position) {
    raise(memberIndex, AWAITED, position);
  }

  void step() {
    long last = groupLog.last();
    if (last > syncAskedThrough) {
      syncAskedThrough = last;
      log.afterSync(() -> onSynced(last));
    }
    // Whether a view is installed depends on more than the acknowledgements.
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      consider(syncedBy(memberIndex));
    }
    groupLog.markSafe(safe);
  }

  long syncedBy(int memberIndex) {
    return get(memberIndex, SYNCED);
  }

  /**
   * Takes a place in the feeds of the members that are owed news. That of a new view which nobody
   * waits for goes with the next bulletin.
   */
  void announce() {
    boolean mayLinger = groupLog.last() == startPosition && !trigger.isPressed();
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (!mayLinger) {
        announceTo(memberIndex);
      } else if (owes(memberIndex)) {
        viewMembers.peer(memberIndex).post();
      }
    }
  }

  void announceTo(int memberIndex) {
    if ((posted & 1 << memberIndex) == 0 && owes(memberIndex)) {
      posted |= 1 << memberIndex;
      viewMembers.neighbour(memberIndex).feed().post(this);
    }
  }

  /** Writes this view's line of a feed, if it still has one. */
  @Override
  public void report(NeighbourTable.Neighbour reader, Encoder out) {
    int memberIndex = viewMembers.of(reader);
    if (memberIndex < 0) {
      return;
    }
    posted &= ~(1 << memberIndex);
    if (owes(memberIndex)) {
      long synced = syncedBy(viewMembers.own());
      raise(memberIndex, TOLD_SYNCED, synced);
      raise(memberIndex, TOLD_SAFE, safe);
      new MemberProgress(
              group,
              viewMembers.viewNumber(),
              synced,
              safe,
              divergenceDetector.comparablePosition(),
              divergenceDetector.deliveredDigest())
          .write(out);
    }
  }

  /** A member that has left the view, as by a promise, must acknowledge nothing more in it. */
  void close() {
    isClosed = true;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  private boolean owes(int memberIndex) {
    if (isClosed || !viewMembers.isListening(memberIndex)) {
      return false;
    }
    int sequencer = groupLog.sequencer();
    long toldSynced = get(memberIndex, TOLD_SYNCED);
    boolean listens = memberIndex == sequencer || toldSynced < get(memberIndex, AWAITED);
    return (listens && toldSynced < syncedBy(viewMembers.own()))
        || (sequencer == viewMembers.own() && get(memberIndex, TOLD_SAFE) < safe);
  }

  private void onSynced(long position) {
    raise(viewMembers.own(), SYNCED, position);
    consider(position);
    announce();
    trigger.nudgeUnlessSettled();
  }

  private void consider(long position) {
    if (position > safe && isSyncedByQuorum(position)) {
      reach(position);
    }
  }

  private void reach(long safePosition) {
    if (safePosition > safe) {
      safe = safePosition;
      trigger.nudge();
    }
  }

  private boolean isSyncedByQuorum(long position) {
    int holders = 0;
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      holders |= syncedBy(memberIndex) >= position ? 1 << memberIndex : 0;
    }
    if (safe == 0) {
      // Without the newcomer, the word of a member that has restarted since is not enough.
      return viewMembers.hasNewcomersAmong(holders)
          ? viewMembers.canInstall(holders)
          : trigger.isPast(impatientNanos)
              && viewMembers.canInstall(holders & viewMembers.where(viewMembers::isPresent));
    }
    return viewMembers.isMajority(holders);
  }

  private long get(int memberIndex, int column) {
    return table[memberIndex * COLUMNS + column];
  }

  private void raise(int memberIndex, int column, long position) {
    table[memberIndex * COLUMNS + column] = Math.max(get(memberIndex, column), position);
  }
}
