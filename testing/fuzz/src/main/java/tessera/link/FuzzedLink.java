package tessera.link;

import static tessera.fuzz.Target.check;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.liveness.DiskHealth;
import tessera.liveness.FailureDetector;
import tessera.runtime.Clock;
import tessera.runtime.Network;

/**
 * A server's links and failure detector, and the keys of a peer that the fuzzer controls. The
 * server's randomness is fixed, so a hello that answers its challenge once does so in every run.
 */
final class FuzzedLink implements Links.Receiver, DiskHealth {
  static final Member SERVER = new Member(new ServerId("server"), 1);
  static final Member PEER = new Member(new ServerId("peer"), 2);
  static final Address PEER_ADDRESS = new Address("peer", 1);
  static final long CLUSTER = 3;

  private static final byte[] SECRET = new byte[32];
  static final KeyDerivation KEYS = new KeyDerivation(SECRET);

  private static final long TURN_NANOS = 30_000_000;

  final DatagramLinks links;
  final List<byte[]> sent = new ArrayList<>();
  int sessions;
  int messages;

  private final VersionProbe probe = new VersionProbe(List.of(SECRET));
  private final Clock clock = new Clock();

  FuzzedLink() {
    var random = new SplittableRandom(0);
    var metrics = new Metrics();
    var address = new Address("server", 1);
    links = new DatagramLinks(SERVER, address, SECRET, this::onSent, clock, random, metrics);
    links.register(Links.Protocol.GROUP, this);
    links.setCluster(CLUSTER);
    new FailureDetector(SERVER.server(), links, this, clock, random, metrics)
        .monitor(PEER.server());
  }

  /** The peer's two steps of a handshake, still to be signed. */
  static List<byte[]> handshake() {
    var pair = new FuzzedLink();
    byte[] first = hello(Hello.Echo.NONE);
    pair.turn(KEYS.sign(first.clone()));
    return List.of(first, hello(Hello.read(pair.sent.get(0)).toEcho()));
  }

  private static byte[] hello(Hello.Echo echo) {
    return new Hello(
            Formats.WIRE,
            PEER,
            PEER_ADDRESS,
            CLUSTER,
            4,
            0,
            echo,
            false,
            Hello.Refusal.NONE,
            0,
            NameRegistry.Holder.UNKNOWN,
            Claim.NONE,
            ClusterFacts.NONE)
        .toDatagram();
  }

  static byte[] seal(SessionCipher cipher, long number, byte[] plaintext, int length) {
    byte[] datagram = new byte[DatagramHeader.MIN_DATAGRAM_BYTES + length];
    cipher.seal(number, plaintext, length, datagram);
    return datagram;
  }

  void turn(byte[] datagram) {
    clock.advance(clock.nanos() + TURN_NANOS, 0);
    probe.outdatedSenderOf(datagram);
    links.onDatagram(PEER_ADDRESS, datagram);
    clock.runDueTimers();
    links.flush();
  }

  private void onSent(Address to, byte[] datagram) {
    check(datagram.length <= Network.MAX_DATAGRAM_BYTES, "a datagram fits the MTU");
    sent.add(datagram);
  }

  @Override
  public void onSession(Member peer) {
    sessions++;
  }

  @Override
  public void onMessage(Member from, int stream, Decoder message) {
    messages++;
  }

  @Override
  public long pendingForNanos() {
    return 0;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }
}
