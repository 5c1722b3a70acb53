package tessera.group;

import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.ArrayList;

/**
 * Gives messages their positions while this member holds the token, and announces the order a run
 * at a time (Isis's ABCAST). Its own messages, and others' small ones, go along with it.
 */
final class Sequencer {
  private record Offer(int sender, ViewMessage.Data data) {}

  private final Seats seats;
  private final Transcript transcript;
  private final int batchBytes;

  /** Offers may outrun the token. Their senders' windows bound them. */
  private final ArrayDeque<Offer> offers = new ArrayDeque<>(0);

  private final long[] announced;
  private long orderedThrough;

  Sequencer(Seats seats, Transcript transcript, int batchBytes) {
    this.seats = seats;
    this.transcript = transcript;
    this.batchBytes = batchBytes;
    this.announced = new long[seats.count()];
  }

  /** Logging the pass is all that it takes, since a log has no gaps. */
  boolean holdsToken() {
    return transcript.sequencer() == seats.own();
  }

  void onOffer(int sender, ViewMessage.Data data) {
    offers.add(new Offer(sender, data));
  }

  /** Forgets the offers to turns that are over. Their senders will make them again. */
  void dropStaleOffers() {
    if (!offers.isEmpty()) {
      long turn = transcript.tokenPosition();
      offers.removeIf(offer -> offer.data().tokenPosition() < turn);
    }
  }

  /** Returns how many were the application's. An audit's few do not make a group busy. */
  long orderOffers() {
    long load = 0;
    for (Offer offer = offers.poll(); offer != null; offer = offers.poll()) {
      invariant(
          holdsToken() && offer.data().tokenPosition() == transcript.tokenPosition(),
          "a message is ordered only in the turn that it was offered to");
      for (Multicast message : offer.data().messages()) {
        order(
            new Entry.Message(transcript.last() + 1, seats.viewNumber(), offer.sender(), message));
        load += message.audience() == Multicast.Audience.APPLICATION ? 1 : 0;
      }
    }
    return load;
  }

  void passToken(int taker) {
    invariant(holdsToken(), "only its holder passes the token");
    order(new Entry.TokenPass(transcript.last() + 1, seats.viewNumber(), taker));
  }

  /** True after the token has gone too, until the member has heard this turn's whole order. */
  boolean owes(int seat) {
    return nextToAnnounce(seat) <= orderedThrough;
  }

  long announcedTo(int seat) {
    return announced[seat];
  }

  ViewMessage.Order take(int seat) {
    long first = nextToAnnounce(seat);
    var slots = new ArrayList<ViewMessage.Slot>();
    for (int bytes = 0; first + slots.size() <= orderedThrough && bytes < batchBytes; ) {
      ViewMessage.Slot slot = slotOf(transcript.entry(first + slots.size()), seat);
      slots.add(slot);
      bytes += slot.weight();
    }
    announced[seat] = first + slots.size() - 1;
    return new ViewMessage.Order(seats.viewNumber(), first, slots);
  }

  private void order(Entry entry) {
    for (int seat = 0; seat < announced.length; seat++) {
      if (announced[seat] >= orderedThrough) {
        announced[seat] = transcript.last(); // What came between our turns is not ours to tell.
      }
    }
    transcript.append(entry);
    orderedThrough = entry.position();
  }

  /** What has left memory is skipped: the member sees the gap, and fetches it at its own pace. */
  private long nextToAnnounce(int seat) {
    return Math.max(announced[seat] + 1, transcript.firstInMemory());
  }

  /** A member that has no message for a reference fetches it, so a stowed one needs no more. */
  private ViewMessage.Slot slotOf(Entry entry, int seat) {
    return entry instanceof Entry.Message message
            && (hasCopy(seat, message) || transcript.isStowed(entry.position()))
        ? new ViewMessage.Reference(message.sender(), message.multicast().seq())
        : new ViewMessage.Whole(entry);
  }

  private boolean hasCopy(int seat, Entry.Message message) {
    return message.sender() == seat
        || (message.sender() != seats.own() && message.multicast().isBulky());
  }
}
