package tessera.presence;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.api.Presence;
import tessera.base.ServerId;

/** Who wants one board's presence from this server. It exists only while somebody does. */
final class PresenceSubscribers {
  /** Everyone hears everyone, so the cost is quadratic. A crowded board gets jerkier cursors. */
  static final int MAX_COPIES_PER_SECOND = 10_000;

  final String board;
  final TokenBucket copies = new TokenBucket(MAX_COPIES_PER_SECOND);

  /** Bounded by the gateway's connections. */
  final Map<Presence.Participant, Consumer<Presence>> participants = new LinkedHashMap<>();

  /** The servers that this one relays to, and when each one's lease ends. */
  final Map<ServerId, Long> listeners = new LinkedHashMap<>();

  PresenceSubscribers(String board) {
    this.board = board;
  }

  boolean isEmpty() {
    return participants.isEmpty() && listeners.isEmpty();
  }
}
