package tessera.routing;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.base.CopyRoom;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.Links;

/**
 * Holds a server's {@link RpcStream}s and bounds their memory. Each kind of message has its own
 * streams, so that bulk data never delays an edit.
 */
final class RpcStreams {
  /**
   * The stream for edits and their answers, read requests, and requests to open and close feeds.
   */
  static final int CALLS = 0;

  /** The stream for the answers to reads. */
  static final int BULK = 1;

  private static final int FIRST_FEED = 2;
  private static final int FEED_STREAMS = 4;

  /**
   * The stream for the pages of a history's copy, behind which no client should wait. Only servers
   * of format 13 ask for those, and know this stream.
   */
  private static final int COPIES = FIRST_FEED + FEED_STREAMS;

  private static final int STREAMS = COPIES + 1;

  /**
   * Once this much is queued over all peers, a stream other than {@link #CALLS} may queue only up
   * to {@link #SHARE_BYTES}.
   */
  private static final int SOFT_LIMIT_BYTES = 6 << 20;

  private static final int SHARE_BYTES = 64 << 10;

  /** Only small edits get this much more, or one user's large ones would shut them out. */
  private static final int RESERVE_BYTES = 1 << 20;

  /**
   * The hard limit for {@link #offer}. It leaves room for the largest board on top of the soft
   * limit.
   */
  static final int MAX_QUEUED_BYTES = 24 << 20;

  /** Enough for one read of eight of the largest boards. */
  private static final int MAX_QUEUED_BYTES_FOR_CUTS = 128 << 20;

  /** A larger snapshot needs room among the copies of the whole server. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final CopyRoom.Purpose OUTGOING = CopyRoom.Purpose.rationed("outgoing states");
  private static final CopyRoom.Purpose INCOMING = CopyRoom.Purpose.rationed("incoming states");
  private static final CopyRoom.Purpose CUTS = new CopyRoom.Purpose("outgoing cuts", 0);
  private static final CopyRoom.Purpose INCOMING_CUTS = new CopyRoom.Purpose("incoming cuts", 1);

  /** Feeds are numbered from 1, so every build ignores a message about this one. */
  private static final long NO_FEED = 0;

  private final Links links;
  private final CopyRoom copyRoom;
  private final long maxSmallBytes;
  private long smallBytes;
  private final Counter queuedBytes;
  private final Counter outsizeBytes;
  private final Map<ServerId, @Nullable RpcStream[]> byPeer = new HashMap<>();

  private Consumer<ServerId> backlogListener = peer -> {};
  private BiPredicate<ServerId, Long> isCallForCut = (peer, call) -> false;

  RpcStreams(Links links, ServerHeap heap, Metrics metrics) {
    this.copyRoom = heap.copyRoom();
    this.maxSmallBytes = heap.scaledToLane(MAX_QUEUED_BYTES);
    this.links = links;
    this.queuedBytes =
        metrics.counter(
            "routing_queued_bytes", "Requests, answers and events that wait for a link");
    this.outsizeBytes =
        metrics.counter(
            "routing_outsize_bytes",
            "Copies for reads of several boards, and outsize snapshots, that wait for a link");
  }

  /**
   * Returns the stream for a feed's events. Feeds are spread over several streams, so that one
   * board's snapshot delays only some of the others.
   */
  static int streamOf(long feed) {
    return FIRST_FEED + Math.floorMod(feed, FEED_STREAMS);
  }

  /** Returns the stream for the answer to a read. */
  static int streamOf(Answer read) {
    return read instanceof Answer.PackedEdits ? COPIES : BULK;
  }

