package tessera.link;

import static tessera.fuzz.Target.check;

import java.util.ArrayList;
import java.util.List;
import tessera.fuzz.Target;

/**
 * Datagrams before decryption, from a stranger who has recorded a session but lacks the secret.
 * None may be delivered, disturb the session or get an answer larger than itself.
 */
public final class StrangerTarget implements Target {
  private final Pair pair = new Pair();
  private final List<byte[]> recorded = new ArrayList<>();

  public StrangerTarget() {
    Pair.handshake().forEach(hello -> recorded.add(Pair.KEYS.sign(hello)));
    SessionCipher cipher = Pair.KEYS.cipher(Pair.PEER, Pair.SERVER);
    byte[] payload = SessionTarget.message(1, 0, true);
    recorded.add(cipher.seal(1, payload, payload.length));
    recorded.add(Pair.KEYS.sign(Wire.allocate(Wire.PROMPT, cipher.id(), 1, 0)));
    recorded.forEach(pair::turn);
  }

  @Override
  public List<byte[]> seeds() {
    return recorded;
  }

  @Override
  public boolean feed(byte[] datagram) {
    pair.sent.clear();
    pair.links.onDatagram(Pair.PEER_ADDRESS, datagram);
    check(pair.sessions == 1 && pair.messages == 1, "only the peer's own datagrams count, once");
    check(Pair.PEER.equals(pair.links.sessionWith(Pair.PEER.server())), "the session stands");
    check(
        pair.sent.stream().mapToInt(answer -> answer.length).sum() <= datagram.length,
        "an answer amplifies nothing");
    return datagram.length >= Wire.MIN_DATAGRAM_BYTES && datagram[0] == Wire.VERSION;
  }
}
