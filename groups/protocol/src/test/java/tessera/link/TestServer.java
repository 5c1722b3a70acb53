package tessera.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tessera.base.ActiveFormat;
import tessera.base.Address;
import tessera.base.Build;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.Links.Channel;
import tessera.link.Links.Protocol;
import tessera.link.TestNetwork.Datagram;
import tessera.runtime.Clock;
import tessera.runtime.Network;

/** One incarnation on a {@link TestNetwork}: its links, and a record of all that they delivered. */
public final class TestServer {
  /** A delivered message. */
  public record Received(Member from, int stream, byte[] message) {}

  private record Stream(ServerId peer, int number) {}

  private record Backlog(ArrayDeque<byte[]> messages, Channel channel) {}

  public final ServerId id;
  public final Member member;
  public final Address address;
  public final Clock clock = new Clock();
  public final Metrics metrics = new Metrics();
  public final DatagramLinks links;
  public final List<Member> sessions = new ArrayList<>();
  final List<String> stops = new ArrayList<>();
  public final List<Received> received = new ArrayList<>();
  public long wallOffsetMillis;
  public boolean paused;

  private final TestNetwork network;
  private final long startNanos;
  private final ArrayDeque<Datagram> socket = new ArrayDeque<>();
  private final Map<Stream, Backlog> backlogs = new HashMap<>();

  TestServer(String name, Address address, byte[] secret, TestNetwork network) {
    this.id = new ServerId(name);
    this.member = new Member(id, network.random.nextLong() | 1);
    this.address = address;
    this.network = network;
    this.startNanos = network.nanos();
    this.links =
        new DatagramLinks(
            member,
            address,
            secret,
            new Network() {
              @Override
              public void send(Address to, byte[] bytes) {
                network.send(new Datagram(address, to, bytes));
              }

              @Override
              public boolean mayCarryJumbo(Address to) {
                return network.hasJumboFrames;
              }

              @Override
              public boolean admitsProbe(Object stream, int bytes) {
                return network.admitsProbes;
              }
            },
            clock,
            new Random(network.random.nextLong()),
            metrics);
    links.register(Protocol.GROUP, new Recorder());
  }

  public void useFormat(int number) {
    var format = new ActiveFormat(Build.named("test"), stops::add);
    format.raiseTo(number);
    links.useFormat(format);
  }

  /** Queues a message for the link to poll, and returns the woken channel. */
  public Channel send(TestServer to, int stream, byte[] message) {
    Channel channel = queue(to, stream, message);
    channel.wake();
    return channel;
  }

  /** Queues a message, and returns its channel without waking it. */
  Channel queue(TestServer to, int stream, byte[] message) {
    Backlog backlog =
        backlogs.computeIfAbsent(
            new Stream(to.id, stream),
            unused -> {
              var messages = new ArrayDeque<byte[]>();
              return new Backlog(
                  messages,
                  links.channel(to.id, Protocol.GROUP, stream, Links.Source.of(messages::poll)));
            });
    backlog.messages().add(message);
    return backlog.channel();
  }

  /** Starts a stream that always has another message. */
  public Channel flood(TestServer to, int stream, int messageBytes) {
    byte[] message = new byte[messageBytes];
    Channel channel = links.channel(to.id, Protocol.GROUP, stream, Links.Source.of(() -> message));
    channel.wake();
    return channel;
  }

  public List<byte[]> receivedOn(int stream) {
    return received.stream().filter(r -> r.stream() == stream).map(Received::message).toList();
  }

  public long bytesOn(int stream) {
    return receivedOn(stream).stream().mapToLong(message -> message.length).sum();
  }

  public long metric(String name) {
    var metric = metrics.all().stream().filter(m -> m.name().equals(name)).findAny();
    return metric.orElseThrow().value().getAsLong();
  }

  void enqueue(Datagram datagram) {
    socket.add(datagram);
  }

  /** Runs one turn, and returns the network time at which the next one is needed. */
  long turn() {
    if (paused) {
      return Clock.NEVER;
    }
    clock.advance(
        network.nanos() - startNanos, NANOSECONDS.toMillis(network.nanos()) + wallOffsetMillis);
    // Timers run first, which is the worst order for a server that resumes after a pause.
    clock.runDueTimers();
    while (!socket.isEmpty()) {
      Datagram datagram = socket.remove();
      links.onDatagram(datagram.from(), datagram.bytes());
    }
    if (links.wantsFlush()) {
      links.flush();
    }
    return clock.nextDueNanos() == Clock.NEVER ? Clock.NEVER : startNanos + clock.nextDueNanos();
  }

  private final class Recorder implements Links.Receiver {
    @Override
    public void onSession(Member peer) {
      sessions.add(peer);
    }

    @Override
    public void onMessage(Member from, int stream, Decoder message) {
      if (!from.equals(links.sessionWith(from.server())) || !sessions.contains(from)) {
        throw new AssertionError("a message from " + from + " outside its session");
      }
      received.add(new Received(from, stream, message.rest()));
    }
  }
}
