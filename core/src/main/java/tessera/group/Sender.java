package tessera.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;

/**
 * Multicasts a member's own messages to its view. It keeps a cursor for each member, not a queue: a
 * member so slow that a message is delivered before its turn fetches that one from a log.
 *
 * <p>A bulky message goes straight to every member, which spares the sequencer's link. A small one
 * goes to the sequencer alone, which sends it on with its position: no member could log it sooner.
 *
 * <p>Exactly once, without a table of duplicates: each copy for the sequencer names one turn with
 * the token, and is ordered in that turn or never. A sender that logs the start of a new turn sees
 * in its own log which messages the earlier turns took, and offers the rest again.
 */
final class Sender {
  private final Seats seats;
  private final Outbox outbox;
  private final int batchBytes;
  private final long[] sentSeq;
  private int sequencer;
  private long tokenPosition;

  Sender(Seats seats, Outbox outbox, int batchBytes) {
    this.seats = seats;
    this.outbox = outbox;
    this.batchBytes = batchBytes;
    this.sentSeq = new long[seats.count()];
  }

  /** A turn with the token has begun, and the turns before it took the messages up to a seq. */
  void onTurn(Prefix logged, long orderedSeq) {
    sequencer = logged.sequencer();
    tokenPosition = logged.tokenPosition();
    for (int seat = 0; seat < sentSeq.length; seat++) {
      sentSeq[seat] = seat == sequencer ? orderedSeq : Math.max(sentSeq[seat], orderedSeq);
    }
  }

  /** The sequencer's own messages travel with their order instead. */
  boolean owes(int seat) {
    return sequencer != seats.own()
        && (seat == sequencer ? hasUnsent(seat) : outbox.hasBulkyAfter(sentSeq[seat]));
  }

  boolean hasUnsent(int seat) {
    return !outbox.isEmpty() && sentSeq[seat] < outbox.lastSeq();
  }

  /** The next run of messages for a seat, which may be this member's own. */
  ViewMessage.Data take(int seat) {
    var run = new ArrayList<Multicast>();
    long seq = Math.max(sentSeq[seat], outbox.firstSeq() - 1);
    for (int bytes = 0; seq < outbox.lastSeq() && bytes < batchBytes; ) {
      Multicast message = requireNonNull(outbox.find(++seq));
      if (seat == sequencer || message.isBulky()) {
        run.add(message);
        bytes += message.weight();
      }
    }
    sentSeq[seat] = seq;
    return new ViewMessage.Data(seats.viewNumber(), seat == sequencer ? tokenPosition : 0, run);
  }
}
