package tessera.server.gateway.websocket;

import static tessera.server.gateway.connection.GatewayResources.MAX_FRAME_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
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
 *
 * <p>Nearly every read holds just whole, short text frames. A {@link ShortFrameReader} passes those
 * straight to the connection. Anything else, and so every error, is left to Netty.
 */
public final class FrameDecoder extends WebSocket13FrameDecoder implements SlowSenderGuard.Holder {

  private static final WebSocketDecoderConfig CONFIG =
      WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(MAX_FRAME_BYTES).build();

  private final SlowSenderGuard.Intake intake;
  private final ShortFrameReader shortFrames;
  private final ShortFrameReader.Receiver receiver;

  /** On the heap and unpooled, so that nothing need be released when the connection ends. */
  private @Nullable ByteBuf fragments;

  private boolean isInsideFrame;

  /** Whether Netty's decoder has had input in this pass of reads, or holds some from before. */
  private boolean isNettyDecoding;

  /** After a close frame or an error, Netty discards all input. */
  private boolean hasEnded;

  FrameDecoder(
      SlowSenderGuard.Intake intake,
      ShortFrameReader shortFrames,
      ShortFrameReader.Receiver receiver) {
    super(CONFIG);
    this.intake = intake;
    this.shortFrames = shortFrames;
    this.receiver = receiver;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    var in = (ByteBuf) message;
    boolean isUsedUp = true;
    try {
      if (!isNettyDecoding) {
        shortFrames.read(in, receiver);
      }
      isUsedUp = !in.isReadable();
    } finally {
      if (isUsedUp) {
        in.release();
      }
    }
    if (!isUsedUp) {
      isNettyDecoding = true;
      super.channelRead(context, in);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    boolean hadEnded = hasEnded;
    hasEnded = true;
    super.decode(context, in, out);
    isInsideFrame = out.isEmpty();
    hasEnded = hadEnded || (!isInsideFrame && out.get(0) instanceof CloseWebSocketFrame);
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
    ByteBuf joined = fragment instanceof TextWebSocketFrame ? Unpooled.buffer() : fragments;
    fragments = null;
    if (joined == null) {
      return; // Its message was binary or too long, so the connection is closing.
    } else if (joined.readableBytes() + fragment.content().readableBytes() > MAX_FRAME_BYTES) {
      throw new TooLongFrameException();
    }
    joined.writeBytes(fragment.content());
    if (fragment.isFinalFragment()) {
      out.add(new TextWebSocketFrame(joined));
    } else {
      fragments = joined;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (isNettyDecoding) {
      super.channelReadComplete(context);
      boolean isAwaited = isInsideFrame || fragments != null;
      intake.hold(
          internalBuffer().capacity() + (fragments == null ? 0L : fragments.capacity()), isAwaited);
      isNettyDecoding = isAwaited || hasEnded;
    }
  }
}
