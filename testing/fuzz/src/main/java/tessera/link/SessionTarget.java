package tessera.link;

import java.util.ArrayDeque;
import java.util.List;
import tessera.base.Encoder;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;
import tessera.runtime.Network;

/**
 * Fuzzes decrypted datagrams: acks, frames and heartbeats. Each piece of the input is encrypted
 * with the session's key, and given to a server that has messages of its own in flight.
 */
public final class SessionTarget implements Target {
  private static final int MAX_DATAGRAMS = 8;
  private static final int MAX_PAYLOAD_BYTES =
      Network.MAX_DATAGRAM_BYTES - DatagramHeader.MIN_DATAGRAM_BYTES;

  private final byte[] hello = FuzzedLink.KEYS.sign(FuzzedLink.handshake().get(1));
  private final SessionCipher cipher = FuzzedLink.KEYS.cipher(FuzzedLink.PEER, FuzzedLink.SERVER);

  /** A datagram with an ack of nothing, and one frame. */
  static byte[] message(long number, int distance, boolean last) {
    return frame(header().number(0).number(0).number(0).number(1), number, distance, last);
  }

  private static Encoder header() {
    return new Encoder().fixed64(FuzzedLink.CLUSTER);
  }

  private static byte[] frame(Encoder out, long number, int distance, boolean last) {
    out.choice(last ? DatagramPayload.Item.LAST_FRAME : DatagramPayload.Item.PARTIAL_FRAME);
    return out.number(number).number(distance).number(0).string("hello").toBytes();
  }

  @Override
  public List<byte[]> seeds() {
    var heartbeat = new Encoder().number(2).number(5).number(0).number(7).number(9);
    heartbeat.flag(false).flag(true).number(3).flag(false).flag(false);
    Encoder ack = header().number(1).number(1).number(0).number(0).number(50).number(2);
    ack.choice(DatagramPayload.Item.SIGNAL)
        .bytes(heartbeat.toBytes())
        .choice(DatagramPayload.Item.ACK_NOW);
    return List.of(
        frame(ack, 1, 0, true),
        InputSplitter.join(List.of(message(2, 1, true), message(1, 0, false))));
  }

  @Override
  public boolean feed(byte[] input) {
    var pair = new FuzzedLink();
    var outgoing = new ArrayDeque<>(List.of(new byte[10], new byte[1500]));
    pair.links
        .channel(FuzzedLink.PEER.server(), Links.Protocol.GROUP, 0, Links.Source.of(outgoing::poll))
        .wake();
    pair.turn(hello);
    FuzzedLink.seal(cipher, 0, hello, 0); // A cipher refuses to use its last nonce again.
    List<byte[]> payloads = InputSplitter.of(input);
    for (int i = 0; i < Math.min(payloads.size(), MAX_DATAGRAMS); i++) {
      byte[] payload = payloads.get(i);
      // Pairs are swapped, so that there are gaps to report and to fill.
      long number = (i ^ 1) + 1L;
      pair.turn(
          FuzzedLink.seal(cipher, number, payload, Math.min(payload.length, MAX_PAYLOAD_BYTES)));
    }
    return pair.messages > 0;
  }
}
