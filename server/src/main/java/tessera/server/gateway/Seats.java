package tessera.server.gateway;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.api.Presence;
import tessera.api.Service;

/**
 * The boards whose presence one WebSocket takes part in: from its first {@code presence} request
 * there, until it unwatches the board. Owned by the connection's loop.
 */
final class Seats {
  static final int MAX_SEATS = 256;

  private final Channel channel;
  private final Desk desk;
  private final Sender sender;
  private final Map<String, Place> byBoard = new HashMap<>();

  Seats(Channel channel, Desk desk, Sender sender) {
    this.channel = channel;
    this.desk = desk;
    this.sender = sender;
  }

  Set<String> boards() {
    return byBoard.keySet();
  }

  /** The answer says only that the request was sound: presence may be dropped at any step. */
  void announce(String ref, Presence presence, Set<String> watched) {
    String board = presence.board();
    if (!watched.contains(board)) {
      throw Denial.malformed("presence is for watchers; first watch " + board);
    }
    if (byBoard.size() >= MAX_SEATS && !byBoard.containsKey(board)) {
      sender.answer(ref, desk.overloaded("a connection has presence on " + MAX_SEATS + " boards"));
      return;
    }
    Place place = byBoard.computeIfAbsent(board, unused -> new Place());
    desk.call(service -> place.announce(service, presence), refusal -> {});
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
    private Presence.@Nullable Seat seat;

    void announce(Service service, Presence presence) {
      // Leaving overtakes the calls that wait in the queue.
      if (!left) {
        if (seat == null) {
          seat = service.join(presence.board(), this::onPresence);
        }
        seat.announce(presence);
      }
    }

    /** A client that is behind gets no cursors, so that they never make it too slow for edits. */
    private void onPresence(Presence presence) {
      if (channel.isWritable() && sender.hasRoomForBoard()) {
        byte[] data = presence.dataJson();
        long bytes = Wire.ENVELOPE_BYTES + (data == null ? 0L : data.length);
        sender.post(bytes, () -> !left, () -> desk.encode(json -> write(json, presence)));
      }
    }

    void leave() {
      left = true;
      desk.thread()
          .execute(
              () -> {
                if (seat != null) {
                  seat.leave();
                }
              });
    }
  }
}
