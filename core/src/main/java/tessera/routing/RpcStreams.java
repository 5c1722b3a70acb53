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

/**
 * A server's {@link RpcStream}s, and which message takes which, so that bulk never delays an edit.
 */
final class RpcStreams {
  /** Edits and their answers, the asking half of reads, and the opening and closing of feeds. */
  static final int CALLS = 0;

  /** The answers to reads. */
  static final int BULK = 1;

  private static final int FIRST_FEED = 2;
  private static final int FEED_LANES = 4;

  /**
   * Beyond this over all peers, a lane other than {@link #CALLS} has room only within its share.
   */
  private static final int EASY_BYTES = 6 << 20;

  private static final int SHARE_BYTES = 64 << 10;

  /**
   * All that is offered keeps to this, which has room for the largest board beside the easy part.
   */
  static final int MAX_QUEUED_BYTES = 24 << 20;

  /** Enough for one read of eight of the largest boards. */
  private static final int MAX_QUEUED_BYTES_FOR_CUTS = 128 << 20;

  private final Links links;
  private final Counter queuedBytes;
  private final Counter outsizeBytes;
  private final Map<ServerId, @Nullable RpcStream[]> byPeer = new HashMap<>();

  RpcStreams(Links links, Metrics metrics) {
    this.links = links;
    this.queuedBytes =
        metrics.counter(
            "routing_queued_bytes", "Requests, answers and events that wait for a link");
    this.outsizeBytes =
        metrics.counter(
            "routing_outsize_bytes",
            "Copies for reads of several boards, and outsize snapshots, that wait for a link");
  }

  /** The stream of a feed's events. One board's snapshot delays only a share of the others. */
  static int streamOf(long feed) {
    return FIRST_FEED + Math.floorMod(feed, FEED_LANES);
  }

  /** Queues a message if there is room, and otherwise returns null. */
  RpcStream.@Nullable QueuedMessage offer(ServerId peer, int stream, RpcMessage message) {
    RpcStream rpcStream = lane(peer, stream);
    long queued = queuedBytes.value();
    if (!rpcStream.hasRoom()
        || (queued >= EASY_BYTES && stream != CALLS && rpcStream.queuedBytes() >= SHARE_BYTES)) {
      return null;
    }
    byte[] bytes = encode(message);
    if (bytes.length > MAX_QUEUED_BYTES - EASY_BYTES) {
      // The whole directory of a large fleet. It might never fit, so one at a time goes beside.
      return outsizeBytes.value() == 0
          ? rpcStream.send(bytes, isExpendable(message), outsizeBytes)
          : null;
    }
    return queued + bytes.length <= MAX_QUEUED_BYTES
        ? rpcStream.send(bytes, isExpendable(message), queuedBytes)
        : null;
  }

  /**
   * The copies for a read of several boards are made at one moment, and none can be asked for
   * again. If the first took the room of the second, that read would be refused every time.
   */
  RpcStream.@Nullable QueuedMessage offerForCut(ServerId peer, RpcMessage message) {
    return outsizeBytes.value() < MAX_QUEUED_BYTES_FOR_CUTS
        ? lane(peer, BULK).send(encode(message), isExpendable(message), outsizeBytes)
        : null;
  }

  /** For the few bytes that open or close a feed, which must not be lost. */
  void send(ServerId peer, int stream, RpcMessage message) {
    lane(peer, stream).send(encode(message), false, queuedBytes);
  }

  private static byte[] encode(RpcMessage message) {
    var out = new Encoder(256);
    RpcMessage.write(message, out);
    return out.toBytes();
  }

  /** A lost answer ends in a timeout, and lost events are followed by a Closed. */
  private static boolean isExpendable(RpcMessage message) {
    return message instanceof RpcMessage.Response || message instanceof RpcMessage.Publish;
  }

  @Nullable RpcMessage onFrame(ServerId peer, int stream, byte[] frame) {
    if (stream < 0 || stream >= FIRST_FEED + FEED_LANES) {
      throw new MalformedException("no lane has stream " + stream);
    }
    Decoder message = lane(peer, stream).onFrame(frame);
    return message == null ? null : RpcMessage.read(message);
  }

  void forEach(ServerId peer, Consumer<RpcStream> action) {
    @Nullable RpcStream[] lanes = byPeer.get(peer);
    if (lanes != null) {
      Arrays.stream(lanes).filter(Objects::nonNull).forEach(action);
    }
  }

  void forgetIfIdle(ServerId peer) {
    @Nullable RpcStream[] lanes = byPeer.get(peer);
    if (lanes != null
        && Arrays.stream(lanes).allMatch(rpcStream -> rpcStream == null || rpcStream.isIdle())) {
      byPeer.remove(peer);
    }
  }

  private RpcStream lane(ServerId peer, int stream) {
    @Nullable RpcStream[] lanes =
        byPeer.computeIfAbsent(peer, unused -> new RpcStream[FIRST_FEED + FEED_LANES]);
    RpcStream rpcStream = lanes[stream];
    if (rpcStream == null) {
      rpcStream = new RpcStream(links, peer, stream);
      lanes[stream] = rpcStream;
    }
    return rpcStream;
  }
}
