package tessera.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import tessera.bench.wire.WebSocketFrames;

/**
 * A plaintext WebSocket that sits directly on an event loop's epoll set. With thousands of
 * connections, each object of a Netty channel and its pipeline is a cache miss for every message.
 */
abstract class LeanSocket implements EpollIoHandle, WebSocketFrames.Reader {
  /** Buffers that all sockets of one event loop share. They are empty between calls. */
  static final class Buffers {
    private final ByteBuf in = Unpooled.directBuffer(1 << 16);
    private final ByteBuf out = Unpooled.directBuffer(1 << 16);
    private final byte[] frames = new byte[in.capacity()];
  }

  private final Socket socket = Socket.newSocketStream();
  private final WebSocketFrames frames = new WebSocketFrames(this);
  private final Buffers buffers;
  private @Nullable IoRegistration registration;

  /** What the kernel has not taken yet. While there is any, the loop reports room to write. */
  private @Nullable ByteBuf unsent;

  LeanSocket(Buffers buffers) {
    this.buffers = buffers;
  }

  /**
   * Is called once if the connection fails or the server closes it, and never from within a send.
   */
  abstract void onLost();

  final void connect(IoEventLoop loop, URI server) {
    unsent = Unpooled.directBuffer();
    unsent.writeCharSequence(frames.upgrade(server.getAuthority(), "/v1/ws"), UTF_8);
    try {
      socket.setTcpNoDelay(true);
      socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
    } catch (IOException refused) {
      // The loop reports an unconnected socket at once, and reading from it then fails.
    }
    registration = loop.register(this).getNow();
    registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
  }

  final void send(String text) {
    send(WebSocketFrames.TEXT, text.getBytes(UTF_8));
  }

  @Override
  public final void onPing(byte[] payload) {
    send(WebSocketFrames.PONG, payload);
  }

  private void send(int opcode, byte[] payload) {
    if (unsent != null) {
      WebSocketFrames.write(unsent, opcode, payload);
    } else if (socket.isOpen()) {
      ByteBuf frame = buffers.out.clear();
      WebSocketFrames.write(frame, opcode, payload);
      if (!write(frame)) {
        unsent = Unpooled.directBuffer().writeBytes(frame);
        requireNonNull(registration).submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT));
      }
    }
  }

  /** Returns whether the kernel took everything. */
  private boolean write(ByteBuf bytes) {
    try {
      bytes.skipBytes(
          socket.sendAddress(bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
      return !bytes.isReadable();
    } catch (IOException broken) {
      return false; // The next read fails too.
    }
  }

  @Override
  public final void handle(IoRegistration ready, IoEvent event) {
    if (unsent != null && write(unsent)) {
      unsent.release();
      unsent = null;
      ready.submit(EpollIoOps.EPOLLIN);
    }
    ByteBuf in = buffers.in;
    try {
      int count = socket.recvAddress(in.memoryAddress(), 0, in.capacity());
      if (count < 0) {
        throw new EOFException();
      }
      frames.onBytes(in.setIndex(0, count), buffers.frames);
    } catch (IOException | IllegalStateException | IllegalArgumentException brokenOrGarbled) {
      close();
      onLost();
    }
  }

  @Override
  public final FileDescriptor fd() {
    return socket;
  }

  @Override
  public final void close() {
    if (socket.isOpen()) {
      requireNonNull(registration).cancel();
      try {
        socket.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
