package tessera.server.gateway.websocket;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.Presence;
import tessera.api.Service;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.ResponseJson;

/**
 * The boards whose presence one WebSocket takes part in: from its first {@code presence} request
 * there, until it unwatches the board. Owned by the connection's loop.
 */
final class PresenceSubscriptions {
  static final int MAX_SEATS = 256;

  private final Channel channel;
  private final ServiceBridge bridge;
  private final WebSocketSender sender;
  private final Map<String, Place> byBoard = new HashMap<>();

  PresenceSubscriptions(Channel channel, ServiceBridge bridge, WebSocketSender sender) {
    this.channel = channel;
    this.bridge = bridge;
    this.sender = sender;
  }

  Set<String> boards() {
    return byBoard.keySet();
  }

  /** The answer says only that the request was sound: presence may be dropped at any step. */
  void announce(String ref, Presence presence, Set<String> watched) {
    String board = presence.board();
    if (!watched.contains(board)) {
      throw RequestDeniedException.malformed("presence is for watchers; first watch " + board);
    }
    if (byBoard.size() >= MAX_SEATS && !byBoard.containsKey(board)) {
      sender.answer(
          ref, bridge.overloaded("a connection has presence on " + MAX_SEATS + " boards"));
      return;
    }
    Place place = byBoard.computeIfAbsent(board, unused -> new Place());
    bridge.call(service -> place.announce(service, presence), refusal -> {});
    sender.ok(ref, json -> {});
  }

  void leave(String board) {
    Place place = byBoard.remove(board);
    if (place != null) {
      place.leave();
    }
  }

  void leaveAll() {
    byBoard.values().forEach(Place::leave);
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

  private final class Place {
    private volatile boolean left;

    /** Owned by the service's thread. */
    private Presence.@Nullable Participant participant;

    void announce(Service service, Presence presence) {
      // Leaving overtakes the calls that wait in the queue.
      if (!left) {
        if (participant == null) {
          participant = service.join(presence.board(), this::onPresence);
        }
        participant.announce(presence);
      }
    }

    /** A client that is behind gets no cursors, so that they never make it too slow for edits. */
    private void onPresence(Presence presence) {
      if (channel.isWritable() && sender.hasRoomForBoard()) {
        byte[] data = presence.dataJson();
        long bytes = ResponseJson.ENVELOPE_BYTES + (data == null ? 0L : data.length);
        sender.post(bytes, () -> !left, () -> bridge.encode(json -> write(json, presence)));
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
              });
    }
  }
}
