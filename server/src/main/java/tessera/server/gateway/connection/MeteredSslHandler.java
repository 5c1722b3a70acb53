package tessera.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Netty's TLS handler, extended to report the memory that a client's input takes before it becomes
 * plaintext. Netty holds part of a record, and the JDK holds up to 32 KiB of a handshake message,
 * which a client may also begin after the handshake.
 */
final class MeteredSslHandler extends SslHandler implements SlowSenderGuard.Holder {
  /** An estimate of the keys, hashes and messages of a handshake that is under way. */
  private static final int HANDSHAKE_BYTES = 16 << 10;

  /** A record without plaintext, such as a key update, may get a reply that is never read. */
  private static final int REPLY_BYTES = 2 << 10;

  private final SlowSenderGuard.Intake intake;

  /**
   * The JDK accepts no plaintext in the middle of a handshake message, so it holds at most this.
   */
  private long bytesSincePlaintext;

  private long recordsWithoutPlaintext;
  private boolean sawPlaintext;

  MeteredSslHandler(SSLEngine engine, Executor handshakes, SlowSenderGuard.Intake intake) {
    super(engine, handshakes);
    this.intake = intake;
  }

  /** Returns the handler that must follow this one. */
  ChannelHandler plaintextObserver() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object plaintext) {
        sawPlaintext = true;
        context.fireChannelRead(plaintext);
      }
    };
  }

  /** With the JDK's engine, each call takes one record at most. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    int start = in.readerIndex();
    boolean wasEstablished = handshakeFuture().isDone();
    sawPlaintext = false;
    super.decode(context, in, out);
    int consumed = in.readerIndex() - start;
    if (sawPlaintext) {
      bytesSincePlaintext = 0;
      intake.onRequestFinished();
    } else if (consumed > 0) {
      bytesSincePlaintext += consumed;
      recordsWithoutPlaintext += wasEstablished ? 1 : 0;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object ciphertext) throws Exception {
    super.channelRead(context, ciphertext);
    // The handshake has a timeout of its own, so the intake need not await anything.
    intake.hold(
        internalBuffer().capacity()
            + 2 * bytesSincePlaintext
            + recordsWithoutPlaintext * REPLY_BYTES
            + (handshakeFuture().isDone() ? 0 : HANDSHAKE_BYTES),
        false);
  }
}
