package tessera.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.LinkedList;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Buffers a WebSocket's outgoing messages. Messages that are added together are sent as one frame
 * with one system call, since that call costs far more than all other work on them. They are copied
 * only when the socket has room, so a slow watcher's backlog shares its event bytes with other
 * watchers.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // A failed write closes the channel.
final class WebSocketWriteBuffer {
  /** A frame takes no more messages beyond this. One message may be any size. */
  private static final int FRAME_BYTES = 64 << 10;

  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int MAX_HEADER_BYTES = 10;

  /** How long a client has to read the reason why its connection was closed. */
  private static final int LINGER_SECONDS = 120;

  /** The memory of a waiting message, excluding its text. */
  private static final int MESSAGE_OVERHEAD_BYTES = 80;

  private record Message(long charge, byte[] json) {}

  private final Channel channel;
  private final ChannelHandlerContext nearestToSocket;
  private final ConnectionMemoryBudget.Account account;
  private final WriteFlusher flusher;

  /** An array would keep the size of the longest backlog, for which nothing is charged. */
  @SuppressWarnings("JdkObsolete")
  private final Queue<Message> messages = new LinkedList<>();

  /** The charge for the bytes that were written to the channel, which it may still be holding. */
  private long writtenCharge;

  private boolean flushingSoon;
  private boolean flushingLater;
  private boolean closed;

  public WebSocketWriteBuffer(
      Channel channel, ConnectionMemoryBudget.Account account, WriteFlusher flusher) {
    this.flusher = flusher;
    this.channel = channel;
    this.nearestToSocket = Tls.nearestToSocket(channel.pipeline());
    this.account = account;
  }

  public boolean isClosed() {
    return closed;
  }

  /** Returns the memory that an encoded message takes here. */
  public static long chargeFor(byte[] json) {
    return (long) MESSAGE_OVERHEAD_BYTES + json.length;
  }

  /**
   * Takes a message for which the account was charged, and releases that when it is sent. A charge
   * that was estimated before the message was encoded is raised, if it was too low.
   */
  public void add(long charge, byte[] json) {
    if (closed) {
      account.release(charge);
    } else {
      long shortfall = Math.max(0, chargeFor(json) - charge);
      if (shortfall > 0) {
        account.charge(shortfall);
      }
      messages.add(new Message(charge + shortfall, json));
    }
  }

  /** Flushes after the current task, which may add more messages. */
  public void flushSoon() {
    if (!flushingSoon) {
      flushingSoon = true;
      flusher.flushSoon(this);
    }
  }

  /** Flushes within a few milliseconds, or with any earlier flush. */
  public void flushLater() {
    if (!flushingSoon && !flushingLater) {
      flushingLater = true;
      flusher.flushLater(this);
    }
  }

  void onDelayElapsed() {
    flushingLater = false;
    flush();
  }

  /** Writes what the socket has room for. When it has more, this method is called again. */
  public void flush() {
    flushingSoon = false;
    while (channel.isWritable()) {
      // A writable channel holds almost nothing, even if the next frame fills it again.
      if (writtenCharge > 0) {
        account.release(writtenCharge);
        writtenCharge = 0;
      }
      if (messages.isEmpty()) {
        return;
      }
      nearestToSocket.writeAndFlush(nextFrame(), channel.voidPromise());
    }
  }

  private ByteBuf nextFrame() {
    int count = 0;
    int bytes = 0;
    for (Message message : messages) {
      if (count > 0 && bytes + message.json().length > FRAME_BYTES) {
        break;
      }
      count++;
      bytes += message.json().length;
    }
    boolean isArray = count > 1;
    ByteBuf frame = emptyFrame(isArray ? bytes + count + 1 : bytes);
    for (int i = 0; i < count; i++) {
      if (isArray) {
        frame.writeByte(i == 0 ? '[' : ',');
      }
      Message message = messages.remove();
      frame.writeBytes(message.json());
      writtenCharge += message.charge();
    }
    return isArray ? frame.writeByte(']') : frame;
  }

  /** RFC 6455, section 5.2. Netty's encoder would take a second buffer, and copy into it. */
  private ByteBuf emptyFrame(int bytes) {
    ByteBuf frame = channel.alloc().ioBuffer(MAX_HEADER_BYTES + bytes).writeByte(FINAL_TEXT_FRAME);
    if (bytes < 126) {
      return frame.writeByte(bytes);
    }
    return bytes <= 0xffff
        ? frame.writeByte(126).writeShort(bytes)
        : frame.writeByte(127).writeLong(bytes);
  }

  /** Sends what the socket has room for, then the reason, and nothing more. */
  public void close(WebSocketCloseStatus status, String reason) {
    if (closed) {
      return;
    }
    flush();
    dropMessages();
    // Only the output is shut down. A full close with requests unread would reset the connection,
    // and the client could lose the reason.
    channel
        .writeAndFlush(new CloseWebSocketFrame(status, reason))
        .addListener(written -> ((DuplexChannel) channel).shutdownOutput());
    Future<?> linger =
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(done -> linger.cancel(false));
  }

  /** Drops everything, because the channel has closed. */
  public void discard() {
    dropMessages();
    account.release(writtenCharge);
    writtenCharge = 0;
  }

  private void dropMessages() {
    closed = true;
    messages.forEach(message -> account.release(message.charge()));
    messages.clear();
  }
}
