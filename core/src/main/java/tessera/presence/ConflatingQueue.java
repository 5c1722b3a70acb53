package tessera.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.base.Counter;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.runtime.Clock;

/**
 * The notes that wait for room on the link to one peer. A newer note takes the place of an older
 * one on its topic, so a slow link carries fewer cursors, not later ones. All presence shares one
 * stream, and so takes at most one board's share of the link.
 */
final class ConflatingQueue implements Links.Source {
  /** When it is full, the note that has waited longest is dropped. */
  static final int MAX_NOTES = 2_048;

  private static final long STALE_NANOS = SECONDS.toNanos(2);

  private record Waiting(PresenceMessage note, long sinceNanos) {}

  private final Links.Channel channel;
  private final Clock clock;
  private final Counter dropped;
  private final Map<PresenceMessage.Topic, Waiting> byTopic = new LinkedHashMap<>();

  ConflatingQueue(ServerId peer, Links links, Clock clock, Counter dropped) {
    this.clock = clock;
    this.dropped = dropped;
    this.channel = links.channel(peer, Links.Protocol.PRESENCE, 0, this);
  }

  void add(PresenceMessage note) {
    if (byTopic.put(note.topic(), new Waiting(note, clock.nanos())) != null) {
      dropped.increment();
    } else if (byTopic.size() > MAX_NOTES) {
      takeOldest();
      dropped.increment();
    }
    channel.wake();
  }

  @Override
  public byte @Nullable [] poll(Member peer) {
    while (!byTopic.isEmpty()) {
      Waiting waiting = takeOldest();
      if (clock.nanos() - waiting.sinceNanos() < STALE_NANOS) {
        return waiting.note().toBytes();
      }
      dropped.increment();
    }
    return null;
  }

  private Waiting takeOldest() {
    Iterator<Waiting> oldestFirst = byTopic.values().iterator();
    Waiting oldest = oldestFirst.next();
    oldestFirst.remove();
    return oldest;
  }
}
