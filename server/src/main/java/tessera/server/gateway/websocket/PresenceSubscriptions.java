package tessera.server.gateway.websocket;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.Presence;
import tessera.api.Service;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.RequestCharge;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.ResponseJson;

/**
 * The boards in whose presence one WebSocket participates. It joins with its first {@code presence}
 * request for a board, and leaves when it unwatches the board. The connection's event loop owns it.
 */
final class PresenceSubscriptions {
  static final int MAX_BOARDS = 256;

  /** The service keeps the latest announcement of each subscription. */
  private static final int SUBSCRIPTION_BYTES =
      GatewayResources.WATCH_BYTES + Presence.MAX_DATA_BYTES;

  private final Channel channel;
  private final ServiceBridge bridge;
  private final WebSocketSender sender;
  private final ConnectionMemoryBudget.Account account;
  private final Map<String, Subscription> byBoard = new HashMap<>();

  PresenceSubscriptions(
      Channel channel,
      ServiceBridge bridge,
      WebSocketSender sender,
      ConnectionMemoryBudget.Account account) {
    this.account = account;
    this.channel = channel;
    this.bridge = bridge;
    this.sender = sender;
  }

  Set<String> boards() {
    return byBoard.keySet();
  }

  /** The answer says only that the request was valid, since presence may be dropped at any step. */
  void announce(String ref, Presence presence, Set<String> watched, RequestCharge charge) {
    String board = presence.board();
    if (!watched.contains(board)) {
      throw RequestDeniedException.malformed("presence is for watchers; first watch " + board);
    }
    if (byBoard.size() >= MAX_BOARDS && !byBoard.containsKey(board)) {
      sender.answer(
          ref, bridge.overloaded("a connection has presence on " + MAX_BOARDS + " boards"));
      return;
    }
    if (!byBoard.containsKey(board)) {
      if (!account.hasRoomFor(SUBSCRIPTION_BYTES)) {
        sender.answer(ref, bridge.overloaded("this server has too many watches; try another"));
        return;
      }
      account.charge(SUBSCRIPTION_BYTES);
    }
    Subscription subscription = byBoard.computeIfAbsent(board, unused -> new Subscription());
    bridge.tell(service -> subscription.announce(service, presence), charge);
    sender.ok(ref, json -> {});
  }

  void leave(String board) {
    Subscription subscription = byBoard.remove(board);
    if (subscription != null) {
      subscription.leave();
    }
  }

  void leaveAll() {
    byBoard.values().forEach(Subscription::leave);
    byBoard.clear();
  }

  private static void write(JsonWriter json, Presence presence) {
    json.field("type", "presence").field("board", presence.board());
    json.field("subject", presence.subject()).field("client", presence.client());
    byte[] data = presence.dataJson();
    if (data == null) {
      json.name("data").literal("null");
    } else {
      json.rawField("data", data);
    }
  }

  private final class Subscription {
    private volatile boolean left;

    /** Owned by the service's thread. */
    private Presence.@Nullable Participant participant;

    void announce(Service service, Presence presence) {
      // A leave can overtake announcements that are still in the queue.
      if (!left) {
        if (participant == null) {
          participant = service.join(presence.board(), this::onPresence);
        }
        participant.announce(presence);
      }
    }

    /**
     * Drops presence for a client that is behind, so that presence never makes it too slow for
     * edits.
     */
    private void onPresence(Presence presence) {
      if (channel.isWritable() && sender.hasRoomForBoard()) {
        byte[] data = presence.dataJson();
        long bytes = ResponseJson.ENVELOPE_BYTES + (data == null ? 0L : data.length);
        sender.post(
            bytes, () -> !left, () -> bridge.writer().object(json -> write(json, presence)));
      }
    }

    void leave() {
      left = true;
      bridge
          .thread()
          .execute(
              () -> {
                if (participant != null) {
                  participant.leave();
                }
                account.release(SUBSCRIPTION_BYTES);
              });
    }
  }
}
