package tessera.server.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;

/** A client that keeps to no manners, and costs its own process next to nothing. */
public final class RawSocket implements AutoCloseable {
  public static final int TEXT = 0x81;
  public static final int FIRST_FRAGMENT = 0x01;
  public static final int NEXT_FRAGMENT = 0x00;
  public static final int LAST_FRAGMENT = 0x80;

  public static final String UPGRADE =
      """
      GET /v1/ws HTTP/1.1\r
      Host: localhost\r
      Upgrade: websocket\r
      Connection: upgrade\r
      Sec-WebSocket-Version: 13\r
      Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
      \r
      """;

  private final java.net.Socket socket = new java.net.Socket();

  public RawSocket(int port) throws IOException {
    socket.setReceiveBufferSize(4 << 10);
    socket.setSoTimeout((int) Await.PATIENCE.toMillis());
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
  }

  public RawSocket upgrade() throws IOException {
    return send(UPGRADE).expect("\r\n\r\n");
  }

  /** Upgrades, and says hello. */
  public RawSocket greet(String token) throws IOException {
    return upgrade().text("{'type':'hello','ref':0,'token':'" + token + "'}").expect("\"ok\"");
  }

  /** In the text, {@code '} stands for {@code "}. */
  public RawSocket text(String json) {
    return frame(TEXT, json.replace('\'', '"').getBytes(UTF_8));
  }

  public RawSocket frame(int kind, byte[] payload) {
    return frame(kind, payload.length, payload);
  }

  /** The start of a frame that claims to be so long. */
  public RawSocket frame(int kind, int length, byte[] payload) {
    var frame = ByteBuffer.allocate(14 + payload.length).put((byte) kind);
    if (length < 126) {
      frame.put((byte) (0x80 | length));
    } else if (length <= 0xffff) {
      frame.put((byte) 0xfe).putShort((short) length);
    } else {
      frame.put((byte) 0xff).putLong(length);
    }
    frame.putInt(0).put(payload);
    return send(frame.array(), frame.position());
  }

  public RawSocket send(String text) {
    return send(text.getBytes(UTF_8));
  }

  public RawSocket send(byte[] bytes) {
    return send(bytes, bytes.length);
  }

  private RawSocket send(byte[] bytes, int length) {
    try {
      socket.getOutputStream().write(bytes, 0, length);
    } catch (IOException hungUp) {
      // As a server may. What it said, or that it said nothing, shows in expect.
    }
    return this;
  }

  /** Reads until that has come, and drops whatever came along with it. */
  public RawSocket expect(String text) throws IOException {
    expectAny(text);
    return this;
  }

  /** Like {@link #expect}, and returns which of the texts has come. */
  public String expectAny(String... texts) throws IOException {
    InputStream in = socket.getInputStream();
    var seen = new StringBuilder();
    var buffer = new byte[512];
    while (true) {
      int read;
      try {
        read = in.read(buffer);
      } catch (SocketTimeoutException e) {
        throw new AssertionError("the server never said " + texts[0] + ", after " + seen, e);
      }
      if (read < 0) {
        throw new AssertionError(
            "the server hung up without saying " + texts[0] + ", after " + seen);
      }
      seen.delete(0, Math.max(0, seen.length() - buffer.length));
      seen.append(new String(buffer, 0, read, UTF_8));
      for (String text : texts) {
        if (seen.indexOf(text) >= 0) {
          return text;
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
