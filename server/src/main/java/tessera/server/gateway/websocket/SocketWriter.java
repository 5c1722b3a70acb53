package tessera.server.gateway.websocket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import tessera.server.gateway.connection.Tls;

/**
 * Writes to one WebSocket's channel. While the channel holds nothing and has no TLS, bytes go
 * straight to its socket, which spares a buffer and a dozen cold objects. Whatever the socket does
 * not take is left to the channel. The connection's event loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class SocketWriter {
  private final Channel channel;
  private final ChannelHandlerContext nearestToSocket;
  private final @Nullable Socket socket;

  /** Is the socket while the channel is known to hold nothing that a write could overtake. */
  private @Nullable Socket direct;

  SocketWriter(Channel channel) {
    this.channel = channel;
    this.nearestToSocket = Tls.nearestToSocket(channel.pipeline());
    this.socket =
        !Tls.protects(channel.pipeline())
                && channel instanceof UnixChannel unix
                && unix.fd() instanceof Socket own
            ? own
            : null;
  }

  boolean isWritable() {
    return direct != null || channel.isWritable();
  }

  /** Writes the bytes, and does not refer to them afterwards. */
  void write(ByteBuffer bytes) {
    if (direct == null && socket != null && isChannelEmpty()) {
      direct = socket;
    }
    if (direct != null && direct.isOpen()) {
      bytes.position(bytes.position() + send(direct, bytes));
    }
    if (bytes.hasRemaining()) {
      direct = null;
      nearestToSocket.writeAndFlush(
          channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes), channel.voidPromise());
    }
  }

  ChannelFuture writeControlFrame(WebSocketFrame frame) {
    direct = null;
    return channel.writeAndFlush(frame);
  }

  private static int send(Socket socket, ByteBuffer bytes) {
    try {
      return socket.send(bytes, bytes.position(), bytes.limit());
    } catch (IOException broken) {
      return 0; // The channel will fail too, and then closes.
    }
  }

  private boolean isChannelEmpty() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent != null && unsent.totalPendingWriteBytes() == 0;
  }
}
