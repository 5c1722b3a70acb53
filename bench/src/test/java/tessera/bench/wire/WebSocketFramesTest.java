package tessera.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the WebSocket framing against Netty's codec, which acts as the server. */
final class WebSocketFramesTest implements WebSocketFrames.Reader {
  private static final List<String> TEXTS =
      Stream.of(0, 1, 125, 126, 65_535, 65_536).map("x"::repeat).toList();

  private final List<String> heard = new ArrayList<>();
  private final WebSocketFrames frames = new WebSocketFrames(this);
  private final byte[] scratch = new byte[4_096];

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 4_096, 1 << 20})
  void readsEveryKindOfFrameHoweverTheBytesAreCut(int chunk) {
    var sent = new ArrayList<Object>();
    TEXTS.forEach(text -> sent.add(new TextWebSocketFrame(text)));
    sent.add(new TextWebSocketFrame(false, 0, "in "));
    sent.add(new PingWebSocketFrame(Unpooled.copiedBuffer("p", UTF_8)));
    sent.add(new ContinuationWebSocketFrame(true, 0, "parts"));

    ByteBuf stream = fromServer(sent.toArray());
    while (stream.isReadable()) {
      frames.onBytes(stream.readSlice(Math.min(chunk, stream.readableBytes())), scratch);
      Arrays.fill(scratch, (byte) 0); // Other sockets use it meanwhile.
    }

    assertThat(heard)
        .isEqualTo(
            Stream.of(List.of("open"), TEXTS, List.of("ping p", "in parts"))
                .flatMap(List::stream)
                .toList());
  }

  @Test
  void writesFramesOfEveryLength() {
    var server = new EmbeddedChannel(new WebSocket13FrameDecoder(true, false, 1 << 20));
    for (String text : TEXTS) {
      ByteBuf out = Unpooled.buffer();
      WebSocketFrames.write(out, WebSocketFrames.TEXT, text.getBytes(UTF_8));
      server.writeInbound(out);

      assertThat(server.<TextWebSocketFrame>readInbound().text()).isEqualTo(text);
    }
  }

  @Test
  void endsAtACloseAndAtARefusedHandshake() {
    assertThatThrownBy(() -> frames.onBytes(fromServer(new CloseWebSocketFrame()), scratch))
        .hasMessageContaining("closed");

    var refused = new WebSocketFrames(this);
    refused.upgrade("host:1", "/");
    assertThatThrownBy(
            () ->
                refused.onBytes(Unpooled.copiedBuffer("HTTP/1.1 503 Busy\r\n\r\n", UTF_8), scratch))
        .hasMessageContaining("503");
  }

  @Test
  void acceptsTheKeyOfTheStandardsExample() {
    assertThat(WebSocketFrames.acceptance("dGhlIHNhbXBsZSBub25jZQ=="))
        .isEqualTo("s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
  }

  private ByteBuf fromServer(Object... sent) {
    String request = frames.upgrade("host:1", "/").strip();
    String key = request.substring(request.lastIndexOf(' ') + 1);
    ByteBuf stream = Unpooled.buffer();
    stream.writeCharSequence(
        "HTTP/1.1 101 Go\r\nsec-websocket-accept: " + WebSocketFrames.acceptance(key) + "\r\n\r\n",
        UTF_8);
    var server = new EmbeddedChannel(new WebSocket13FrameEncoder(false));
    server.writeOutbound(sent);
    server.outboundMessages().forEach(bytes -> stream.writeBytes((ByteBuf) bytes));
    return stream;
  }

  @Override
  public void onOpen() {
    heard.add("open");
  }

  @Override
  public void onText(byte[] bytes, int from, int to) {
    heard.add(new String(bytes, from, to - from, UTF_8));
  }

  @Override
  public void onPing(byte[] payload) {
    heard.add("ping " + new String(payload, UTF_8));
  }
}
