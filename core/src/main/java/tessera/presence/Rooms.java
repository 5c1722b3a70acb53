package tessera.presence;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

/** One server's part in presence: its own clients' seats, and relaying for its boards. */
public final class Rooms {
  static final int MAX_WORDS_PER_SEAT_PER_SECOND = 30;
  static final long RENEW_NANOS = SECONDS.toNanos(2);
  static final long LEASE_NANOS = 3 * RENEW_NANOS;

  /** Over all boards, to seats and to peers: edits must never wait behind cursors. */
  private static final int MAX_COPIES_PER_SECOND = 50_000;

  /** Seats and listeners beyond this many boards hear nothing. */
  private static final int MAX_ROOMS = 20_000;

  private final ServerId self;
  private final Links links;
  private final Function<String, List<ServerId>> rosters;
  private final Predicate<ServerId> isUp;
  private final Clock clock;
  private final Clock.Timer renewal;
  private final Counter passed;
  private final Counter dropped;
  private final Allowance copies = new Allowance(MAX_COPIES_PER_SECOND);
  private final Map<String, Room> byBoard = new LinkedHashMap<>();
  private final Map<ServerId, Mailbag> mailbags = new HashMap<>();

  /**
   * Starts listening to peers.
   *
   * @param rosters gives a board's roster, or none if this server does not know the board
   * @param isUp whether a server is worth sending to
   */
  public Rooms(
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
    this.renewal = clock.timer(this::renew);
    this.passed = metrics.counter("presence_passed_total", "Presence passed to a seat or a peer");
    this.dropped = metrics.counter("presence_dropped_total", "Presence over a limit, or overtaken");
    metrics.gauge("presence_rooms", "Boards whose presence somebody wants", byBoard::size);
    links.register(Links.Protocol.PRESENCE, new Receiver());
  }

  /** The listener must not call back into presence. */
  public Presence.Seat join(String board, Consumer<Presence> listener) {
    Room room = open(board);
    var seat = new Seat(room);
    room.seats.put(seat, listener);
    if (room.seats.size() == 1) {
      listen(board);
    }
    return seat;
  }

  private Room open(String board) {
    Room room = byBoard.get(board);
    if (room == null) {
      room = new Room(board);
      if (byBoard.size() < MAX_ROOMS) {
        byBoard.put(board, room);
        renewal.setWithin(RENEW_NANOS);
      }
    }
    return room;
  }

  private void listen(String board) {
    for (ServerId relay : rosters.apply(board)) {
      if (!relay.equals(self) && isUp.test(relay)) {
        send(relay, Note.listen(board));
      }
    }
  }

  private void renew() {
    for (Room room : byBoard.values()) {
      room.listeners.values().removeIf(untilNanos -> untilNanos <= clock.nanos());
      if (!room.seats.isEmpty()) {
        listen(room.board);
      }
    }
    byBoard.values().removeIf(Room::isEmpty);
    if (!byBoard.isEmpty()) {
      renewal.setAfter(RENEW_NANOS);
    }
  }

  private void publish(Room room, Presence presence, Seat speaker) {
    show(room, presence, speaker);
    List<ServerId> roster = rosters.apply(room.board);
    if (roster.contains(self)) {
      relay(room, presence, self);
      return;
    }
    // From the end, since the first is most likely the sequencer, which has enough to do.
    for (int rank = roster.size() - 1; rank >= 0; rank--) {
      if (isUp.test(roster.get(rank))) {
        if (afford(room, 1)) {
          send(roster.get(rank), new Note(Note.Kind.OFFER, presence));
        }
        return;
      }
    }
  }

  private void show(Room room, Presence presence, @Nullable Seat speaker) {
    if (afford(room, room.seats.size() - (speaker == null ? 0 : 1))) {
      room.seats.forEach(
          (seat, listener) -> {
            if (!seat.equals(speaker)) {
              listener.accept(presence);
            }
          });
    }
  }

  private void relay(Room room, Presence presence, ServerId origin) {
    if (afford(room, room.listeners.size() - (room.listeners.containsKey(origin) ? 1 : 0))) {
      var note = new Note(Note.Kind.RELAYED, presence);
      for (ServerId listener : room.listeners.keySet()) {
        if (!listener.equals(origin)) {
          send(listener, note);
        }
      }
    }
  }

  private boolean afford(Room room, int count) {
    boolean afforded = room.copies.take(count, clock.nanos()) && copies.take(count, clock.nanos());
    (afforded ? passed : dropped).add(count);
    return afforded;
  }

  private void send(ServerId peer, Note note) {
    mailbags.computeIfAbsent(peer, unused -> new Mailbag(peer, links, clock, dropped)).add(note);
  }

  private final class Seat implements Presence.Seat {
    private final Room room;
    private final Allowance words = new Allowance(MAX_WORDS_PER_SEAT_PER_SECOND);

    /** What the others last heard from it, unless that was its leaving. */
    private @Nullable Presence said;

    Seat(Room room) {
      this.room = room;
    }

    @Override
    public void announce(Presence presence) {
      if (presence.dataJson() == null) {
        withdraw();
      } else if (words.take(1, clock.nanos())) {
        said = presence;
        publish(room, presence, this);
      } else {
        dropped.increment();
      }
    }

    @Override
    public void leave() {
      withdraw();
      room.seats.remove(this);
    }

    private void withdraw() {
      if (said != null) {
        publish(room, said.left(), this);
        said = null;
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
      Note note = Note.read(message.rest());
      Presence presence = note.presence();
      if (note.kind() == Note.Kind.LISTEN) {
        open(presence.board()).listeners.put(from.server(), clock.nanos() + LEASE_NANOS);
        return;
      }
      Room room = byBoard.get(presence.board());
      if (room != null) {
        show(room, presence, null);
        if (note.kind() == Note.Kind.OFFER) {
          relay(room, presence, from.server());
        }
      }
    }
  }
}
