package tessera.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import tessera.server.gateway.connection.SlowSenderGuard;

/** Netty's decoder of HTTP, which also tells how much memory it holds. */
public final class HttpRequestReader extends HttpRequestDecoder implements SlowSenderGuard.Holder {
  // What the objects take, beside their text.
  private static final int HEAD_BYTES = 512;
  private static final int HEADER_BYTES = 128;

  /** At worst: a header may be four bytes long. */
  private static final int BYTES_PER_HEADER_BYTE = HEADER_BYTES / 4;

  private static final int MAX_HEADER_BYTES = 32 << 10;

  /** Netty keeps a buffer as long as the longest line. Up to this, any connection may have one. */
  private static final int USUAL_LINE_BYTES = 2 << 10;

  /** Of a head, or of trailers, that is not yet passed on. */
  private long parsedBytes;

  private long longestStepBytes;

  public HttpRequestReader() {
    super(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int start = in.readerIndex();
    super.decode(context, in, out);
    int consumed = in.readerIndex() - start;
    parsedBytes = out.isEmpty() ? parsedBytes + consumed : 0;
    if (!out.isEmpty() && out.get(0) instanceof HttpContent body) {
      consumed -= body.content().readableBytes();
    }
    longestStepBytes = Math.max(longestStepBytes, consumed);
  }

  /** About what a head takes once it is passed on. */
  static long heldBytes(HttpRequest head) {
    long bytes = (long) HEAD_BYTES + head.uri().length();
    for (var headers = head.headers().iteratorCharSequence(); headers.hasNext(); ) {
      var header = headers.next();
      bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }

  boolean isInsideRequest() {
    return parsedBytes > 0 || actualReadableBytes() > 0;
  }

  long heldBytes() {
    return parsedBytes * BYTES_PER_HEADER_BYTE
        + internalBuffer().capacity()
        + (longestStepBytes > USUAL_LINE_BYTES ? 2 * longestStepBytes : 0);
  }
}
