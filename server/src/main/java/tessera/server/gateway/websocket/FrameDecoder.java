package tessera.server.gateway.websocket;

import static tessera.server.gateway.connection.GatewayResources.MAX_FRAME_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.server.gateway.connection.SlowSenderGuard;

/**
 * Netty's WebSocket frame decoder, extended to reassemble fragmented text messages and to account
 * for the memory that it holds. Fragments are copied, because Netty's aggregator retains the
 * buffers that they arrived in, so that a one-byte fragment could pin 64 KiB.
 */
public final class FrameDecoder extends WebSocket13FrameDecoder implements SlowSenderGuard.Holder {

  private static final WebSocketDecoderConfig CONFIG =
      WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(MAX_FRAME_BYTES).build();

  private final SlowSenderGuard.Intake intake;

  /** On the heap and unpooled, so that nothing need be released when the connection ends. */
  private @Nullable ByteBuf fragments;

  private boolean isInsideFrame;

  public FrameDecoder(SlowSenderGuard.Intake intake) {
    super(CONFIG);
    this.intake = intake;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    super.decode(context, in, out);
    isInsideFrame = out.isEmpty();
    if (!isInsideFrame && isFragment(out.get(0))) {
      var fragment = (WebSocketFrame) out.remove(0);
      try {
        join(fragment, out);
      } finally {
        fragment.release();
      }
    }
    if (fragments == null && !out.isEmpty()) {
      intake.onRequestFinished();
    }
  }

  private static boolean isFragment(Object frame) {
    return frame instanceof ContinuationWebSocketFrame
        || (frame instanceof TextWebSocketFrame text && !text.isFinalFragment());
  }

  private void join(WebSocketFrame fragment, List<Object> out) {
    ByteBuf text = fragment instanceof TextWebSocketFrame ? Unpooled.buffer() : fragments;
    fragments = null;
    if (text == null) {
      return; // Its message was binary or too long, so the connection is closing.
    } else if (text.readableBytes() + fragment.content().readableBytes() > MAX_FRAME_BYTES) {
      throw new TooLongFrameException();
    }
    text.writeBytes(fragment.content());
    if (fragment.isFinalFragment()) {
      out.add(new TextWebSocketFrame(text));
    } else {
      fragments = text;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    intake.hold(
        internalBuffer().capacity() + (fragments == null ? 0L : fragments.capacity()),
        isInsideFrame || fragments != null);
  }
}
