package tessera.server.gateway.websocket;

import static java.util.Objects.requireNonNull;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EraId;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.LaneOutbox;
import tessera.server.gateway.json.ResponseJson;
import tessera.server.runtime.ServiceLane;

/**
 * A watch at the service, whose events it passes from the lane to a {@link BoardFeed}. While the
 * feed has one reader, the watch is paused after each window of events until the socket has taken
 * them. A shared feed is not paced, because its slowest reader would hold up the others.
 */
final class ServiceWatch implements Consumer<Event> {
  private static final int WINDOW_BYTES = 256 << 10;

  /** While the room for unread events is tight, a window must fit a connection's allowance. */
  private static final int TIGHT_WINDOW_BYTES = 16 << 10;

  private static final long ERA_CHECK_MILLIS = 2_000;

  final BoardFeed feed;
  private final ServiceLane lane;
  private final boolean isLocal;

  /** Pays for events on their way to the loop, so that a loop that is behind takes no more. */
  private volatile ConnectionMemoryBudget.Account inTransit;

  private volatile boolean cancelled;
  private volatile boolean isShared;

  // Owned by the lane.
  private @Nullable LaneOutbox outbox;
  private Service.@Nullable Watch watch;
  private long bytesInWindow;
  private boolean isPaused;

  /** It is dropped after use, since the watch may outlive the connection that began it. */
  private @Nullable Consumer<Reply> unanswered;

  /** Once one event is dropped no later one may follow it. */
  private boolean overflowed;

  ServiceWatch(
      BoardFeeds feeds, ServiceLane lane, boolean isLocal, ConnectionMemoryBudget.Account account) {
    this.feed = new BoardFeed(feeds, this, account);
    this.lane = lane;
    this.isLocal = isLocal;
    this.inTransit = account;
  }

  /** Runs on the lane, as {@code answer} will. */
  void start(
      Service service,
      String board,
      OptionalLong after,
      @Nullable EraId era,
      Consumer<Reply> answer) {
    outbox = feed.feeds.bridge.outbox();
    unanswered = answer;
    if (era == null || after.isEmpty()) {
      begin(service, board, after);
      return;
    }
    service.submit(
        new Request.EraCheck(board, era, after.getAsLong()),
        ERA_CHECK_MILLIS,
        checked -> {
          // Only a snapshot tells a watcher its era.
          if (checked.answer().equals(Answer.Invalid.OTHER_ERA)
              || checked.answer().equals(Request.EraCheck.OTHER_ERA_FOLLOWS)) {
            begin(service, board, OptionalLong.empty());
          } else if (checked.answer() instanceof Answer.Reached) {
            begin(service, board, after);
          } else {
            onAnswer(checked);
          }
        });
  }

  private void begin(Service service, String board, OptionalLong after) {
    watch = service.watch(board, after, isLocal, this::onAnswer, this);
  }

  private void onAnswer(Reply reply) {
    if (cancelled) {
      lane.execute(this::stop);
    }
    Consumer<Reply> answer = requireNonNull(unanswered);
    unanswered = null;
    answer.accept(reply);
  }

  @Override
  public void accept(Event event) {
    if (overflowed) {
      return;
    }
    LaneOutbox out = requireNonNull(outbox);
    ConnectionMemoryBudget.Account account = inTransit;
    long bytes = ResponseJson.bytes(event);
    long charge = out.chargeFor(event, bytes);
    if (charge > 0 && !account.tryCharge(charge)) {
      overflowed = true;
      out.add(feed::onOverflow);
    } else {
      out.add(event, new Delivery(this, event, account, charge));
    }
    bytesInWindow += bytes;
    if (!isPaused && !isShared && watch != null && isWindowFull()) {
      isPaused = true;
      watch.setPaused(true);
      out.add(feed::onSourcePaused);
    }
  }

  private boolean isWindowFull() {
    return bytesInWindow > TIGHT_WINDOW_BYTES
        && (bytesInWindow > WINDOW_BYTES || feed.feeds.resources.unsent.isTight());
  }

  /** Opens the next window. */
  void resume() {
    lane.execute(
        () -> {
          bytesInWindow = 0;
          isPaused = false;
          if (watch != null) {
            watch.setPaused(false);
          }
        });
  }

  /**
   * This is not a lambda, because those are slow to create. See journal/experiments/collector.md.
   */
  private record Delivery(
      ServiceWatch watch, Event event, ConnectionMemoryBudget.Account account, long charge)
      implements Runnable {
    @Override
    public void run() {
      if (charge > 0) {
        account.release(charge);
      }
      watch.feed.feeds.deliver(watch.feed, watch.isLocal, event);
    }
  }

  /** Notes that the feed is shared from now on, and who pays for its events on their way. */
  void onShared(ConnectionMemoryBudget.Account account) {
    isShared = true;
    inTransit = account;
  }

  void cancel() {
    cancelled = true;
    lane.execute(this::stop);
  }

  /**
   * Cancels the watch, but not before it is answered: the client must get an answer even for a
   * watch that it has cancelled.
   */
  private void stop() {
    if (unanswered == null && watch != null) {
      watch.cancel();
      watch = null;
    }
  }
}
