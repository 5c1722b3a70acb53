package tessera.server.gateway.websocket;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import tessera.server.gateway.connection.ConnectionMemoryBudget;

/**
 * A place in a {@link BoardFeed}'s chain of encoded events. An event stays, and is charged once,
 * for as long as a reader is at its link or before it. The last link is empty, and several links
 * may lead to the same one.
 */
final class FeedLink {
  byte @Nullable [] json;
  @Nullable FeedLink next;

  /** Whether a reader that has passed this link has been told of a stall, and not of its end. */
  boolean isStalled;

  private ConnectionMemoryBudget.@Nullable Account account;

  /** Counts the readers and links that lead here, and the feed while this is its last link. */
  private int holders;

  void fill(byte[] json, ConnectionMemoryBudget.Account account, FeedLink next) {
    this.json = json;
    this.account = account;
    account.charge(MessageSource.chargeFor(json));
    leadTo(next);
  }

  void leadTo(FeedLink next) {
    this.next = next.hold();
  }

  FeedLink hold() {
    holders++;
    return this;
  }

  void release() {
    FeedLink link = this;
    while (link != null && --link.holders == 0) {
      link = link.clear();
    }
  }

  private @Nullable FeedLink clear() {
    FeedLink following = next;
    if (json != null) {
      requireNonNull(account).release(MessageSource.chargeFor(json));
    }
    json = null;
    next = null;
    return following;
  }
}
