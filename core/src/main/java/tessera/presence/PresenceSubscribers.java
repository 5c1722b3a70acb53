package tessera.presence;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.api.Presence;
import tessera.base.ServerId;
import tessera.runtime.TokenBucket;

/**
 * The local participants and remote servers that want one board's presence from this server. It
 * exists only while there are any.
 */
final class PresenceSubscribers {
  /**
   * The limit for one board. Every update goes to every participant, so the cost is quadratic, and
   * cursors on a crowded board update less often.
   */
  static final int MAX_COPIES_PER_SECOND = 10_000;

  final String board;
  final TokenBucket copies = new TokenBucket(MAX_COPIES_PER_SECOND, MAX_COPIES_PER_SECOND);

  /** The local participants. The gateway's connection limit bounds their number. */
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
