package tessera.server.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * What a WebSocket has yet to send. Messages that are added together leave as one frame and one
 * system call. They are encoded only when the socket has room, so the backlog of a slow watcher
 * shares its events with every other watcher's.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Outbox {
  /** A frame takes no more messages beyond this. One message may be any size. */
  private static final int FRAME_BYTES = 64 << 10;

  /** How long a client has to come back and read why it was closed. */
  private static final int LINGER_SECONDS = 120;

  private record Letter(long bytes, Consumer<JsonWriter> fields) {}

  private final Channel channel;
  private final Budget.Account account;
  private final Queue<Letter> letters = new ArrayDeque<>();
  private boolean flushScheduled;
  private boolean closed;

  Outbox(Channel channel, Budget.Account account) {
    this.channel = channel;
    this.account = account;
  }

  boolean isClosed() {
    return closed;
  }

  /** Takes a message whose {@code bytes} the account was charged, and releases them when sent. */
  void add(long bytes, Consumer<JsonWriter> fields) {
    if (closed) {
      account.release(bytes);
      return;
    }
    letters.add(new Letter(bytes, fields));
    flushSoon();
  }

  /** After the task in hand, which may have more to add. */
  void flushSoon() {
    if (!flushScheduled) {
      flushScheduled = true;
      channel.eventLoop().execute(this::flush);
    }
  }

  private void flush() {
    flushScheduled = false;
    while (!letters.isEmpty() && channel.isWritable()) {
      writeFrame();
    }
    channel.flush();
  }

  private void writeFrame() {
    int count = 0;
    long bytes = 0;
    for (Letter letter : letters) {
      if (count > 0 && bytes + letter.bytes() > FRAME_BYTES) {
        break;
      }
      count++;
      bytes += letter.bytes();
    }
    ByteBuf frame = channel.alloc().buffer((int) bytes);
    var json = new JsonWriter(frame);
    if (count > 1) {
      json.beginArray();
    }
    for (int i = 0; i < count; i++) {
      letters.remove().fields().accept(json.beginObject());
      json.endObject();
    }
    if (count > 1) {
      json.endArray();
    }
    long sent = bytes;
    channel.write(new TextWebSocketFrame(frame)).addListener(done -> account.release(sent));
  }

  /** Sends what the socket has room for, then the reason, and nothing more. */
  void close(WebSocketCloseStatus status, String reason) {
    if (closed) {
      return;
    }
    flush();
    discard();
    // Only our half: closing both with requests unread would reset the connection, and could take
    // the reason with it.
    channel
        .writeAndFlush(new CloseWebSocketFrame(status, reason))
        .addListener(written -> ((DuplexChannel) channel).shutdownOutput());
    Future<?> linger =
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(done -> linger.cancel(false));
  }

  void discard() {
    closed = true;
    letters.forEach(letter -> account.release(letter.bytes()));
    letters.clear();
  }
}
