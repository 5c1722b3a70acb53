package tessera.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Presence;
import tessera.base.Counter;
import tessera.base.Decoder;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.Links;
import tessera.runtime.Clock;
import tessera.runtime.TokenBucket;

/**
 * Handles presence on one server. It serves the participants among its own clients, and relays
 * updates for the boards that it replicates.
 */
public final class PresenceRelay {
  static final int MAX_UPDATES_PER_PARTICIPANT_PER_SECOND = 30;
  static final long RENEW_NANOS = SECONDS.toNanos(2);
  static final long LEASE_NANOS = 3 * RENEW_NANOS;

  /**
   * The limit on copies to participants and peers, over all boards. It keeps edits from waiting
   * behind cursor updates.
   */
  private static final int MAX_COPIES_PER_SECOND = 50_000;

  /** Participants and listeners on boards beyond this number receive nothing. */
  private static final int MAX_BOARDS = 20_000;

  /** Beyond this, the departure of a connection's longest silent client is not published. */
  private static final int MAX_CLIENTS_PER_PARTICIPANT = 64;

  private final ServerId self;
  private final Links links;
  private final Function<String, List<ServerId>> rosters;
  private final Predicate<ServerId> isUp;
  private final Clock clock;
  private final Counter passed;
  private final Counter dropped;
  private final TokenBucket copies = new TokenBucket(MAX_COPIES_PER_SECOND, MAX_COPIES_PER_SECOND);
  private final Map<String, PresenceSubscribers> byBoard = new HashMap<>();
  private final Map<ServerId, ConflatingQueue> queues = new HashMap<>();

  /**
   * Creates the relay and registers it with the links.
   *
   * @param rosters gives a board's roster, or an empty list if this server does not know the board
   * @param isUp whether a server may be up. Asking starts heartbeats to it, so only the relay in
   *     use is asked about
   */
  public PresenceRelay(
      ServerId self,
      Links links,
      Function<String, List<ServerId>> rosters,
      Predicate<ServerId> isUp,
      Clock clock,
      Metrics metrics) {
    this.self = self;
    this.links = links;
    this.rosters = rosters;
    this.isUp = isUp;
    this.clock = clock;
    this.passed = metrics.counter("presence_passed_total", "Presence passed to a seat or a peer");
    this.dropped = metrics.counter("presence_dropped_total", "Presence over a limit, or overtaken");
    metrics.gauge(
        "presence_rooms", "Boards whose presence somebody wants", Metrics.Merge.SUM, byBoard::size);
    links.register(Links.Protocol.PRESENCE, new Receiver());
  }

  /** Adds a participant to a board. The listener must not call back into this class. */
  public Presence.Participant join(String board, Consumer<Presence> listener) {
    PresenceSubscribers subscribers = open(board);
    var participant = new Participant(subscribers);
    subscribers.participants.put(participant, listener);
    if (subscribers.participants.size() == 1) {
      listen(board);
    }
    return participant;
  }

  private PresenceSubscribers open(String board) {
    PresenceSubscribers subscribers = byBoard.get(board);
    if (subscribers == null) {
      subscribers = new PresenceSubscribers(board);
      if (byBoard.size() < MAX_BOARDS) {
        byBoard.put(board, subscribers);
        scheduleRenewal(subscribers);
      }
    }
    return subscribers;
  }

  private void listen(String board) {
    for (ServerId relay : rosters.apply(board)) {
      if (!relay.equals(self)) {
        send(relay, PresenceMessage.listen(board));
      }
    }
  }

  private void renew(PresenceSubscribers subscribers) {
    subscribers.listeners.values().removeIf(untilNanos -> untilNanos <= clock.nanos());
    if (!subscribers.participants.isEmpty()) {
      listen(subscribers.board);
    }
    if (subscribers.isEmpty()) {
      byBoard.remove(subscribers.board);
    } else {
      scheduleRenewal(subscribers);
    }
  }

  /** Each board has its own timer, so that no turn has to visit them all. */
  private void scheduleRenewal(PresenceSubscribers subscribers) {
    clock.timer(() -> renew(subscribers)).setAfter(RENEW_NANOS);
  }

