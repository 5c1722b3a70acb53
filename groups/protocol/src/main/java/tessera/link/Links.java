package tessera.link;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.base.ServerId;

/** A server's links, as the layers above use them. */
public interface Links {
  /** Who shares the links. Each numbers its own streams. */
  enum Protocol {
    GROUP,
    ROUTING,
    PRESENCE,
    PROGRESS,
    BULLETIN
  }

  /** Holds what is to be sent on one stream, and gives it up only when the link has room. */
  interface Source {
    /**
     * The next message for {@code peer}, of any size up to {@link #MAX_MESSAGE_BYTES}, or null to
     * rest until the next {@link Channel#wake}. Never called from within a call to the links. The
     * array is not copied, so it must not change afterwards.
     */
    byte @Nullable [] poll(Member peer);
  }

  /** The sending end of one stream to one peer. An idle one costs only its own few fields. */
  interface Channel {
    /** Has the source polled once there is a session and room. Cheap to repeat. */
    void wake();

    /** As {@link #wake}, but ahead of the channels that were woken plainly. */
    void wakeUrgently();
  }

  /** Takes one protocol's messages. */
  interface Receiver {
    /**
     * A session with {@code peer} has begun, before any of its messages. Whatever was under way to
     * or from an earlier incarnation of that server is gone, and none will be heard from again.
     */
    void onSession(Member peer);

    /** The session has been idle, so what is kept for the peer may go. Channels stay good. */
    default void onDormant(ServerId peer) {}

    /**
     * The message is lent for the length of the call. A {@link MalformedException} from here is
     * counted, and the message dropped.
     */
    void onMessage(Member from, int stream, Decoder message);
  }

  int MAX_MESSAGE_BYTES = 1 << 20;

  void register(Protocol protocol, Receiver receiver);

  /** The peer's address need not be known yet. The link opens when the channel is first woken. */
  Channel channel(ServerId peer, Protocol protocol, int stream, Source source);

  /** A channel that gives each message a stream of its own, so that none waits for a lost one. */
  Channel unorderedChannel(ServerId peer, Protocol protocol, Source source);

  /** The incarnation of {@code peer} that the present session is with, if there is one. */
  @Nullable Member sessionWith(ServerId peer);
}
