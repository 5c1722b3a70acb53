package tessera.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.runtime.Clock;

/**
 * Writes ledgers again from memory, after another program has destroyed synced bytes under a
 * running log. Stopping would be safe on one server, but a clean-up job runs on all of them, and
 * their memory then has the only copies.
 *
 * <p>Recovery will see the lost bytes as damage to every ledger with an earlier base, and a later
 * base makes a ledger whole again. So each of those ledgers gets a new base, and no sync is
 * reported until all of them are on disk. To its owners and its peers the log seems to be stalled.
 */
final class LedgerRewriter {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerRewriter.class);

  /** An owner that needs several turns, or more room, is asked again after this time. */
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);

  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);

  private final GroupCommitWriter writer;
  private final SegmentPins pins;
  private final LogSettings settings;
  private final Clock clock;
  private final Clock.Timer timer;
  private final Counter losses;
  private final ArrayDeque<StoredLedger> round = new ArrayDeque<>();
  private long sinceNanos = Clock.NEVER;
  private long lostSegment;

  /** The end of the log at the latest loss. All that is written after it is sound. */
  private long soundFrom;

  private int left;
  private long progressNanos;

  LedgerRewriter(
      GroupCommitWriter writer,
      SegmentPins pins,
      LogSettings settings,
      Clock clock,
      Metrics metrics) {
    this.writer = writer;
    this.pins = pins;
    this.settings = settings;
    this.clock = clock;
    this.timer = clock.timer(this::step);
    this.losses =
        metrics.counter(
            "log_segments_destroyed_total", "Segments that another program has destroyed.");
  }

  void onLost(long segment) {
    if (!isRunning()) {
      LOG.warn("The log has lost data on disk; no edit is confirmed until it is written again");
      sinceNanos = clock.nanos();
      lostSegment = segment;
      writer.withholdSyncs();
    }
    losses.increment();
    lostSegment = Math.max(lostSegment, segment);
    soundFrom = writer.end();
    progressNanos = clock.nanos();
    timer.setWithin(0);
  }

  boolean isRunning() {
    return sinceNanos != Clock.NEVER;
  }

  long runningForNanos() {
    return isRunning() ? clock.nanos() - sinceNanos : 0;
  }

  private void step() {
    if (round.isEmpty() && !beginRound()) {
      return;
    }
    long enough =
        Math.min(writer.backlogBytes() + settings.batchBytes(), settings.backlogBytes() / 2);
    while (!round.isEmpty() && writer.backlogBytes() < enough) {
      StoredLedger ledger = round.remove();
      if (isLost(ledger)) {
        ledger.rewrite();
      }
    }
    boolean mustWait = round.isEmpty() && !lostLedgers().isEmpty();
    timer.setAfter(mustWait ? ROUND_NANOS : settings.reclaimPauseNanos());
  }

  private boolean beginRound() {
    round.addAll(lostLedgers());
    if (round.isEmpty()) {
      long lossesSoFar = losses.value();
      writer.afterOwnSync(() -> finishUnlessLostSince(lossesSoFar));
      return false;
    }
    // The server waits for room, or for a slow disk, for as long as that takes.
    if (round.size() != left || writer.isDiskFull() || writer.pendingForNanos() > 0) {
      left = round.size();
      progressNanos = clock.nanos();
    } else if (clock.nanos() - progressNanos > PATIENCE_NANOS) {
      // What was lost may have been acknowledged, and only a new incarnation can retract that.
      throw new UnreadableLogException(
          "another program has destroyed part of the log that is not in memory, and the rest is"
              + " saved; start the server again to mend it");
    }
    return true;
  }

  private void finishUnlessLostSince(long lossesSoFar) {
    if (losses.value() == lossesSoFar) {
      LOG.warn("The log has been written again from memory");
      sinceNanos = Clock.NEVER;
      writer.releaseSyncs();
    }
  }

  private List<StoredLedger> lostLedgers() {
    return pins.pinning(lostSegment).stream().filter(this::isLost).toList();
  }

  private boolean isLost(StoredLedger ledger) {
    return pins.isPinning(ledger, lostSegment) && ledger.basePosition() < soundFrom;
  }
}