  /** Queues a message if there is room, and otherwise returns null. */
  RpcStream.@Nullable QueuedMessage offer(ServerId peer, int stream, RpcMessage message) {
    RpcStream rpcStream = streamTo(peer, stream);
    long queued = queuedBytes.value();
    if (!(rpcStream.hasRoom() || mayUseReserve(rpcStream, message))
        || (queued >= links.partOf(SOFT_LIMIT_BYTES)
            && stream != CALLS
            && rpcStream.queuedBytes() >= SHARE_BYTES)) {
      return null;
    }
    // Thousands of reads may be refused in one turn, and none should copy a board to find that out.
    long leastBytes = leastBytesOf(message);
    if (leastBytes > MAX_QUEUED_BYTES - SOFT_LIMIT_BYTES
        ? outsizeBytes.value() > 0
        : queued + leastBytes > MAX_QUEUED_BYTES) {
      return null;
    }
    CopyRoom.Claim room = claimFor(leastBytes, OUTGOING);
    if (!room.tryHold(leastBytes)) {
      return null;
    }
    byte[] bytes = encode(message);
    // An outsize message is the whole directory of a large fleet. It might never fit within the
    // limit, so one at a time is queued outside it.
    boolean isOutsize = bytes.length > MAX_QUEUED_BYTES - SOFT_LIMIT_BYTES;
    boolean fits =
        isOutsize ? outsizeBytes.value() == 0 : queued + bytes.length <= MAX_QUEUED_BYTES;
    if (fits && room.tryHold(bytes.length)) {
      if (stream != CALLS && rpcStream.queuedBytes() + bytes.length > SHARE_BYTES) {
        backlogListener.accept(peer);
      }
      return rpcStream.send(
          bytes, isExpendable(message), isOutsize ? outsizeBytes : queuedBytes, room);
    }
    room.release();
    return null;
  }

  private static boolean mayUseReserve(RpcStream stream, RpcMessage message) {
    return stream.queuedBytes() < RpcStream.MAX_QUEUED_BYTES + RESERVE_BYTES
        && message instanceof RpcMessage.Call call
        && call.request() instanceof Request.Edit edit
        && edit.opsBytes() <= ParsingPacer.SMALL_BYTES;
  }

  /**
   * Queues one board's snapshot for a read of several boards, under a separate limit. The snapshots
   * are taken at one moment, and none can be requested again. If the first used up the room for the
   * second, that read would be refused every time.
   */
  RpcStream.@Nullable QueuedMessage offerForCut(ServerId peer, RpcMessage message) {
    long leastBytes = leastBytesOf(message);
    CopyRoom.Claim room = claimFor(leastBytes, CUTS);
    if (streamTo(peer, BULK).queuedBytes() + leastBytes > SHARE_BYTES) {
      backlogListener.accept(peer);
    }
    return outsizeBytes.value() < MAX_QUEUED_BYTES_FOR_CUTS && room.tryHold(leastBytes)
        ? streamTo(peer, BULK).send(encode(message), isExpendable(message), outsizeBytes, room)
        : null;
  }

  private CopyRoom.Claim claimFor(long leastBytes, CopyRoom.Purpose purpose) {
    return leastBytes > SMALL_BYTES ? copyRoom.claim(purpose) : new SmallClaim();
  }

  /** Edits, events and small snapshots have a room of their own, which copies cannot take. */
  private final class SmallClaim implements CopyRoom.Claim {
    private long held;

    @Override
    public boolean tryHold(long bytes) {
      boolean fits = smallBytes == held || smallBytes - held + bytes <= maxSmallBytes;
      hold(fits ? bytes : held);
      return fits;
    }

    @Override
    public void hold(long bytes) {
      smallBytes += bytes - held;
      held = bytes;
    }
  }

  /**
   * Queues a message regardless of the limits. It is for the small messages that open or close a
   * feed, which must not be lost.
   */
  RpcStream.QueuedMessage send(ServerId peer, int stream, RpcMessage message) {
    return streamTo(peer, stream).send(encode(message), false, queuedBytes);
  }

  private static long leastBytesOf(RpcMessage message) {
    Event event = null;
    if (message instanceof RpcMessage.Publish publish) {
      event = publish.event();
    } else if (message instanceof RpcMessage.Response response
        && response.reply().answer() instanceof Answer.Found found) {
      event = found.snapshot();
    } else if (message instanceof RpcMessage.Response response
        && response.reply().answer() instanceof Answer.Past past) {
      return past.stateJson().length;
    }
    if (event instanceof Event.Snapshot snapshot) {
      return snapshot.stateJson().length + bytesOf(snapshot.pending());
    }
    return event instanceof Event.Pending holds ? bytesOf(holds.pending()) : 0;
  }

  private static long bytesOf(List<Event.Held> pending) {
    long bytes = 0;
    for (Event.Held held : pending) {
      bytes += held.opsJson().length;
    }
    return bytes;
  }

