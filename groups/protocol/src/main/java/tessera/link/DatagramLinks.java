package tessera.link;

import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.runtime.Clock;
import tessera.runtime.Network;

/** A server's links over datagrams. It sorts what arrives, and is flushed at the end of a turn. */
public final class DatagramLinks implements Links {
  private final Clock clock;
  private final Keyring keys;
  private final LocalEndpoint endpoint;
  private final LinkListeners listeners;
  private final HandshakeProtocol handshakes;
  private final LinkTable linkTable;
  private final SeedProber seeds;
  private final StatelessReset statelessReset;

  public DatagramLinks(
      Member self,
      Address advertised,
      byte[] secret,
      Network network,
      Clock clock,
      RandomGenerator random,
      Metrics metrics) {
    keys = new Keyring(secret);
    this.clock = clock;
    endpoint = new LocalEndpoint(self, advertised, network, new LinkMetrics(metrics));
    listeners = new LinkListeners(endpoint.metrics.malformedMessages);
    handshakes = new HandshakeProtocol(endpoint, keys, listeners, clock, random);
    linkTable = handshakes.linkTable();
    seeds = handshakes.seeds();
    statelessReset = new StatelessReset(endpoint, keys, linkTable, clock);
    metrics.gauge("peers", "Servers with which there is a session in use.", linkTable::sessions);
    metrics.gauge("peers_dormant", "Servers whose session has been put away.", linkTable::dormant);
    metrics.gauge(
        "link_gap_nanos",
        "The gap that keeps datagrams within their budget.",
        endpoint.pacer::gapNanos);
    metrics.gauge("wire_version", "The oldest that is spoken with any peer.", this::oldestVersion);
  }

  @Override
  public void register(Protocol protocol, Receiver receiver) {
    listeners.register(protocol, receiver);
  }

  public void register(SignalHandler signals) {
    listeners.register(signals);
  }

  @Override
  public Channel channel(ServerId peer, Protocol protocol, int stream, Source source) {
    return linkTable.linkTo(peer).scheduler().channel(StreamKey.of(protocol, stream), source);
  }

  @Override
  public Channel unorderedChannel(ServerId peer, Protocol protocol, Source source) {
    return linkTable.linkTo(peer).scheduler().unorderedChannel(StreamKey.of(protocol, 0), source);
  }

  @Override
  public @Nullable Member sessionWith(ServerId peer) {
    return linkTable.incarnationOf(peer);
  }

  /** Has a signal sent in this turn. Without a session, one attempt is made to open it instead. */
  public void sendSignal(ServerId peer) {
    linkTable.linkTo(peer).sendSignal();
  }

  /** Has a signal ride on the next datagram that goes to {@code peer} for some other reason. */
  public void offerSignal(ServerId peer) {
    linkTable.linkTo(peer).offerSignal();
  }

  /** Whether what is meant for {@code peer} is waiting on it, just now. */
  public boolean isBehind(ServerId peer) {
    LinkSession session = linkTable.sessionWith(peer);
    return session != null && session.isBehind(clock.nanos());
  }

  /** Takes anything that arrived. {@code from} is never taken to tell who sent it. */
  public void onDatagram(Address from, byte[] datagram) {
    endpoint.pacer.onReceived(clock.nanos());
    if (datagram.length < DatagramHeader.MIN_DATAGRAM_BYTES
        || datagram.length > Network.MAX_DATAGRAM_BYTES) {
      endpoint.metrics.count(DropReason.MALFORMED);
    } else if (datagram[0] != DatagramHeader.VERSION) {
      endpoint.metrics.count(DropReason.UNKNOWN_VERSION);
    } else {
      switch (datagram[1]) {
        case DatagramHeader.SEALED -> onSealed(from, datagram);
        case DatagramHeader.HELLO -> handshakes.onHello(datagram);
        case DatagramHeader.PROMPT -> statelessReset.onPrompt(datagram);
        default -> endpoint.metrics.count(DropReason.MALFORMED);
      }
    }
  }

  /**
   * Has busy links send fewer and fuller datagrams, while more than so many a second go or come.
   */
  public void setBudget(int datagramsPerSecond) {
    endpoint.pacer.setBudget(datagramsPerSecond);
  }

  /** Polls sources and sends, on just the links where something has happened. */
  public void flush() {
    linkTable.flush();
  }

  public boolean wantsFlush() {
    return linkTable.wantsFlush();
  }

  /** Says where to look for a peer when it has no session, or does not answer in the one it has. */
  public void learn(ServerId peer, Address address) {
    if (!peer.equals(endpoint.self.server())) {
      linkTable.linkTo(peer).learn(address);
    }
  }

  /** As {@link #learn}, but on demand: a server has no link to most of a large fleet. */
  public void useAddressBook(Function<ServerId, @Nullable Address> book) {
    linkTable.useAddressBook(book);
  }

  /** The address book's entry for a peer may have changed. */
  public void lookUpAgain(ServerId peer) {
    linkTable.lookUp(peer);
  }

  /** Whether the server that answered at a greeted address belonged to any cluster. */
  public boolean isFounded(Address address) {
    SeedProber.Occupant occupant = seeds.occupantOf(address);
    return occupant != null && occupant.cluster() != 0;
  }

  /** Keeps trying to open a session with whoever is there. */
  public void greet(Address seed) {
    seeds.add(seed);
  }

  /** Who answered at a greeted address: this server itself, if the address is its own. */
  public @Nullable ServerId serverAt(Address address) {
    SeedProber.Occupant occupant = seeds.occupantOf(address);
    return occupant == null ? null : occupant.server();
  }

  /** The address that a peer advertised in its handshake, or else the one that was learned. */
  public @Nullable Address addressOf(ServerId peer) {
    if (peer.equals(endpoint.self.server())) {
      return endpoint.advertised;
    }
    Link link = linkTable.find(peer);
    return link == null ? null : link.address();
  }

  /** From now on speaks under the first, and listens under all. Sessions go on. */
  public void useSecrets(List<byte[]> secrets) {
    keys.hold(secrets);
    linkTable.rekey(peer -> keys.ciphers(endpoint.self, peer));
  }

  /** Zero until known. Servers with different non-zero ids have no session. */
  public void setCluster(long clusterId) {
    if (clusterId != endpoint.cluster()) {
      endpoint.setCluster(clusterId);
      linkTable.wakeAll();
      linkTable.all().forEach(handshakes::endIfForeign);
    }
  }

  /** Whether the server that answered there holds our secret but belongs to another cluster. */
  public boolean isForeign(Address address) {
    SeedProber.Occupant occupant = seeds.occupantOf(address);
    return occupant != null && endpoint.isForeign(occupant.cluster());
  }

  /** Whether a peer has turned this server away, because another of its name runs elsewhere. */
  public boolean isNameTaken() {
    return handshakes.isNameTaken();
  }

  private void onSealed(Address from, byte[] datagram) {
    Link link = linkTable.findBySession(DatagramHeader.session(datagram));
    if (link == null) {
      statelessReset.onUnknownSession(from, datagram);
    } else {
      link.onSealed(datagram);
      handshakes.endIfForeign(link);
    }
  }

  private long oldestVersion() {
    int oldest = Formats.WIRE.newest();
    for (Link link : linkTable.all()) {
      LinkSession session = link.session();
      oldest = session == null ? oldest : Math.min(oldest, session.version());
    }
    return oldest;
  }
}
