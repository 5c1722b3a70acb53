package tessera.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * What a WebSocket has yet to send. Messages that are added together leave as one frame and one
 * system call, which costs far more than everything else that is done for them. They are copied
 * only when the socket has room, so a slow watcher's backlog shares its events with the others'.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // A failed write closes the channel.
final class WebSocketWriteBuffer {
  /** A frame takes no more messages beyond this. One message may be any size. */
  private static final int FRAME_BYTES = 64 << 10;

  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int MAX_HEADER_BYTES = 10;

  /** How long a client has to come back and read why it was closed. */
  private static final int LINGER_SECONDS = 120;

  private record Letter(long charge, byte[] json) {}

  private final Channel channel;
  private final ChannelHandlerContext nearestToSocket;
  private final ConnectionMemoryBudget.Account account;
  private final WriteFlusher flusher;
  private final Queue<Letter> letters = new ArrayDeque<>();

  /** For what the channel has taken, and may still hold. */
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

  /** Takes a message for which the account was charged, and releases that when it is sent. */
  public void add(long charge, byte[] json) {
    if (closed) {
      account.release(charge);
    } else {
      letters.add(new Letter(charge, json));
    }
  }

  /** After the task in hand, which may have more to add. */
  public void flushSoon() {
    if (!flushingSoon) {
      flushingSoon = true;
      flusher.flushSoon(this);
    }
  }

  /** Within a few milliseconds, or with whatever is flushed before then. */
  public void flushLater() {
    if (!flushingSoon && !flushingLater) {
      flushingLater = true;
      flusher.flushLater(this);
    }
  }

  void onPatienceEnded() {
    flushingLater = false;
    flush();
  }

  void flush() {
    flushingSoon = false;
    while (!letters.isEmpty() && channel.isWritable()) {
      nearestToSocket.writeAndFlush(nextFrame(), channel.voidPromise());
    }
    // A channel that is writable holds next to nothing. When it becomes so, we are flushed again.
    if (writtenCharge > 0 && channel.isWritable()) {
      account.release(writtenCharge);
      writtenCharge = 0;
    }
  }

  private ByteBuf nextFrame() {
    int count = 0;
    int bytes = 0;
    for (Letter letter : letters) {
      if (count > 0 && bytes + letter.json().length > FRAME_BYTES) {
        break;
      }
      count++;
      bytes += letter.json().length;
    }
    boolean isArray = count > 1;
    ByteBuf frame = emptyFrame(isArray ? bytes + count + 1 : bytes);
    for (int i = 0; i < count; i++) {
      if (isArray) {
        frame.writeByte(i == 0 ? '[' : ',');
      }
      Letter letter = letters.remove();
      frame.writeBytes(letter.json());
      writtenCharge += letter.charge();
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
    dropLetters();
    // Only our half: closing both with requests unread would reset the connection, and could take
    // the reason with it.
    channel
        .writeAndFlush(new CloseWebSocketFrame(status, reason))
        .addListener(written -> ((DuplexChannel) channel).shutdownOutput());
    Future<?> linger =
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(done -> linger.cancel(false));
  }

  /** The channel has closed. */
  public void discard() {
    dropLetters();
    account.release(writtenCharge);
    writtenCharge = 0;
  }

  private void dropLetters() {
    closed = true;
    letters.forEach(letter -> account.release(letter.charge()));
    letters.clear();
  }
}