  private void publish(PresenceSubscribers subscribers, Presence presence, Participant sender) {
    deliverLocally(subscribers, presence, sender);
    List<ServerId> roster = rosters.apply(subscribers.board);
    if (roster.contains(self)) {
      relay(subscribers, presence, self);
      return;
    }
    // Search from the end, since the first server is probably the sequencer and so the busiest.
    for (int rank = roster.size() - 1; rank >= 0; rank--) {
      if (isUp.test(roster.get(rank))) {
        if (takeTokens(subscribers, 1)) {
          send(roster.get(rank), new PresenceMessage(PresenceMessage.Kind.OFFER, presence));
        }
        return;
      }
    }
  }

  private void deliverLocally(
      PresenceSubscribers subscribers, Presence presence, @Nullable Participant sender) {
    if (takeTokens(subscribers, subscribers.participants.size() - (sender == null ? 0 : 1))) {
      subscribers.participants.forEach(
          (participant, listener) -> {
            if (!participant.equals(sender)) {
              listener.accept(presence);
            }
          });
    }
  }

  private void relay(PresenceSubscribers subscribers, Presence presence, ServerId origin) {
    if (takeTokens(
        subscribers,
        subscribers.listeners.size() - (subscribers.listeners.containsKey(origin) ? 1 : 0))) {
      var message = new PresenceMessage(PresenceMessage.Kind.RELAYED, presence);
      for (ServerId listener : subscribers.listeners.keySet()) {
        if (!listener.equals(origin)) {
          send(listener, message);
        }
      }
    }
  }

  private boolean takeTokens(PresenceSubscribers subscribers, int count) {
    boolean isAllowed =
        subscribers.copies.tryOverdraw(count, clock.nanos())
            && copies.tryOverdraw(count, clock.nanos());
    (isAllowed ? passed : dropped).add(count);
    return isAllowed;
  }

  private void send(ServerId peer, PresenceMessage message) {
    queues
        .computeIfAbsent(peer, unused -> new ConflatingQueue(peer, links, clock, dropped))
        .add(message);
  }

  private final class Participant implements Presence.Participant {
    private final PresenceSubscribers subscribers;
    private final TokenBucket updates =
        new TokenBucket(
            MAX_UPDATES_PER_PARTICIPANT_PER_SECOND, MAX_UPDATES_PER_PARTICIPANT_PER_SECOND);

    /** The departures to publish for this participant's clients, the longest silent first. */
    private final Set<Presence> departures = new LinkedHashSet<>(2);

    Participant(PresenceSubscribers subscribers) {
      this.subscribers = subscribers;
    }

    @Override
    public void announce(Presence presence) {
      if (presence.dataJson() == null) {
        withdraw(presence);
      } else if (updates.tryOverdraw(1, clock.nanos())) {
        remember(presence.left());
        publish(subscribers, presence, this);
      } else {
        dropped.increment();
      }
    }

    @Override
    public void leave() {
      List.copyOf(departures).forEach(this::withdraw);
      subscribers.participants.remove(this);
    }

    private void remember(Presence departure) {
      departures.remove(departure);
      departures.add(departure);
      if (departures.size() > MAX_CLIENTS_PER_PARTICIPANT) {
        departures.remove(departures.iterator().next());
      }
    }

    private void withdraw(Presence departure) {
      if (departures.remove(departure)) {
        publish(subscribers, departure, this);
      }
    }
  }

  private final class Receiver implements Links.Receiver {
    @Override
    public void onSession(Member peer) {
      // A relay that has restarted learns of its listeners when they next renew.
    }

    @Override
    public void onMessage(Member from, int stream, Decoder message) {
      PresenceMessage received = PresenceMessage.read(message.rest());
      Presence presence = received.presence();
      if (received.kind() == PresenceMessage.Kind.LISTEN) {
        open(presence.board()).listeners.put(from.server(), clock.nanos() + LEASE_NANOS);
        return;
      }
      PresenceSubscribers subscribers = byBoard.get(presence.board());
      if (subscribers != null) {
        deliverLocally(subscribers, presence, null);
        if (received.kind() == PresenceMessage.Kind.OFFER) {
          relay(subscribers, presence, from.server());
        }
      }
    }
  }
}
