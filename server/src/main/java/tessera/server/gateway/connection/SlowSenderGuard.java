package tessera.server.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what one event loop holds of requests that have yet to arrive whole, which takes no token.
 *
 * <p>When that is too much, the connection that has gone longest without finishing a request is
 * closed. Refusing the newest would let a few hundred slow senders keep everybody out.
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

  /** What one connection is sending. Owned by the loop. */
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

    /** Says how much memory the connection's input takes now, and whether more of it is owed. */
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
      channel.close();
      // Netty would let go only when the loop has read from every other socket that is ready.
      while (channel.pipeline().get(Holder.class) != null) {
        channel.pipeline().remove(Holder.class);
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
