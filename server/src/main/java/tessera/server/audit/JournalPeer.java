package tessera.server.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.runtime.Clock;

/** What one other server is known to hold. At most one offer to it is unanswered at a time. */
final class JournalPeer {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);
  private static final long UNREADABLE_NANOS = SECONDS.toNanos(10);
  private static final long UNKNOWN = -1;

  private final LocalJournals journals;
  private final Clock clock;
  private final Links.Channel channel;
  private final Queue<byte[]> outbox = new ArrayDeque<>();
  private final Map<Long, Long> held = new HashMap<>();
  private final Set<Long> toOffer = new LinkedHashSet<>();
  private final Map<Long, Long> unreadableSinceNanos = new HashMap<>();
  private @Nullable Map<Long, Long> lengthsWhenAsked;
  private long offeredNanos = Clock.NEVER;

  JournalPeer(ServerId server, LocalJournals journals, Links links, Clock clock) {
    this.journals = journals;
    this.clock = clock;
    this.channel = links.channel(server, Links.Protocol.AUDIT, 0, Links.Source.of(outbox::poll));
  }

  /** Returns how many bytes of a journal the peer has confirmed, or -1 if it was never asked. */
  long heldOf(long journal) {
    return held.getOrDefault(journal, UNKNOWN);
  }

  /** Whether the peer may lack some of these first bytes of a journal. */
  boolean isOwed(long journal, long length) {
    return heldOf(journal) < length;
  }

  /** Whether every read of the part that the peer lacks has failed for long. */
  boolean cannotBeSent(long journal) {
    return unreadableSinceNanos.getOrDefault(journal, Clock.NEVER)
        < clock.nanos() - UNREADABLE_NANOS;
  }

  /** A peer with a new disk waits only for the records that existed at its first question. */
  Map<Long, Long> lengthsWhenAsked(Map<Long, Long> now) {
    if (lengthsWhenAsked == null) {
      lengthsWhenAsked = now;
    }
    return lengthsWhenAsked;
  }

  /** Questions do not pile up for a peer that is out of reach. */
  void askForCopiesLeft() {
    if (outbox.isEmpty()) {
      send(new JournalMessage.Append(JournalMessage.COPIES_LEFT, 0, new byte[0]));
    }
  }

  /** Whether the peer has left an offer unanswered for long. */
  boolean isSilent() {
    return offeredNanos < clock.nanos() - PATIENCE_NANOS;
  }

  /** Sends the next part of a journal when its turn comes. */
  void offer(long journal) {
    toOffer.add(journal);
    offerNext();
  }

  /** Notes an answer. A journal with over one chunk left to send is offered again without delay. */
  void onHolds(long journal, long length) {
    boolean hasAdvanced = length > heldOf(journal);
    held.put(journal, length);
    offeredNanos = Clock.NEVER;
    if (hasAdvanced && journals.lengthOf(journal) - length > CHUNK_BYTES) {
      toOffer.add(journal);
    }
  }

  /** Forgets what the peer held, because it has restarted and may have lost its disk. */
  void forgetHoldings() {
    held.clear();
  }

  /** Forgets the unanswered offer too, because a new session has discarded it. */
  void onSession() {
    forgetHoldings();
    lengthsWhenAsked = null;
    outbox.clear();
    offeredNanos = Clock.NEVER;
  }

  void send(JournalMessage message) {
    var out = new Encoder();
    message.write(out);
    outbox.add(out.toBytes());
    channel.wake();
  }

  /** This server's own journal goes first, because actions wait for it. */
  void offerNext() {
    while (offeredNanos == Clock.NEVER && !toOffer.isEmpty()) {
      long journal = toOffer.contains(journals.own()) ? journals.own() : toOffer.iterator().next();
      toOffer.remove(journal);
      long from = heldOf(journal);
      if (from == UNKNOWN) {
        offeredNanos = clock.nanos();
        send(new JournalMessage.Append(journal, 0, new byte[0]));
      } else if (from < journals.lengthOf(journal)) {
        offeredNanos = clock.nanos();
        journals.read(
            journal,
            from,
            CHUNK_BYTES,
            bytes -> {
              if (bytes.length == 0) {
                unreadableSinceNanos.putIfAbsent(journal, clock.nanos());
              } else {
                unreadableSinceNanos.remove(journal);
              }
              send(new JournalMessage.Append(journal, from, bytes));
            });
      }
    }
  }
}
