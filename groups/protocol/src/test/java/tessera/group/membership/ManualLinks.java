package tessera.group.membership;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;

/** Links that begin a session, build a message or receive one only when the test says so. */
final class ManualLinks implements Links {
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Message(Protocol protocol, int stream, byte[] bytes) {}

  private final Map<Protocol, Receiver> receivers = new EnumMap<>(Protocol.class);
  private final Map<ServerId, Member> sessions = new HashMap<>();
  private final List<ManualChannel> channels = new ArrayList<>();

  void beginSession(Member peer) {
    sessions.put(peer.server(), peer);
    receivers.values().forEach(receiver -> receiver.onSession(peer));
  }

  /** Builds the next message for the peer, or returns null if no woken channel has one. */
  @Nullable Message poll(Member peer) {
    for (int i = 0; i < channels.size(); i++) { // A source may open another channel.
      ManualChannel channel = channels.get(i);
      if (channel.isWoken && channel.peer.equals(peer.server())) {
        var out = new Encoder();
        if (channel.source.poll(peer, out)) {
          return new Message(channel.protocol, channel.stream, out.toBytes());
        }
        channel.isWoken = false;
      }
    }
    return null;
  }

  void receive(Member from, Message message) {
    requireNonNull(receivers.get(message.protocol()))
        .onMessage(from, message.stream(), new Decoder(message.bytes()));
  }

  @Override
  public void register(Protocol protocol, Receiver receiver) {
    receivers.put(protocol, receiver);
  }

  @Override
  public Channel channel(ServerId peer, Protocol protocol, int stream, Source source) {
    var channel = new ManualChannel(peer, protocol, stream, source);
    channels.add(channel);
    return channel;
  }

  @Override
  public Channel unorderedChannel(ServerId peer, Protocol protocol, Source source) {
    return channel(peer, protocol, 0, source);
  }

  @Override
  public @Nullable Member sessionWith(ServerId peer) {
    return sessions.get(peer);
  }

  private static final class ManualChannel implements Channel {
    final ServerId peer;
    final Protocol protocol;
    final int stream;
    final Source source;
    boolean isWoken;

    ManualChannel(ServerId peer, Protocol protocol, int stream, Source source) {
      this.peer = peer;
      this.protocol = protocol;
      this.stream = stream;
      this.source = source;
    }

    @Override
    public void wake() {
      isWoken = true;
    }

    @Override
    public void wakeUrgently() {
      wake();
    }
  }
}
