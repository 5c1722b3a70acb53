package tessera.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.runtime.Clock;

/**
 * Tells peers of their feeds whose messages wait too long in this server's queues. A subscriber
 * could not otherwise tell such a feed from that of an idle board.
 */
final class FeedDelays {
  /** A message is late once it has waited from one review to the next. */
  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(1_500);

  private final RpcStreams rpcStreams;

  private final Clock.Timer timer;
  private final List<Meter> busy = new ArrayList<>();

  FeedDelays(RpcStreams rpcStreams, Clock clock) {
    this.rpcStreams = rpcStreams;

    this.timer = clock.timer(this::review);
  }

  Meter meterOf(ServerId peer, long feed) {
    return new Meter(peer, feed);
  }

  private void review() {
    busy.forEach(Meter::review);
    busy.removeIf(meter -> meter.latest == null);
    if (!busy.isEmpty()) {
      timer.setAfter(REVIEW_NANOS);
    }
  }

  /** Follows the queued messages of one feed, also after the feed has been closed. */
  final class Meter {
    private final ServerId peer;
    private final long feed;
    private RpcStream.@Nullable QueuedMessage latest;
    private RpcStream.@Nullable QueuedMessage latestAtReview;
    private long seq;
    private long reportedSeq = -1;

    private Meter(ServerId peer, long feed) {
      this.peer = peer;
      this.feed = feed;
    }

    /** Notes a message, and the {@code seq} that it brings the subscriber to, or 0. */
    void onQueued(RpcStream.QueuedMessage message, long reachedSeq) {
      if (latest == null) {
        busy.add(this);
        timer.setWithin(REVIEW_NANOS);
      }
      latest = message;
      seq = Math.max(seq, reachedSeq);
    }

    private void review() {
      if (latestAtReview != null && latestAtReview.isWaiting() && seq > reportedSeq) {
        reportedSeq = seq;
        rpcStreams.send(peer, RpcStreams.CALLS, new RpcMessage.Delayed(feed, seq));
      }
      latest = latest != null && latest.isWaiting() ? latest : null;
      latestAtReview = latest;
    }
  }
}
