package tessera.server.gateway.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.server.runtime.ServiceLane;
import tessera.server.runtime.ServiceThread;

/** Drains a gateway's connections at shutdown, so that none closes with a request unanswered. */
public final class ConnectionDrainer {
  /** Marks the handler of a connection that closes by itself once it has answered, as HTTP does. */
  public interface ClosesAfterLastAnswer extends ChannelHandler {}

  /** Each connection is told of each stage, as an event in its pipeline. */
  public enum Stage {
    SERVING,
    /** Clients are asked to go elsewhere, and still served. */
    LEAVING,
    /** New requests are refused, and those under way are answered. */
    CLOSING,
    CLOSED
  }

  /**
   * The delay is short, because the client should try another server: this one is about to be gone.
   */
  private static final int RETRY_AFTER_MILLIS = 10;

  public static final Reply REFUSAL =
      new Reply(
          new Answer.Refused(
              Answer.Refused.Reason.CATCHING_UP,
              "this server is stopping; ask another",
              RETRY_AFTER_MILLIS),
          null);

  private static final long POLL_MILLIS = 5;
  private static final long STEP_TIMEOUT_MILLIS = 500;

  private final ChannelGroup channels;
  private volatile Stage stage = Stage.SERVING;

  ConnectionDrainer(ChannelGroup channels) {
    this.channels = channels;
  }

  /** Registers a connection whose pipeline is complete. */
  public void admit(Channel channel) {
    channels.add(channel);
    if (stage != Stage.SERVING) {
      channel.pipeline().fireUserEventTriggered(stage);
    }
  }

  /**
   * Runs all stages, and returns when the connections have closed. A stuck request gets the default
   * timeout to finish.
   */
  public void drain(
      Duration notice,
      Channel listener,
      EventLoopGroup loops,
      ServiceThread thread,
      ConnectionMemoryBudget inFlight)
      throws InterruptedException {
    enter(Stage.LEAVING, loops);
    Thread.sleep(notice.toMillis());
    listener.close().await(STEP_TIMEOUT_MILLIS);

    enter(Stage.CLOSING, loops);
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(RequestValidator.USUAL_MILLIS);
    while ((inFlight.usedBytes() > 0 || awaitsHttpAnswer())
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_MILLIS);
    }
    // A read stops counting as in flight in the turn that answers it, but reaches its event
    // loop only when that turn ends.
    var handedOver = new CountDownLatch(thread.lanes().size());
    for (ServiceLane lane : thread.lanes()) {
      lane.execute(() -> thread.afterTurn(handedOver::countDown));
    }
    boolean unused = handedOver.await(STEP_TIMEOUT_MILLIS, MILLISECONDS);

    enter(Stage.CLOSED, loops);
    channels.newCloseFuture().await(STEP_TIMEOUT_MILLIS);
  }

  /** An HTTP connection closes by itself after its last answer. */
  private boolean awaitsHttpAnswer() {
    return channels.stream()
        .anyMatch(open -> open.pipeline().get(ClosesAfterLastAnswer.class) != null);
  }

  private void enter(Stage next, EventLoopGroup loops) throws InterruptedException {
    stage = next;
    channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(next));
    for (EventExecutor loop : loops) {
      loop.submit(() -> {}).await(STEP_TIMEOUT_MILLIS);
    }
  }
}
