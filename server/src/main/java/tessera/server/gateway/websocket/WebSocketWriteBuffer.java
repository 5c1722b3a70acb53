package tessera.server.gateway.websocket;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tessera.server.gateway.connection.ConnectionMemoryBudget;

/**
 * Queues a WebSocket's answers, and those of its watches that have events. What is queued together
 * is sent as one frame with one system call, since that call costs far more than all other work on
 * it. Messages are copied only when the socket has room. A watch that fills a frame goes to the end
 * of the queue, so that its backlog delays no answer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class WebSocketWriteBuffer {
  /** The size of a write while memory is short, since a full socket leaves it in the channel. */
  private static final int SMALL_WRITE_BYTES = 8 << 10;

  /** How long a client has to read the reason why its connection was closed. */
  private static final int LINGER_SECONDS = 120;

  /** Many proxies close a connection after a minute of silence. */
  private static final long MAX_QUIET_MILLIS = 45_000;

  private final Channel channel;
  private final SocketWriter socket;
  private final ConnectionMemoryBudget.Account account;
  private final WebSocketLoop loop;

  private @Nullable MessageSource first;
  private @Nullable MessageSource last;
  private int singleMessages;
  private boolean servedCrowdLast;

  /** A large message whose frame has begun, so that nothing else may be written before its end. */
  private byte @Nullable [] partlySent;

  private int sentBytes;

  /** Only the latest ping needs an answer (RFC 6455, section 5.5.3). */
  private byte @Nullable [] unansweredPing;

  /** The charge for the write that filled the channel. */
  private long writtenCharge;

  private long quietMillis;
  private int flushes;
  private boolean flushingSoon;
  private boolean flushingLater;
  private boolean flushingInBackground;
  private boolean closed;
  private @Nullable WebSocketCloseStatus unsentReason;

  WebSocketWriteBuffer(
      Channel channel, ConnectionMemoryBudget.Account account, WebSocketLoop loop) {
    this.loop = loop;
    this.channel = channel;
    this.socket = new SocketWriter(channel);
    this.account = account;
  }

  /** An answer, or another message that is for this connection alone. */
  private final class SingleMessage extends MessageSource {
    private byte @Nullable [] json;

    SingleMessage(byte[] json) {
      this.json = json;
      account.charge(chargeFor(json));
      singleMessages++;
    }

    @Override
    byte @Nullable [] peek() {
      return json;
    }

    @Override
    void advance() {
      account.release(chargeFor(requireNonNull(json)));
      singleMessages--;
      json = null;
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Answers a ping frame as soon as the socket has room between two frames. */
  void pong(ByteBuf payload) {
    unansweredPing = ByteBufUtil.getBytes(payload);
    sendPongIfDue();
  }

  private void sendPongIfDue() {
    byte[] payload = unansweredPing;
    if (payload != null && !closed && partlySent == null && socket.isWritable()) {
      unansweredPing = null;
      socket.writeControlFrame(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)));
    }
  }

  /** Sends a ping frame if nothing has been written for long. The client need not answer it. */
  void onTimePassed(long millis) {
    quietMillis += millis;
    if (quietMillis >= MAX_QUIET_MILLIS && !closed && partlySent == null && socket.isWritable()) {
      quietMillis = 0;
      socket.writeControlFrame(new PingWebSocketFrame());
    }
  }

  /** Queues a message, and charges the account for it until it is sent. */
  void add(byte[] json) {
    if (!closed) {
      add(new SingleMessage(json));
    }
  }

  /** Queues a source that is not queued yet. */
  void add(MessageSource source) {
    if (closed) {
      return;
    }
    if (last == null) {
      first = source;
    } else {
      last.nextInQueue = source;
    }
    last = source;
  }

  private void removeFirst(MessageSource source) {
    first = source.nextInQueue;
    source.nextInQueue = null;
    if (first == null) {
      last = null;
    }
  }

  /** Flushes after the current task, which may add more messages. */
  void flushSoon() {
    if (!flushingSoon) {
      flushingSoon = true;
      loop.flusher.flushSoon(this);
    }
  }

  /** Flushes soon, or on a busy server within a few milliseconds. */
  void flushEvents() {
    if (flushingSoon || flushingLater) {
      return;
    }
    long delayNanos = loop.bridge.thread().eventDelayNanos();
    if (delayNanos == 0) {
      flushSoon();
    } else {
      flushingLater = true;
      loop.flusher.flushLater(this, flushes, delayNanos);
    }
  }

  /** Flushes when the loop has time. */
  void flushInBackground() {
    if (!flushingInBackground) {
      flushingInBackground = true;
      loop.flusher.flushInBackground(this);
    }
  }

  void onWritable() {
    if (mayWait()) {
      flushInBackground();
    } else {
      flushSoon();
    }
  }

  private boolean mayWait() {
    return servedCrowdLast && singleMessages == 0 && unansweredPing == null;
  }

  void onSoon() {
    flushingSoon = false;
    flush();
  }

  void onDelayElapsed(int flushesBefore) {
    if (flushes == flushesBefore) {
      flush();
    }
  }

  void onBackgroundTurn() {
    flushingInBackground = false;
    flush();
  }

  /**
   * Writes what the socket has room for, but leaves a crowd's backlog to the background after one
   * write.
   */
  void flush() {
    flushes++;
    flushingLater = false;
    for (boolean isFirst = true; socket.isWritable(); isFirst = false) {
      releaseWritten(); // A writable channel holds almost nothing.
      sendPongIfDue();
      if (first == null && partlySent == null) {
        return;
      } else if (!isFirst && mayWait()) {
        flushInBackground();
        return;
      } else if (partlySent == null) {
        writeFrame();
      } else {
        writePiece(partlySent);
      }
    }
  }

  private void writeFrame() {
    FrameBuilder frame = loop.frames;
    frame.begin();
    MessageSource served = null;
    for (MessageSource source = first; source != null && partlySent == null; source = first) {
      byte[] json = source.peek();
      if (json == null) {
        removeFirst(source);
        continue;
      } else if (fits(frame.size(), json.length)) {
        frame.add(json);
      } else if (frame.size() == 0) {
        loop.partlySent.hold(json);
        partlySent = json;
      } else {
        break;
      }
      source.advance();
      served = source;
      servedCrowdLast = source.isInCrowd();
    }
    if (served != null && served.equals(first)) {
      removeFirst(served);
      add(served);
    }
    if (partlySent != null) {
      writePiece(partlySent);
    } else if (frame.size() > 0) {
      write(frame.finish());
    }
  }

  /** Asks the budget only for the message that would make the frame more than a small one. */
  private boolean fits(int frameBytes, int moreBytes) {
    int bytes = frameBytes + moreBytes;
    return bytes < SMALL_WRITE_BYTES
        || bytes < (frameBytes > SMALL_WRITE_BYTES ? FrameBuilder.MAX_BYTES : maxWriteBytes());
  }

  private int maxWriteBytes() {
    return loop.resources.unsent.isTight() ? SMALL_WRITE_BYTES : FrameBuilder.MAX_BYTES;
  }

  private void writePiece(byte[] json) {
    int offset = sentBytes;
    int length = Math.min(json.length - offset, maxWriteBytes());
    sentBytes += length;
    if (sentBytes == json.length) {
      dropPartlySent();
    }
    write(loop.frames.piece(json, offset, length));
    sendReasonIfDue();
  }

  private void write(ByteBuffer bytes) {
    int length = bytes.remaining();
    quietMillis = 0;
    socket.write(bytes);
    if (!socket.isWritable() && channel.isOpen()) {
      account.charge(length);
      writtenCharge += length;
    }
  }

  /** Flushes once more, ends the frame that has begun, and sends the reason and nothing more. */
  void close(WebSocketCloseStatus status, String reason) {
    if (closed) {
      return;
    }
    flush();
    dropMessages();
    unsentReason = new WebSocketCloseStatus(status.code(), reason);
    sendReasonIfDue();
    Future<?> linger =
        channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(done -> linger.cancel(false));
  }

  private void sendReasonIfDue() {
    WebSocketCloseStatus reason = unsentReason;
    if (reason != null && partlySent == null) {
      unsentReason = null;
      // Only the output is shut down. A full close with requests unread would reset the connection,
      // and the client could lose the reason.
      socket
          .writeControlFrame(new CloseWebSocketFrame(reason))
          .addListener(written -> ((DuplexChannel) channel).shutdownOutput());
    }
  }

  /** Drops everything, because the channel has closed. */
  void discard() {
    dropMessages();
    dropPartlySent();
    releaseWritten();
  }

  private void dropMessages() {
    closed = true;
    for (MessageSource source = first; source != null; source = first) {
      if (source instanceof SingleMessage && source.peek() != null) {
        source.advance();
      }
      removeFirst(source);
    }
  }

  private void dropPartlySent() {
    if (partlySent != null) {
      loop.partlySent.release(partlySent);
      partlySent = null;
      sentBytes = 0;
    }
  }

  private void releaseWritten() {
    if (writtenCharge > 0) {
      account.release(writtenCharge);
      writtenCharge = 0;
    }
  }
}
