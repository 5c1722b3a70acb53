package tessera.link;

import static tessera.fuzz.Target.check;

import java.util.ArrayList;
import java.util.List;
import tessera.base.ServerId;
import tessera.fuzz.Target;

/**
 * Fuzzes datagrams from an unauthenticated sender that has recorded a session but lacks the secret.
 * No such datagram may be delivered, disturb the session or get a reply larger than itself.
 */
public final class UnauthenticatedDatagramTarget implements Target {
  private final FuzzedLink pair = new FuzzedLink();
  private final List<byte[]> recorded = new ArrayList<>();

  public UnauthenticatedDatagramTarget() {
    FuzzedLink.handshake().forEach(hello -> recorded.add(FuzzedLink.KEYS.sign(hello)));
    SessionCipher cipher = FuzzedLink.KEYS.cipher(FuzzedLink.PEER, FuzzedLink.SERVER);
    byte[] payload = SessionTarget.message(1, 0, true);
    recorded.add(FuzzedLink.seal(cipher, 1, payload, payload.length));
    recorded.add(
        FuzzedLink.KEYS.sign(DatagramHeader.allocate(DatagramHeader.PROMPT, cipher.id(), 1, 0)));
    recorded.forEach(pair::turn);
  }

  @Override
  public List<byte[]> seeds() {
    return recorded;
  }

  @Override
  public boolean feed(byte[] datagram) {
    pair.sent.clear();
    ServerId blamed = pair.links.recipientOfBounced(datagram);
    check(blamed == null || blamed.equals(FuzzedLink.PEER.server()), "a bounce blames no stranger");
    pair.links.onDatagram(FuzzedLink.PEER_ADDRESS, datagram);
    check(pair.sessions == 1 && pair.messages == 1, "only the peer's own datagrams count, once");
    check(
        FuzzedLink.PEER.equals(pair.links.sessionWith(FuzzedLink.PEER.server())),
        "the session stands");
    check(
        pair.sent.stream().mapToInt(answer -> answer.length).sum() <= datagram.length,
        "an answer amplifies nothing");
    return datagram.length >= DatagramHeader.MIN_DATAGRAM_BYTES
        && datagram[0] == DatagramHeader.VERSION;
  }
}
