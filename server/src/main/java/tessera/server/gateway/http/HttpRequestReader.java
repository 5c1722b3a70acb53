package tessera.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;
import java.util.regex.Pattern;
import tessera.server.gateway.connection.SlowSenderGuard;

/** Netty's HTTP request decoder, extended to report how much memory it holds. */
public final class HttpRequestReader extends HttpRequestDecoder implements SlowSenderGuard.Holder {
  // These estimate the overhead of the objects, excluding their text.
  private static final int HEAD_BYTES = 512;
  private static final int HEADER_BYTES = 128;

  /** This is the worst case, in which each header is four bytes long. */
  private static final int BYTES_PER_HEADER_BYTE = HEADER_BYTES / 4;

  private static final int MAX_HEADER_BYTES = 32 << 10;

  /**
   * Netty keeps a buffer as long as the longest line. Up to this size, that buffer is not charged.
   */
  private static final int USUAL_LINE_BYTES = 2 << 10;

  /**
   * A proxy may send a whole URL as the target (RFC 9112, section 3.2.2). A base URL that ends in a
   * slash leaves two.
   */
  private static final Pattern BEFORE_PATH = Pattern.compile("(?i)^(?:https?://[^/?]*/*|/+)");

  /** The bytes parsed of a request head, or of trailers, that has not yet been passed on. */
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

  @Override
  protected HttpMessage createMessage(String[] firstLine) throws Exception {
    String target = firstLine[1];
    if (!target.startsWith("/") || target.startsWith("//")) {
      firstLine[1] = BEFORE_PATH.matcher(target).replaceFirst("/");
    }
    return super.createMessage(firstLine);
  }

  /** Estimates the memory of a request head once it has been passed on. */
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
