package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/** Reliable, encrypted message streams to other servers, as the layers above use them. */
public interface Links {
  /** The protocols that share the links. Each numbers its own streams. */
  enum Protocol {
    GROUP,
    ROUTING,
    PRESENCE,
    PROGRESS,
    MEMBERSHIP_BATCH,
    AUDIT,
    CREATION,
    LANES
  }

  /**
   * Supplies the messages for one stream. The link polls it only when it has room, which provides
   * backpressure.
   */
  interface Source {
    /**
     * Writes the next message for {@code peer}, of at most {@link #MAX_MESSAGE_BYTES}, or returns
     * false to stop being polled until the next {@link Channel#wake}. It is never called from
     * within a call to the links.
     *
     * @param out is empty, and valid only during the call
     */
    boolean poll(Member peer, Encoder out);

    /** Adapts a supplier of encoded messages, which returns null when it has none. */
    static Source of(Supplier<byte @Nullable []> messages) {
      return (peer, out) -> {
        byte[] message = messages.get();
        if (message != null) {
          out.raw(message, 0, message.length);
        }
        return message != null;
      };
    }
  }

  /** The sending end of one stream to one peer. An idle one costs only its own few fields. */
  interface Channel {
    /**
     * Asks the link to poll the source once there is a session and room. Repeated calls are cheap.
     */
    void wake();

    /** Like {@link #wake}, but this channel is served before those woken with normal priority. */
    void wakeUrgently();

    /**
     * Like {@link #wake}, for a message that nobody is waiting for. It is piggybacked on the next
     * datagram to the peer, and causes one only after {@link #MAX_LAZY_NANOS}.
     */
    default void wakeLazily() {
      wake();
    }

    /** See {@link tessera.base.Prefetch}. */
    default int prefetch() {
      return 0;
    }
  }

  /** Receives one protocol's messages. */
  interface Receiver {
    /**
     * Called when a session with {@code peer} begins, before any of its messages. Messages in
     * transit to or from an earlier incarnation of that server are discarded, and no earlier
     * incarnation is heard from again.
     */
    void onSession(Member peer);

    /**
     * Called when the session has been idle, so that state for the peer can be freed. Channels
     * remain valid.
     */
    default void onDormant(ServerId peer) {}

    /**
     * Handles a message, whose bytes are valid only during the call. If this throws {@link
     * MalformedException}, the message is counted and dropped.
     */
    void onMessage(Member from, int stream, Decoder message);
  }

  int MAX_MESSAGE_BYTES = 1 << 20;

  /** How long an ack or a lazy message waits for a datagram that is sent for another reason. */
  long MAX_LAZY_NANOS = MILLISECONDS.toNanos(50);

  void register(Protocol protocol, Receiver receiver);

  /**
   * Creates an ordered channel. The peer's address need not be known yet, since the link opens when
   * the channel is first woken.
   */
  Channel channel(ServerId peer, Protocol protocol, int stream, Source source);

  /**
   * Creates a channel that sends each message on its own stream, which avoids head-of-line blocking
   * after a loss.
   */
  Channel unorderedChannel(ServerId peer, Protocol protocol, Source source);

  /**
   * Returns the incarnation of {@code peer} in the current session, or null if there is no session.
   */
  @Nullable Member sessionWith(ServerId peer);

  default Distance distanceTo(ServerId peer) {
    return Distance.UNKNOWN;
  }

  /** Returns the smoothed round trip to the peer, or 0 if it has no link. */
  default long roundTripNanosTo(ServerId peer) {
    return 0;
  }

  /** Returns whether this node's process is known to have no lane with that number. */
  default boolean lacksLane(int lane) {
    return false;
  }

  /** Returns this node's part of a limit on a whole server's queues, which its lanes divide. */
  default long partOf(long serverBytes) {
    return serverBytes;
  }
}
