package tessera.server.gateway.websocket;

import static tessera.server.gateway.connection.GatewayResources.MAX_WATCHES;
import static tessera.server.gateway.connection.GatewayResources.WATCH_BYTES;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Service;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.PendingCall;
import tessera.server.gateway.connection.ServiceBridge;

/**
 * One WebSocket's watches, at most one per board. The connection's event loop owns it.
 *
 * <p>A watch is cancelled here first, and events that are still in transit from the service's
 * thread are dropped as they arrive. So no event follows the answer to an unwatch, and the events
 * of a second watch of a board never mix with those of the first.
 */
public final class ConnectionWatches {

  private final ServiceBridge bridge;
  private final WebSocketSender sender;
  private final ConnectionMemoryBudget.Account account;
  private final Map<String, Subscription> byBoard = new HashMap<>();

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
    if (!account.hasRoomFor(WATCH_BYTES)) {
      sender.answer(ref, bridge.overloaded("this server has too many watches; try another"));
      return;
    }
    var subscription = new Subscription(ref, board);
    account.charge(WATCH_BYTES);
    byBoard.put(board, subscription);
    bridge.call(
        service -> subscription.start(service, after, local),
        ServiceBridge.unlessAnswered(subscription.pendingCall, subscription::refuse));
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
    account.release((long) byBoard.size() * WATCH_BYTES);
    byBoard.clear();
  }

  private final class Subscription {
    private final String ref;
    private final String board;
    private final PendingCall pendingCall = bridge.pendingCall(this::onExpired);
    private volatile boolean cancelled;

    // Owned by the service's thread.
    private Service.@Nullable Watch watch;
    private boolean answered;

    Subscription(String ref, String board) {
      this.ref = ref;
      this.board = board;
    }

    void start(Service service, OptionalLong after, boolean local) {
      if (!pendingCall.take()) {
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
        bridge.post(this::forget);
      } else if (cancelled) {
        bridge.thread().execute(this::stop);
      }
    }

    void forget() {
      if (byBoard.remove(board, this)) {
        account.release(WATCH_BYTES);
      }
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
      bridge.thread().execute(this::stop);
    }

    /**
     * Cancels the watch, but not before it is answered: the client must get an answer even for a
     * watch that it has cancelled.
     */
    private void stop() {
      if (answered && watch != null) {
        watch.cancel();
        watch = null;
      }
    }
  }
}
