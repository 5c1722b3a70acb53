package tessera.server.gateway.websocket;

import io.netty.util.concurrent.Ticker;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.server.gateway.connection.ConnectionMemoryBudget;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.json.ResponseJson;

/**
 * Passes events to the {@link BoardFeed}s of one event loop, and merges those that are level. That
 * loop owns it.
 *
 * <p>The service gives an edit or a snapshot to all its watchers in a row. Two feeds that get the
 * very same bytes are therefore at one place of one board, which equal names and numbers would not
 * prove: a board can be deleted and made again.
 */
final class BoardFeeds {
  private static final int SHARED_RESERVE_BYTES = 2 << 20;

  final ServiceBridge bridge;
  final GatewayResources resources;
  final Ticker ticker;

  /**
   * Pays for shared feeds' events on their way here. Without its reserve, a laggard that has spent
   * the budget would make a lane drop an event of the whole crowd.
   */
  final ConnectionMemoryBudget.Account sharedInTransit;

  /** It is kept only for the length of a batch, since it may be large. */
  private @Nullable Encoded latest;

  /** The bytes that all readers together have yet to send. */
  private long owedBytes;

  private static final class Encoded {
    final Event event;
    final byte[] json;

    // A local watch ends when its replica moves away, and another goes on, so they never merge.
    @Nullable Queued local;
    @Nullable Queued anywhere;

    Encoded(Event event, byte[] json) {
      this.event = event;
      this.json = json;
    }
  }

  private record Queued(BoardFeed feed, FeedLink link) {
    /** The link is empty if its readers have all sent the event already. */
    boolean mayTake(BoardFeed other, Event event) {
      return link.json != null && !feed.equals(other) && other.mayMergeInto(feed, event);
    }
  }

  BoardFeeds(ServiceBridge bridge, GatewayResources resources, Ticker ticker) {
    this.bridge = bridge;
    this.resources = resources;
    this.ticker = ticker;
    this.sharedInTransit = resources.unsent.newAccountWithReserve(SHARED_RESERVE_BYTES);
    bridge.afterEachBatch(() -> latest = null);
  }

  void deliver(BoardFeed feed, boolean isLocal, Event event) {
    if (!feed.hasReaders()) {
      return;
    }
    Encoded encoded = encode(event);
    Queued twin = isLocal ? encoded.local : encoded.anywhere;
    if (twin != null && twin.mayTake(feed, event)) {
      feed.mergeInto(twin.feed(), event, encoded.json, twin.link());
      return;
    }
    FeedLink link = feed.append(event, encoded.json);
    if (!(event instanceof Event.Edit || event instanceof Event.Snapshot)) {
      return;
    }
    if (isLocal) {
      encoded.local = new Queued(feed, link);
    } else {
      encoded.anywhere = new Queued(feed, link);
    }
  }

  /** Records compare their arrays by identity. */
  private Encoded encode(Event event) {
    if (latest == null || !latest.event.equals(event)) {
      ResponseJson.event(bridge.writer().begin(), event);
      latest = new Encoded(event, bridge.writer().finish());
    }
    return latest;
  }

  void owe(long bytes) {
    owedBytes += bytes;
  }

  /** Returns whether the readers' backlogs would exceed the budget if they shared nothing. */
  boolean isOverwhelmed() {
    return owedBytes > resources.unsent.limitBytes();
  }
}
