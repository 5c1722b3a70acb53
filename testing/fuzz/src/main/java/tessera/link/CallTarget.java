package tessera.link;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tessera.base.Encoder;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;

/**
 * Fuzzes a call without a session. The input's first piece is the body of an opening, and the
 * others are encrypted with the keys of a call that was opened properly.
 */
public final class CallTarget implements Target {
  private static final int MAX_DATAGRAMS = 8;
  private static final int MAX_PIECE_BYTES = 1_300;
  private static final long ID = 5;

  @Override
  public List<byte[]> seeds() {
    byte[] first = new Encoder().number(0).flag(true).number(3).number(0).number(7).toBytes();
    byte[] last =
        new Encoder().number(0).flag(true).number(3).number(1).number(8).number(9).toBytes();
    return List.of(InputSplitter.join(List.of(opening(), first, last)));
  }

  @Override
  public boolean feed(byte[] input) {
    var pair = new FuzzedLink();
    var served = new ArrayList<byte[]>();
    pair.links
        .calls()
        .serveWith(
            (request, answer) -> {
              served.add(request);
              answer.accept(new byte[3_000]);
            });
    pair.turn(datagram(ID, 0, opening()));
    long ticket =
        pair.sent.stream()
            .filter(sent -> sent[1] == DatagramHeader.RETURN)
            .mapToLong(DatagramHeader::number)
            .findFirst()
            .orElseThrow();
    CallEnd caller = CallEnd.ofCaller(new Keyring(new byte[32]), ID, ticket);
    List<byte[]> pieces = InputSplitter.of(input);
    for (int i = 0; i < Math.min(pieces.size(), MAX_DATAGRAMS); i++) {
      byte[] piece = Arrays.copyOf(pieces.get(i), Math.min(pieces.get(i).length, MAX_PIECE_BYTES));
      pair.turn(i == 0 ? datagram(ID + 1, 0, piece) : datagram(ID, ticket, caller.seal(piece)));
    }
    Target.check(served.size() <= 1, "a call is served at most once");
    return !served.isEmpty();
  }

  private static byte[] opening() {
    var out = new Encoder();
    FuzzedLink.PEER_ADDRESS.write(out);
    return out.toBytes();
  }

  private static byte[] datagram(long id, long ticket, byte[] body) {
    return FuzzedLink.KEYS.sign(SessionlessCalls.datagram(DatagramHeader.CALL, id, ticket, body));
  }
}
