package tessera.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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

  private final Seats seats;
  private final Transcript transcript;
  private final Log log;
  private final Waker waker;
  private final long[] synced;
  private final long[] toldSynced;
  private final long[] toldSafe;
  private final long[] awaited;
  private final long impatientNanos;
  private long syncAskedThrough;
  private long safe;

  Acknowledgements(Seats seats, Transcript transcript, Log log, Waker waker) {
    this.seats = seats;
    this.transcript = transcript;
    this.log = log;
    this.waker = waker;
    this.synced = new long[seats.count()];
    this.toldSynced = new long[seats.count()];
    this.toldSafe = new long[seats.count()];
    this.awaited = new long[seats.count()];
    this.impatientNanos = waker.nowNanos() + NEWCOMER_NANOS;
  }

  void onProgress(int seat, ViewMessage.Progress progress) {
    synced[seat] = Math.max(synced[seat], progress.synced());
    safe = Math.max(safe, progress.safe());
  }

  /** The member at that seat wants to hear when the position is synced here. */
  void onAwaited(int seat, long position) {
    awaited[seat] = Math.max(awaited[seat], position);
  }

  void step() {
    long last = transcript.last();
    if (last > syncAskedThrough) {
      syncAskedThrough = last;
      log.afterSync(() -> onSynced(last));
    }
    for (long position : synced) {
      if (position > safe && isSyncedByQuorum(position)) {
        safe = position;
      }
    }
    transcript.markSafe(safe);
  }

  long syncedBy(int seat) {
    return synced[seat];
  }

  boolean owes(int seat) {
    int sequencer = transcript.sequencer();
    boolean listens = seat == sequencer || toldSynced[seat] < awaited[seat];
    return (listens && toldSynced[seat] < synced[seats.own()])
        || (sequencer == seats.own() && toldSafe[seat] < safe);
  }

  ViewMessage.Progress take(int seat, long delivered, long digest) {
    toldSynced[seat] = synced[seats.own()];
    toldSafe[seat] = safe;
    return new ViewMessage.Progress(seats.viewNumber(), toldSynced[seat], safe, delivered, digest);
  }

  private void onSynced(long position) {
    synced[seats.own()] = position;
    waker.nudge();
  }

  private boolean isSyncedByQuorum(long position) {
    int holders = seats.where(seat -> synced[seat] >= position);
    if (safe == 0) {
      // Without the newcomer, the word of a member that has restarted since is not enough.
      return seats.hasNewcomersAmong(holders)
          ? seats.canInstall(holders)
          : waker.isPast(impatientNanos)
              && seats.canInstall(holders & seats.where(seats::isPresent));
    }
    return seats.isMajority(holders);
  }
}
