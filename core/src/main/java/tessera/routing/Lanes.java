package tessera.routing;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.Links;

/** A server's {@link Lane}s, and which message takes which, so that bulk never delays an edit. */
final class Lanes {
  /** Edits and their answers, the asking half of reads, and the opening and closing of feeds. */
  static final int CALLS = 0;

  /** The answers to reads. */
  static final int BULK = 1;

  private static final int FIRST_FEED = 2;
  private static final int FEED_LANES = 4;

  /** Beyond this over all peers, only {@link #CALLS} has room. */
  private static final int MAX_QUEUED_BYTES = 48 << 20;

  /** Enough for one read of eight of the largest boards. */
  private static final int MAX_QUEUED_BYTES_FOR_CUTS = 128 << 20;

  private final Links links;
  private final Counter queuedBytes;
  private final Map<ServerId, @Nullable Lane[]> byPeer = new HashMap<>();

  Lanes(Links links, Metrics metrics) {
    this.links = links;
    this.queuedBytes =
        metrics.counter(
            "routing_queued_bytes", "Requests, answers and events that wait for a link");
  }

  /** The stream of a feed's events. One board's snapshot delays only a share of the others. */
  static int streamOf(long feed) {
    return FIRST_FEED + Math.floorMod(feed, FEED_LANES);
  }

  boolean hasRoom(ServerId peer, int stream) {
    return lane(peer, stream).hasRoom()
        && (stream == CALLS || queuedBytes.value() < MAX_QUEUED_BYTES);
  }

  /**
   * The copies for a read of several boards are made at one moment, and none can be asked for
   * again. If the first took the room of the second, that read would be refused every time.
   */
  boolean hasRoomForCut() {
    return queuedBytes.value() < MAX_QUEUED_BYTES_FOR_CUTS;
  }

  Lane.Parcel send(ServerId peer, int stream, Message message) {
    var out = new Encoder(256);
    Message.write(message, out);
    // A lost answer ends in a timeout, and lost events are followed by a Closed.
    boolean expendable = message instanceof Message.Tell || message instanceof Message.Publish;
    return lane(peer, stream).send(out.toBytes(), expendable);
  }

  @Nullable Message onFrame(ServerId peer, int stream, byte[] frame) {
    if (stream < 0 || stream >= FIRST_FEED + FEED_LANES) {
      throw new MalformedException("no lane has stream " + stream);
    }
    Decoder message = lane(peer, stream).onFrame(frame);
    return message == null ? null : Message.read(message);
  }

  void forEach(ServerId peer, Consumer<Lane> action) {
    @Nullable Lane[] lanes = byPeer.get(peer);
    if (lanes != null) {
      Arrays.stream(lanes).filter(Objects::nonNull).forEach(action);
    }
  }

  private Lane lane(ServerId peer, int stream) {
    @Nullable Lane[] lanes =
        byPeer.computeIfAbsent(peer, unused -> new Lane[FIRST_FEED + FEED_LANES]);
    Lane lane = lanes[stream];
    if (lane == null) {
      lane = new Lane(links, peer, stream, queuedBytes);
      lanes[stream] = lane;
    }
    return lane;
  }
}