  private static byte[] encode(RpcMessage message) {
    var out = new Encoder(256 + (int) leastBytesOf(message));
    RpcMessage.write(message, out);
    return out.toBytes();
  }

  /**
   * Returns whether a message may be dropped. A lost answer ends in a timeout, and lost events are
   * followed by a {@code Closed}.
   */
  private static boolean isExpendable(RpcMessage message) {
    return message instanceof RpcMessage.Response || message instanceof RpcMessage.Publish;
  }

  @Nullable RpcMessage onFrame(ServerId peer, int stream, byte[] frame) {
    if (stream < 0 || stream >= STREAMS) {
      throw new MalformedException("no lane has stream " + stream);
    }
    RpcStream rpcStream = streamTo(peer, stream);
    Decoder message = rpcStream.onFrame(frame);
    if (message == null) {
      return null;
    }
    return rpcStream.wasCutShort() ? refuse(peer, message) : RpcMessage.read(message);
  }

  /** Returns what the peer would have sent in place of this message if it had lacked the room. */
  private RpcMessage refuse(ServerId peer, Decoder start) {
    RpcMessage.Kind kind = RpcMessage.Kind.read(start);
    long number = start.number();
    if (kind == RpcMessage.Kind.TELL) {
      Answer refusal = RoutingRefusals.overloaded("this server's heap has no room for the answer");
      return new RpcMessage.Response(number, new Reply(refusal, null));
    } else if (kind != RpcMessage.Kind.PUBLISH) {
      throw new MalformedException("too long a message of kind " + kind);
    }
    send(peer, CALLS, new RpcMessage.Unsubscribe(number));
    return new RpcMessage.Closed(number);
  }

  private CopyRoom.Claim claimForArrival(ServerId peer, Decoder start) {
    backlogListener.accept(peer);
    boolean isForCut =
        RpcMessage.Kind.read(start) == RpcMessage.Kind.TELL
            && isCallForCut.test(peer, start.number());
    return copyRoom.claim(isForCut ? INCOMING_CUTS : INCOMING);
  }

  /** Sets what tells whether a call to a peer is for a read of several boards. */
  void setCallsForCuts(BiPredicate<ServerId, Long> test) {
    isCallForCut = test;
  }

  /** Sets who is told when a peer may be about to have {@linkplain #hasBacklog a backlog}. */
  void setBacklogListener(Consumer<ServerId> listener) {
    backlogListener = listener;
  }

  /**
   * Returns whether a stream of answers or events to the peer has more than its share queued, or a
   * large message from it is arriving.
   */
  boolean hasBacklog(ServerId peer) {
    @Nullable RpcStream[] streams = byPeer.get(peer);
    return streams != null
        && Arrays.stream(streams, BULK, streams.length)
            .anyMatch(
                it -> it != null && (it.queuedBytes() > SHARE_BYTES || it.holdsRoomForArrival()));
  }

  /**
   * Drops what a peer that is gone can do without. If it was only paused, it keeps the start of a
   * dropped message, and its room, until the stream has another. So one is sent.
   */
  void shed(ServerId peer) {
    forEach(
        peer,
        rpcStream -> {
          if (rpcStream.shed()) {
            rpcStream.send(encode(new RpcMessage.Unsubscribe(NO_FEED)), false, queuedBytes);
          }
        });
  }

  void forEach(ServerId peer, Consumer<RpcStream> action) {
    @Nullable RpcStream[] streams = byPeer.get(peer);
    if (streams != null) {
      Arrays.stream(streams).filter(Objects::nonNull).forEach(action);
    }
  }

  void forgetIfIdle(ServerId peer) {
    @Nullable RpcStream[] streams = byPeer.get(peer);
    if (streams != null
        && Arrays.stream(streams).allMatch(rpcStream -> rpcStream == null || rpcStream.isIdle())) {
      byPeer.remove(peer);
    }
  }

  private RpcStream streamTo(ServerId peer, int stream) {
    @Nullable RpcStream[] streams = byPeer.computeIfAbsent(peer, unused -> new RpcStream[STREAMS]);
    RpcStream rpcStream = streams[stream];
    if (rpcStream == null) {
      rpcStream = new RpcStream(links, peer, stream, start -> claimForArrival(peer, start));
      streams[stream] = rpcStream;
    }
    return rpcStream;
  }
}
