package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.base.Encoder;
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
final class Acknowledgements {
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
  private final Seats seats;
  private final Transcript transcript;
  private final Audit audit;
  private final Log log;
  private final Waker waker;
  private final long[] table;
  private final long impatientNanos;
  private long syncAskedThrough;
  private long safe;

  /** The seats in whose {@link ProgressFeed} this view has a place. */
  private int posted;

  private boolean isClosed;

  Acknowledgements(long startPosition, Seats seats, Holdings holdings, Log log) {
    this.startPosition = startPosition;
    this.group = holdings.id().number();
    this.seats = seats;
    this.transcript = holdings.transcript();
    this.audit = holdings.audit();
    this.log = log;
    this.waker = holdings.waker();
    this.table = new long[seats.count() * COLUMNS];
    this.impatientNanos = waker.nowNanos() + NEWCOMER_NANOS;
  }

  void onProgress(int seat, Progress progress) {
    raise(seat, SYNCED, progress.synced());
    reach(progress.safe());
    consider(progress.synced());
  }

  /** The member at that seat wants to hear when the position is synced here. */
  void onAwaited(int seat, long position) {
    raise(seat, AWAITED, position);
  }

  void step() {
    long last = transcript.last();
    if (last > syncAskedThrough) {
      syncAskedThrough = last;
      log.afterSync(() -> onSynced(last));
    }
    // Whether a view is installed depends on more than the acknowledgements.
    for (int seat = 0; seat < seats.count(); seat++) {
      consider(syncedBy(seat));
    }
    transcript.markSafe(safe);
  }

  long syncedBy(int seat) {
    return get(seat, SYNCED);
  }

  /**
   * Takes a place in the feeds of the members that are owed news. That of a new view which nobody
   * waits for goes with the next bulletin.
   */
  void announce() {
    boolean mayLinger = transcript.last() == startPosition && !waker.isPressed();
    for (int seat = 0; seat < seats.count(); seat++) {
      if (!mayLinger) {
        announceTo(seat);
      } else if (owes(seat)) {
        seats.peer(seat).post();
      }
    }
  }

  void announceTo(int seat) {
    if ((posted & 1 << seat) == 0 && owes(seat)) {
      posted |= 1 << seat;
      seats.neighbour(seat).feed().post(this);
    }
  }

  /** Writes this view's line of a feed, if it still has one. */
  void report(Neighbours.Neighbour reader, Encoder out) {
    int seat = seats.of(reader);
    if (seat < 0) {
      return;
    }
    posted &= ~(1 << seat);
    if (owes(seat)) {
      long synced = syncedBy(seats.own());
      raise(seat, TOLD_SYNCED, synced);
      raise(seat, TOLD_SAFE, safe);
      new Progress(
              group,
              seats.viewNumber(),
              synced,
              safe,
              audit.comparablePosition(),
              audit.deliveredDigest())
          .write(out);
    }
  }

  /** A member that has left the view, as by a promise, must acknowledge nothing more in it. */
  void close() {
    isClosed = true;
  }

  boolean isClosed() {
    return isClosed;
  }

  private boolean owes(int seat) {
    if (isClosed || !seats.isListening(seat)) {
      return false;
    }
    int sequencer = transcript.sequencer();
    long toldSynced = get(seat, TOLD_SYNCED);
    boolean listens = seat == sequencer || toldSynced < get(seat, AWAITED);
    return (listens && toldSynced < syncedBy(seats.own()))
        || (sequencer == seats.own() && get(seat, TOLD_SAFE) < safe);
  }

  private void onSynced(long position) {
    raise(seats.own(), SYNCED, position);
    consider(position);
    announce();
    waker.nudgeUnlessSettled();
  }

  private void consider(long position) {
    if (position > safe && isSyncedByQuorum(position)) {
      reach(position);
    }
  }

  private void reach(long safePosition) {
    if (safePosition > safe) {
      safe = safePosition;
      waker.nudge();
    }
  }

  private boolean isSyncedByQuorum(long position) {
    int holders = 0;
    for (int seat = 0; seat < seats.count(); seat++) {
      holders |= syncedBy(seat) >= position ? 1 << seat : 0;
    }
    if (safe == 0) {
      // Without the newcomer, the word of a member that has restarted since is not enough.
      return seats.hasNewcomersAmong(holders)
          ? seats.canInstall(holders)
          : waker.isPast(impatientNanos)
              && seats.canInstall(holders & seats.where(seats::isPresent));
    }
    return seats.isMajority(holders);
  }

  private long get(int seat, int column) {
    return table[seat * COLUMNS + column];
  }

  private void raise(int seat, int column, long position) {
    table[seat * COLUMNS + column] = Math.max(get(seat, column), position);
  }
}
