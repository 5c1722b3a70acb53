package tessera.server.gateway.websocket;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.server.gateway.connection.ConnectionMemoryBudget;

/**
 * The events of one {@link ServiceWatch}, queued once for all who read them. Every watch starts
 * with a feed of its own, which {@link BoardFeeds} merges into another when the two are level. One
 * event loop owns it.
 *
 * <p>An event costs nothing for a reader that is behind already, so the work for a crowd grows with
 * the number of writes, and not with that of events.
 */
final class BoardFeed {
  /** More readers than this are a crowd, which is served in the background. */
  private static final int MAX_PROMPT_READERS = 32;

  final BoardFeeds feeds;
  private final ServiceWatch source;

  /** The first {@link #caughtUp} of these have sent everything, and are in no socket's queue. */
  private final List<FeedReader> readers = new ArrayList<>(1);

  private int caughtUp;

  /** The connection's account, until the feed is shared. */
  private ConnectionMemoryBudget.Account account;

  /** Exists once the feed is shared. */
  private @Nullable LaggardSnapshots snapshots;

  private FeedLink end = new FeedLink().hold();
  private long position;
  private boolean isStalled;
  private boolean isSourcePaused;
  private List<Event.Held> holds = List.of();

  BoardFeed(BoardFeeds feeds, ServiceWatch source, ConnectionMemoryBudget.Account account) {
    this.feeds = feeds;
    this.source = source;
    this.account = account;
  }

  /** Adds the reader for whom the feed was made. */
  FeedReader firstReader(WebSocketSender sender) {
    var reader = new FeedReader(sender, this, end);
    readers.add(reader);
    caughtUp++;
    return reader;
  }

  /** Returns the size of all events so far. */
  long position() {
    return position;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Returns the holds that the feed has shown last. */
  List<Event.Held> holds() {
    return holds;
  }

  boolean hasCrowd() {
    return readers.size() > MAX_PROMPT_READERS;
  }

  boolean hasReaders() {
    return !readers.isEmpty();
  }

  /**
   * Returns whether, after this event, its readers are owed the same as those of a feed that has
   * just queued it.
   */
  boolean mayMergeInto(BoardFeed other, Event event) {
    return hasReaders()
        && other.hasReaders()
        && !isStalled
        && !other.isStalled
        && (event instanceof Event.Snapshot || Event.Held.areSame(holds, other.holds));
  }

  /** Queues an event, and returns its link. Readers whose backlog leaves no room are closed. */
  FeedLink append(Event event, byte[] json) {
    if (!account.hasRoomFor(json.length)) {
      closeSlowest(json.length);
    }
    FeedLink link = end;
    if (hasReaders()) {
      end = new FeedLink().hold();
      link.fill(json, account, end);
      link.release();
      announce(event, json);
      link.isStalled = isStalled;
      if (snapshots != null) {
        snapshots.onEvent(event, end, position, readers);
      }
    }
    return link;
  }

  /** Hands all readers to a feed that has just queued this one's next event, at {@code link}. */
  void mergeInto(BoardFeed other, Event event, byte[] json, FeedLink link) {
    other.share();
    end.leadTo(link);
    wake(hasCrowd() || other.hasCrowd());
    announce(event, json);
    for (FeedReader reader : readers) {
      reader.onMerged(other);
      reader.index = other.readers.size();
      other.readers.add(reader);
    }
    readers.clear();
    close();
  }

  private void share() {
    if (snapshots == null) {
      snapshots = new LaggardSnapshots(this);
      account = feeds.resources.unsent.newAccount();
      source.onShared(feeds.sharedInTransit);
      resumeSourceIfDue();
    }
  }

  private void announce(Event event, byte[] json) {
    if (event instanceof Event.Snapshot snapshot) {
      holds = snapshot.pending();
    } else if (event instanceof Event.Pending pending) {
      holds = pending.pending();
    } else if (event instanceof Event.Stalled || event instanceof Event.Live) {
      isStalled = event instanceof Event.Stalled;
    }
    position += json.length;
    feeds.owe((long) json.length * readers.size());
    wake(hasCrowd());
  }

  private void wake(boolean isCrowd) {
    for (int i = 0; i < caughtUp; i++) {
      FeedReader reader = readers.get(i);
      WebSocketWriteBuffer socket = reader.sender.writeBuffer();
      socket.add(reader);
      if (isCrowd) {
        socket.flushInBackground();
      } else {
        socket.flushEvents();
      }
    }
    caughtUp = 0;
  }

  private void closeSlowest(int wantedBytes) {
    var slowestFirst = new ArrayList<>(readers);
    slowestFirst.sort(Comparator.comparingLong(reader -> -reader.bytesBefore(position)));
    for (int i = 0; i < slowestFirst.size() && !account.hasRoomFor(wantedBytes); i++) {
      slowestFirst.get(i).sender.tooSlow();
    }
  }

  /** Closes every reader's connection, because the service had to drop an event. */
  void onOverflow() {
    List.copyOf(readers).forEach(reader -> reader.sender.tooSlow());
  }

  void onCaughtUp(FeedReader reader) {
    moveTo(reader, caughtUp++);
    resumeSourceIfDue();
  }

  void onSourcePaused() {
    isSourcePaused = true;
    resumeSourceIfDue();
  }

  private void resumeSourceIfDue() {
    if (isSourcePaused && (snapshots != null || caughtUp == readers.size())) {
      isSourcePaused = false;
      source.resume();
    }
  }

  void remove(FeedReader reader) {
    feeds.owe(-reader.bytesBefore(position));
    if (reader.index < caughtUp) {
      moveTo(reader, --caughtUp);
    }
    moveTo(reader, readers.size() - 1);
    readers.remove(reader.index);
    if (readers.isEmpty()) {
      close();
    }
  }

  private void moveTo(FeedReader reader, int index) {
    if (reader.index != index) {
      Collections.swap(readers, reader.index, index);
      readers.get(reader.index).index = reader.index;
      reader.index = index;
    }
  }

  private void close() {
    end.release();
    source.cancel();
    if (snapshots != null) {
      snapshots.cancel();
    }
  }
}
