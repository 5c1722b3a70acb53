package tessera.link;

import java.util.Arrays;
import java.util.List;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;

/** Fuzzes authenticated hellos: each piece of the input is padded and signed with the secret. */
public final class HandshakeTarget implements Target {
  private static final int MAX_HELLOS = 6;

  @Override
  public List<byte[]> seeds() {
    return List.of(
        InputSplitter.join(
            FuzzedLink.handshake().stream().map(hello -> Arrays.copyOf(hello, 80)).toList()));
  }

  @Override
  public boolean feed(byte[] input) {
    var pair = new FuzzedLink();
    pair.links.greet(FuzzedLink.PEER_ADDRESS);
    InputSplitter.of(input).stream()
        .limit(MAX_HELLOS)
        .forEach(
            piece -> pair.turn(FuzzedLink.KEYS.sign(Arrays.copyOf(piece, Hello.DATAGRAM_BYTES))));
    return pair.sessions > 0;
  }
}
