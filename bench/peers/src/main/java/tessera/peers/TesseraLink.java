package tessera.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Tessera's public WebSocket API over a {@link Wire}, so that its writes are batched and retried
 * just as the libraries' are. A write is an amendment of {@link #WRITE_BYTES} bytes of JSON.
 */
final class TesseraLink implements Peer {
  private static final String ANSWER = "\"ref\":";
  private static final int NOTE_BYTES = WRITE_BYTES - amendment(0, "").length();

  private final Wire wire;
  private final String client = UUID.randomUUID().toString().substring(0, 8);
  private final Map<Long, Consumer<Result>> pending = new ConcurrentHashMap<>();
  private long lastN;
  private long settled;

  TesseraLink(int server, String token) throws IOException {
    wire = Wire.to(server);
    wire.send(
        ("GET /v1/ws HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n")
            .getBytes(ISO_8859_1));
    for (var head = new StringBuilder(); head.indexOf("\r\n\r\n") < 0; ) {
      head.append((char) wire.in.readByte());
    }
    send("{\"type\":\"hello\",\"ref\":0,\"token\":\"" + token + "\"}");
    readFrame();
    Wire.daemon(
        () -> {
          while (true) {
            onAnswers(readFrame());
          }
        });
  }

  @Override
  public synchronized void write(int group, byte[] data, Consumer<Result> done) {
    while (settled < lastN && !pending.containsKey(settled + 1)) {
      settled++;
    }
    long n = ++lastN;
    pending.put(n, done);
    String op = amendment(n % Tessera.CALLS, new String(data, 0, NOTE_BYTES, ISO_8859_1));
    send(
        ("{\"type\":\"edit\",\"ref\":" + n + ",\"client\":\"" + client + "\",\"n\":" + n)
            + (",\"settled\":" + settled + ",\"boards\":{\"g" + group + "\":[" + op + "]}}"));
  }

  private static String amendment(long call, String note) {
    return "{\"op\":\"amend\",\"id\":\"c" + call + "\",\"set\":{\"note\":\"" + note + "\"}}";
  }

  /** A frame holds one answer or many, and an answer's other fields follow its {@code ref}. */
  private void onAnswers(String frame) {
    for (int at = frame.indexOf(ANSWER), next; at >= 0; at = next) {
      next = frame.indexOf(ANSWER, at + 1);
      String answer = frame.substring(at + ANSWER.length(), next < 0 ? frame.length() : next);
      pending.remove(Long.parseLong(answer, 0, answer.indexOf(','), 10)).accept(resultOf(answer));
    }
  }

  private static Result resultOf(String answer) {
    if (answer.contains("\"confirmed\"")) {
      return answer.contains("\"try\":") ? Result.OK_BUT_SOONER_ELSEWHERE : Result.OK;
    } else if (answer.contains("\"refused\"") || answer.contains("\"unknown\"")) {
      return Result.BUSY;
    }
    throw new IllegalStateException("an edit that must apply was answered " + answer);
  }

  /** The mask is zero: no proxy is on the way. */
  private void send(String json) {
    byte[] text = json.getBytes(ISO_8859_1);
    ByteBuffer frame = ByteBuffer.allocate(8 + text.length);
    frame.put((byte) 0x81).put((byte) (0x80 | 126)).putShort((short) text.length).putInt(0);
    wire.send(frame.put(text).array());
  }

  private String readFrame() throws IOException {
    if (wire.in.readUnsignedByte() != 0x81) {
      throw new IOException("the server sent something other than a whole text frame");
    }
    int length = wire.in.readUnsignedByte();
    if (length >= 126) {
      length = length == 126 ? wire.in.readUnsignedShort() : (int) wire.in.readLong();
    }
    return new String(wire.in.readNBytes(length), ISO_8859_1);
  }
}
