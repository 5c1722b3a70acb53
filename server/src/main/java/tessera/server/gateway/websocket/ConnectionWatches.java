package tessera.server.gateway.websocket;

import static tessera.server.gateway.connection.GatewayResources.MAX_WATCHES;
import static tessera.server.gateway.connection.GatewayResources.WATCH_BYTES;

import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EraId;
import tessera.api.Reply;
import tessera.api.Service;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.PendingCall;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.runtime.ServiceLane;

/**
 * One WebSocket's watches, at most one per board. The connection's event loop owns it.
 *
 * <p>A watch is cancelled here first, and the events that it has not begun to send are dropped. So
 * no event follows the answer to an unwatch, and the events of a second watch of a board never mix
 * with those of the first.
 */
public final class ConnectionWatches {
  /** The estimate for a watch includes a {@code ref} of this length. */
  private static final int USUAL_REF_CHARS = 32;

  private final BoardFeeds feeds;
  private final ServiceBridge bridge;
  private final WebSocketSender sender;
  private final ConnectionMemoryBudget.Account account;

  /** A hash table would keep its largest size, for which nothing is charged. */
  private final Map<String, Subscription> byBoard = new TreeMap<>();

  ConnectionWatches(
      BoardFeeds feeds, WebSocketSender sender, ConnectionMemoryBudget.Account account) {
    this.account = account;
    this.feeds = feeds;
    this.bridge = feeds.bridge;
    this.sender = sender;
  }

  Set<String> boards() {
    return byBoard.keySet();
  }

  void watch(String ref, String board, OptionalLong after, @Nullable EraId era, boolean local) {
    cancel(board);
    if (byBoard.size() >= MAX_WATCHES) {
      sender.answer(
          ref, bridge.overloaded("a connection carries " + MAX_WATCHES + " watches; open another"));
      return;
    }
    long bytes = (long) WATCH_BYTES + Math.max(0, ref.length() - USUAL_REF_CHARS);
    if (!account.hasRoomFor(bytes)) {
      sender.answer(ref, bridge.overloaded("this server has too many watches; try another"));
      return;
    }
    var subscription = new Subscription(ref, board, local, bytes);
    account.charge(bytes);
    byBoard.put(board, subscription);
    bridge.call(
        subscription.lane,
        service -> subscription.start(service, after, era),
        refusal -> {
          subscription.release();
          ServiceBridge.unlessAnswered(subscription.pendingCall, subscription::refuse)
              .accept(refusal);
        });
  }

  void cancel(String board) {
    Subscription subscription = byBoard.get(board);
    if (subscription != null) {
      subscription.forget();
      subscription.cancel();
    }
  }

  void cancelAll() {
    byBoard.values().forEach(Subscription::cancel);
    byBoard.clear();
  }

  private final class Subscription {
    private final String ref;
    private final String board;
    private final ServiceLane lane;
    private final PendingCall pendingCall = bridge.pendingCall(this::onExpired);
    private final AtomicLong charge;
    private final ServiceWatch source;
    private final FeedReader reader;
    private volatile boolean cancelled;

    /** Owned by the lane. */
    private boolean answered;

    Subscription(String ref, String board, boolean local, long bytes) {
      this.charge = new AtomicLong(bytes);
      this.ref = ref;
      this.board = board;
      this.lane = bridge.thread().laneFor(board);
      this.source = new ServiceWatch(feeds, lane, local, sender.unsent());
      this.reader = source.feed.firstReader(sender);
    }

    void start(Service service, OptionalLong after, @Nullable EraId era) {
      if (!pendingCall.take()) {
        release();
        return;
      }
      if (!sender.hasRoomForBoard()) {
        answer(sender.backlogged());
      } else {
        source.start(service, board, after, era, this::answer);
      }
    }

    private void answer(Reply reply) {
      answered = true;
      sender.postAnswer(ref, pendingCall, reply);
      if (!(reply.answer() instanceof Answer.Watching)) {
        release();
        bridge.post(this::forget);
      } else if (cancelled) {
        lane.execute(this::release);
      }
    }

    void forget() {
      byBoard.remove(board, this);
    }

    /**
     * Ends the charge when the service has let go of the watch, which may be well after a cancel.
     */
    void release() {
      account.release(charge.getAndSet(0));
    }

    void refuse(Reply refusal) {
      forget();
      sender.answer(ref, refusal);
    }

    private void onExpired(Reply refusal) {
      cancel();
      refuse(refusal);
    }

    void cancel() {
      cancelled = true;
      reader.cancel();
      lane.execute(this::releaseIfAnswered);
    }

    private void releaseIfAnswered() {
      if (answered) {
        release();
      }
    }
  }
}
