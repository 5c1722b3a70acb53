package tessera.server.gateway.websocket;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** One watch's place in a {@link BoardFeed}. The connection's event loop owns it. */
final class FeedReader extends MessageSource {
  final WebSocketSender sender;

  /** Its place among its feed's readers. */
  int index;

  // Both are null once the watch is cancelled.
  private @Nullable BoardFeed feed;
  private @Nullable FeedLink link;

  /** The feed's {@link BoardFeed#position}, less the bytes that this reader has yet to send. */
  private long position;

  private boolean isStalled;

  /** Starts at the end of a feed. */
  FeedReader(WebSocketSender sender, BoardFeed feed, FeedLink end) {
    this.sender = sender;
    this.feed = feed;
    this.link = end.hold();
    this.position = feed.position();
  }

  @Override
  byte @Nullable [] peek() {
    while (link != null && link.json == null) {
      if (link.next == null) {
        requireNonNull(feed).onCaughtUp(this);
        return null;
      }
      moveTo(link.next);
    }
    return link == null ? null : link.json;
  }

  @Override
  void advance() {
    FeedLink sent = requireNonNull(link);
    isStalled = sent.isStalled;
    skipTo(requireNonNull(sent.next), position + requireNonNull(sent.json).length);
  }

  @Override
  boolean isInCrowd() {
    return feed != null && feed.hasCrowd();
  }

  void skipTo(FeedLink next, long nextPosition) {
    requireNonNull(feed).feeds.owe(position - nextPosition);
    position = nextPosition;
    moveTo(next);
  }

  private void moveTo(FeedLink next) {
    FeedLink left = requireNonNull(link);
    link = next.hold();
    left.release();
  }

  /** Returns how many bytes it has yet to send before it reaches that position of its feed. */
  long bytesBefore(long feedPosition) {
    return feed == null ? 0 : feedPosition - position;
  }

  boolean isStalled() {
    return isStalled;
  }

  /** Changes over to a feed that its chain leads to, and that is at the same event. */
  void onMerged(BoardFeed into) {
    position += into.position() - requireNonNull(feed).position();
    feed = into;
  }

  /** Drops the events that it has not begun to send. */
  void cancel() {
    if (feed != null) {
      feed.remove(this);
      requireNonNull(link).release();
      feed = null;
      link = null;
    }
  }
}
