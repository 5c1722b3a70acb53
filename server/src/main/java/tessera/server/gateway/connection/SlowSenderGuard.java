package tessera.server.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that one event loop spends on partly received requests, which even
 * unauthenticated clients can send.
 *
 * <p>Over the bound, the connection that has gone longest without finishing a request is closed.
 * Refusing the newest instead would let a few hundred slow senders lock everybody out.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // Nothing is to be done about a failed close.
final class SlowSenderGuard {
  /** A request that has begun gets between one and two such periods to end. */
  public static final int PATIENCE_SECONDS = 60;

  /** A handler that holds input. */
  public interface Holder extends ChannelHandler {}

  private final GatewayResources resources;
  private final long maxBytes;
  private final Set<Intake> slowestFirst = new LinkedHashSet<>();
  private long totalBytes;

  public SlowSenderGuard(GatewayResources resources, long maxBytes) {
    this.resources = resources;
    this.maxBytes = maxBytes;
  }

  public Intake intakeOf(Channel channel) {
    var intake = new Intake(channel);
    channel.closeFuture().addListener(closed -> intake.onClosed());
    return intake;
  }

  /** Tracks the partly received input of one connection. The loop owns it. */
  public final class Intake {
    private final Channel channel;
    private long heldBytes;
    private boolean isAwaited;
    private boolean hasFinishedOne;
    private @Nullable Future<?> review;

    private Intake(Channel channel) {
      this.channel = channel;
    }

    public void onRequestFinished() {
      hasFinishedOne = true;
      account(0);
    }

    /**
     * Records how much memory the connection's input now takes, and whether more input is expected.
     */
    public void hold(long bytes, boolean isAwaited) {
      if (!channel.isOpen()) {
        return;
      }
      this.isAwaited = isAwaited;
      account(bytes);
      if (isAwaited && review == null) {
        hasFinishedOne = false;
        review = channel.eventLoop().schedule(this::review, PATIENCE_SECONDS, TimeUnit.SECONDS);
      }
      while (totalBytes > maxBytes) {
        slowestFirst.iterator().next().evict();
      }
    }

    private void review() {
      review = null;
      if (isAwaited && !hasFinishedOne) {
        evict();
      } else {
        hold(heldBytes, isAwaited);
      }
    }

    private void evict() {
      resources.slowSenders.increment();
      account(0);
      ChannelPipeline pipeline = channel.pipeline();
      // TLS is bypassed, since it would keep the socket open until it had said goodbye.
      ChannelHandlerContext tls = pipeline.context(MeteredSslHandler.class);
      (tls == null ? pipeline : tls).close();
      // Netty would free the buffers only after the loop has read from every other ready socket.
      // A decoder that is removed passes on what it holds, so those after it must go first.
      List<ChannelHandler> handlers = List.copyOf(pipeline.toMap().values());
      for (int i = handlers.size() - 1; i >= 0; i--) {
        if (handlers.get(i) instanceof Holder holder && pipeline.context(holder) != null) {
          pipeline.remove(holder);
        }
      }
    }

    private void onClosed() {
      account(0);
      if (review != null) {
        review.cancel(false);
      }
    }

    private void account(long bytes) {
      if (bytes == heldBytes) {
        return;
      }
      totalBytes += bytes - heldBytes;
      resources.arrivingBytes.add(bytes - heldBytes);
      heldBytes = bytes;
      if (bytes == 0) {
        slowestFirst.remove(this);
      } else {
        slowestFirst.add(this);
      }
    }
  }
}
