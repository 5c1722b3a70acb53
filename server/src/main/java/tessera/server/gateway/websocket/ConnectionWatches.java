package tessera.server.gateway.websocket;

import static tessera.server.gateway.connection.GatewayResources.MAX_WATCHES;
import static tessera.server.gateway.connection.GatewayResources.WATCH_BYTES;

import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Service;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.PendingCall;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.runtime.ServiceLane;

/**
 * One WebSocket's watches, at most one per board. The connection's event loop owns it.
 *
 * <p>A watch is cancelled here first, and events that are still in transit from the service's
 * thread are dropped as they arrive. So no event follows the answer to an unwatch, and the events
 * of a second watch of a board never mix with those of the first.
 */
public final class ConnectionWatches {
  /** The estimate for a watch includes a {@code ref} of this length. */
  private static final int USUAL_REF_CHARS = 32;

  private final ServiceBridge bridge;
  private final WebSocketSender sender;
  private final ConnectionMemoryBudget.Account account;

  /** A hash table would keep its largest size, for which nothing is charged. */
  private final Map<String, Subscription> byBoard = new TreeMap<>();

  ConnectionWatches(
      ServiceBridge bridge, WebSocketSender sender, ConnectionMemoryBudget.Account account) {
    this.account = account;
    this.bridge = bridge;
    this.sender = sender;
  }

  Set<String> boards() {
    return byBoard.keySet();
  }

  void watch(String ref, String board, OptionalLong after, boolean local) {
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
    var subscription = new Subscription(ref, board, bytes);
    account.charge(bytes);
    byBoard.put(board, subscription);
    bridge.call(
        subscription.lane,
        service -> subscription.start(service, after, local),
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
    private volatile boolean cancelled;

    // Owned by the lane.
    private Service.@Nullable Watch watch;
    private boolean answered;

    Subscription(String ref, String board, long bytes) {
      this.charge = new AtomicLong(bytes);
      this.ref = ref;
      this.board = board;
      this.lane = bridge.thread().laneFor(board);
    }

    void start(Service service, OptionalLong after, boolean local) {
      if (!pendingCall.take()) {
        release();
        return;
      }
      if (!sender.hasRoomForBoard()) {
        answer(sender.backlogged());
      } else {
        BooleanSupplier wanted = () -> !cancelled;
        watch =
            service.watch(
                board, after, local, this::answer, event -> sender.postEvent(event, wanted));
      }
    }

    private void answer(Reply reply) {
      answered = true;
      sender.postAnswer(ref, pendingCall, reply);
      if (!(reply.answer() instanceof Answer.Watching)) {
        release();
        bridge.post(this::forget);
      } else if (cancelled) {
        lane.execute(this::stop);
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
      lane.execute(this::stop);
    }

    /**
     * Cancels the watch, but not before it is answered: the client must get an answer even for a
     * watch that it has cancelled.
     */
    private void stop() {
      if (answered && watch != null) {
        watch.cancel();
        watch = null;
        release();
      }
    }
  }
}
