package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;

/**
 * Fuzzes WebSocket input after a valid hello. A piece's tag is the first byte of a frame, whose
 * length is filled in. The tag {@code r} is followed by raw bytes instead.
 */
public final class WebSocketTarget implements Target {
  static final String UPGRADE =
      """
      GET /v1/ws HTTP/1.1\r
      Host: localhost\r
      Upgrade: websocket\r
      Connection: upgrade\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;

  private static final byte RAW = 'r';
  private static final byte TEXT = (byte) 0x81;
  private static final byte FIRST_FRAGMENT = 0x01;
  private static final byte LAST_FRAGMENT = (byte) 0x80;
  private static final byte PING = (byte) 0x89;

  private final byte[] upgrade = UPGRADE.getBytes(UTF_8);
  private final byte[] hello =
      frame(
          TEXT,
          InputSplitter.json("{'type':'hello','ref':0,'token':'" + FuzzedConnection.TOKEN + "'}"));

  @Override
  public List<byte[]> seeds() {
    byte[] cluster = InputSplitter.json("{'type':'cluster','ref':1}");
    var seeds = new ArrayList<byte[]>();
    for (String request : RequestJsonTarget.REQUESTS) {
      seeds.add(
          InputSplitter.join(
              List.of(
                  InputSplitter.tagged(TEXT, InputSplitter.json(request)),
                  InputSplitter.tagged(TEXT, cluster))));
    }
    seeds.add(InputSplitter.tagged(RAW, frame(TEXT, cluster)));
    seeds.add(
        InputSplitter.join(
            List.of(
                InputSplitter.tagged(FIRST_FRAGMENT, new byte[] {' '}),
                InputSplitter.tagged(PING, new byte[1]),
                InputSplitter.tagged(LAST_FRAGMENT, cluster))));
    return seeds;
  }

  @Override
  public boolean feed(byte[] input) {
    var connection = new FuzzedConnection();
    connection.send(upgrade);
    connection.send(hello);
    for (byte[] piece : InputSplitter.of(input)) {
      byte[] rest = InputSplitter.untagged(piece);
      connection.send(
          InputSplitter.tagOf(piece) == RAW ? rest : frame(InputSplitter.tagOf(piece), rest));
    }
    return connection.end();
  }

  /** Masked, as a client's must be, but with zeros. */
  private static byte[] frame(int first, byte[] payload) {
    boolean isShort = payload.length < 126;
    var frame = ByteBuffer.allocate((isShort ? 6 : 8) + payload.length).put((byte) first);
    if (isShort) {
      frame.put((byte) (0x80 | payload.length));
    } else {
      frame.put((byte) 0xfe).putShort((short) payload.length);
    }
    return frame.putInt(0).put(payload).array();
  }
}
