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
 * One WebSocket's watches, at most one a board. Owned by the connection's loop.
 *
 * <p>A watch is cancelled here first, and events that are still on their way from the service's
 * thread are dropped as they arrive. That is why none follows the answer to an unwatch, and why a
 * second watch of a board never mixes with the first.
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
        ServiceBridge.unlessAnswered(subscription.ticket, subscription::refuse));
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
    private final PendingCall ticket = bridge.ticket(this::onExpired);
    private volatile boolean cancelled;

    // Owned by the service's thread.
    private Service.@Nullable Watch watch;
    private boolean answered;

    Subscription(String ref, String board) {
      this.ref = ref;
      this.board = board;
    }

    void start(Service service, OptionalLong after, boolean local) {
      if (!ticket.take()) {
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
      sender.postAnswer(ref, ticket, reply);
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

    /** Not before the answer, which the client is owed even for a watch that it has given up. */
    private void stop() {
      if (answered && watch != null) {
        watch.cancel();
        watch = null;
      }
    }
  }
}
