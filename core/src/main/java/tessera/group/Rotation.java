package tessera.group;

/**
 * A token that rotates, as in Totem: only its holder multicasts. It is one short message from
 * member to member, and is not logged, so a view that loses any member must end.
 *
 * <p>An idle group's token is parked at its <em>home</em>, the last member to have multicast, and
 * whoever has something to send asks there. Acknowledgements do not ride on it as Totem's do, which
 * would cost two more laps: they go straight to the sender.
 */
final class Rotation {
  private final Seats seats;
  private final Transcript transcript;
  private final Outbox outbox;
  private boolean holds;

  /** The last position given out before the token came here. */
  private long through;

  private int home;
  private boolean owesLap;
  private boolean hasAsked;
  private int taker = -1;

  // Sets of seats, a bit for each.
  private int askers;
  private int toAsk;

  Rotation(long startPosition, Seats seats, Transcript transcript, Outbox outbox) {
    this.seats = seats;
    this.transcript = transcript;
    this.outbox = outbox;
    this.holds = seats.own() == 0;
    this.through = startPosition;
  }

  void onPass(ViewMessage.Pass pass) {
    holds = true;
    through = pass.through();
    home = pass.home();
    askers = (askers | pass.askers()) & ~(1 << seats.own());
    hasAsked = false;
    toAsk = 0;
  }

  /** On demand, an asker that came too late sees the next holder in its log and asks again. */
  void onWant(int seat) {
    if (holds || Ordering.CHOSEN == Ordering.RING) {
      askers |= 1 << seat;
    }
  }

  void onLogged(Entry.Message message) {
    if (Ordering.CHOSEN == Ordering.DEMAND && !holds && message.sender() != home) {
      home = message.sender();
      hasAsked = false;
    }
  }

  /** A snapshot has hidden who multicast last. */
  void onLeap() {
    toAsk = holds ? 0 : seats.where(seat -> seat != seats.own());
  }

  boolean mayOrder() {
    return holds && transcript.last() >= through;
  }

  void onOrdered() {
    through = transcript.last();
    home = seats.own();
    owesLap = true;
  }

  void step(boolean hasUnsent) {
    if (!holds) {
      if (hasUnsent && !hasAsked && home != seats.own()) {
        hasAsked = true;
        toAsk |= 1 << home;
      }
    } else if (!hasUnsent) {
      moveOn();
    }
  }

  boolean owes(int seat) {
    return taker == seat || (toAsk >> seat & 1) != 0;
  }

  ViewMessage take(int seat) {
    if (taker != seat) {
      toAsk &= ~(1 << seat);
      return new ViewMessage.Want(seats.viewNumber());
    }
    var pass = new ViewMessage.Pass(seats.viewNumber(), through, home, askers);
    taker = -1;
    askers = 0;
    return pass;
  }

  private void moveOn() {
    if (Ordering.CHOSEN == Ordering.RING) {
      if (home != seats.own() || owesLap || askers != 0) {
        askers = 0;
        passTo((seats.own() + 1) % seats.count());
      }
    } else if (home != seats.own()) {
      // It was asked for in vain. The others find the token only by its holder's messages.
      outbox.add(Multicast.Audience.NOBODY, new byte[0]);
    } else if (askers != 0) {
      int later = askers & (-1 << seats.own());
      passTo(Integer.numberOfTrailingZeros(later != 0 ? later : askers));
    }
  }

  private void passTo(int seat) {
    holds = false;
    owesLap = false;
    taker = seat;
  }
}
