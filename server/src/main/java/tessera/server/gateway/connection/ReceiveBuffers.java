package tessera.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Provides the buffers that one event loop's sockets are read into. Each pass of reads starts with
 * the same small one, unless a handler has kept that, and goes on to larger ones while it fills
 * them. That loop owns it.
 */
public final class ReceiveBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int FIRST_BYTES = 2 << 10;
  private static final int MAX_BYTES = 64 << 10;
  private static final int READS_PER_PASS = 16;

  private @Nullable ByteBuf reused;

  public ReceiveBuffers() {
    super(READS_PER_PASS);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return Math.max(FIRST_BYTES, Math.min(MAX_BYTES, 4 * totalBytesRead()));
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        return totalBytesRead() == 0 ? first(allocator) : allocator.ioBuffer(guess());
      }
    };
  }

  private ByteBuf first(ByteBufAllocator allocator) {
    if (reused != null && reused.refCnt() > 1) {
      reused.release();
      reused = null;
    }
    if (reused == null) {
      reused = allocator.ioBuffer(FIRST_BYTES, FIRST_BYTES);
    }
    return reused.clear().retain();
  }
}
