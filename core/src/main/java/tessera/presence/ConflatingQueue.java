package tessera.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import tessera.base.Counter;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * The presence messages that are waiting for room on the link to one peer. A newer message replaces
 * an older one on the same topic, so a slow link carries fewer cursor updates instead of older
 * ones. All presence shares one stream, and so takes at most one board's share of the link.
 */
final class ConflatingQueue implements Links.Source {
  /** The queue's capacity. When it is full, the oldest message is dropped. */
  static final int MAX_MESSAGES = 2_048;

  private static final long STALE_NANOS = SECONDS.toNanos(2);

  private record Waiting(PresenceMessage message, long sinceNanos) {}

  private final Links.Channel channel;
  private final Clock clock;
  private final Counter dropped;
  private final Map<PresenceMessage.Topic, Waiting> byTopic = new LinkedHashMap<>();

  ConflatingQueue(ServerId peer, Links links, Clock clock, Counter dropped) {
    this.clock = clock;
    this.dropped = dropped;
    this.channel = links.channel(peer, Links.Protocol.PRESENCE, 0, this);
  }

  void add(PresenceMessage message) {
    if (byTopic.put(message.topic(), new Waiting(message, clock.nanos())) != null) {
      dropped.increment();
    } else if (byTopic.size() > MAX_MESSAGES) {
      takeOldest();
      dropped.increment();
    }
    channel.wake();
  }

  @Override
  public boolean poll(Member peer, Encoder out) {
    while (!byTopic.isEmpty()) {
      Waiting waiting = takeOldest();
      if (clock.nanos() - waiting.sinceNanos() < STALE_NANOS) {
        byte[] message = waiting.message().toBytes();
        out.raw(message, 0, message.length);
        return true;
      }
      dropped.increment();
    }
    return false;
  }

  private Waiting takeOldest() {
    Iterator<Waiting> oldestFirst = byTopic.values().iterator();
    Waiting oldest = oldestFirst.next();
    oldestFirst.remove();
    return oldest;
  }
}
