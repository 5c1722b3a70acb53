package tessera.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Has the failure detector monitor the peers for which answers or events keep waiting. Nothing else
 * may monitor a caller, and the queue of a dead one would keep its room for ever. So would a
 * message from a peer that never sends the rest of it.
 */
final class BackloggedPeers {
  private static final long REVIEW_NANOS = SECONDS.toNanos(1);

  private final RpcStreams rpcStreams;
  private final Liveness liveness;
  private final Consumer<ServerId> onGone;
  private final Clock.Timer timer;
  private final Set<ServerId> backlogged = new LinkedHashSet<>();
  private final Set<ServerId> monitored = new HashSet<>();

  BackloggedPeers(
      RpcStreams rpcStreams, Liveness liveness, Consumer<ServerId> onGone, Clock clock) {
    this.rpcStreams = rpcStreams;
    this.liveness = liveness;
    this.onGone = onGone;
    this.timer = clock.timer(this::review);
  }

  void onBacklog(ServerId peer) {
    if (backlogged.add(peer)) {
      timer.setWithin(REVIEW_NANOS);
    }
  }

  private void review() {
    for (ServerId peer : List.copyOf(backlogged)) {
      // No verdict follows if the peer was gone already when its answer was queued.
      boolean isGone = liveness.verdict(peer) == Liveness.Verdict.GONE;
      if (isGone) {
        onGone.accept(peer);
      }
      rpcStreams.forEach(peer, RpcStream::review);
      if (isGone || !rpcStreams.hasBacklog(peer)) {
        backlogged.remove(peer);
        if (monitored.remove(peer)) {
          liveness.release(peer);
        }
      } else {
        timer.setWithin(REVIEW_NANOS);
        if (monitored.add(peer)) {
          liveness.monitor(peer);
        }
      }
    }
  }
}
