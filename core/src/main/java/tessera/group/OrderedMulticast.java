package tessera.group;

import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;

/**
 * Totally ordered multicast within one view. It is closed when the member wedges, and that is what
 * stops the member from acknowledging any more.
 */
final class OrderedMulticast {
  private final Seats seats;
  private final Transcript transcript;
  private final Audit audit;
  private final Sender sender;
  private final Sequencer sequencer;
  private final Assembler assembler;
  private final Acknowledgements acknowledgements;
  private final Repair repair;
  private final ReadRounds reads;
  private long tokenPosition;
  private long noticedThrough;

  OrderedMulticast(long startPosition, Seats seats, Holdings holdings, Site site) {
    int batchBytes = site.settings().batchBytes();
    this.noticedThrough = startPosition;
    this.seats = seats;
    this.transcript = holdings.transcript();
    this.audit = holdings.audit();
    this.sender = new Sender(seats, holdings.outbox(), batchBytes);
    this.sequencer = new Sequencer(seats, transcript, batchBytes);
    this.assembler = new Assembler(seats, transcript, holdings.outbox(), site.memory());
    this.acknowledgements = new Acknowledgements(startPosition, seats, holdings, site.log());
    this.repair = new Repair(seats, transcript, holdings.fetcher(), holdings.waker());
    this.reads = new ReadRounds(seats, transcript, holdings.barriers());
  }

  void onProgress(int seat, Progress progress) {
    acknowledgements.onProgress(seat, progress);
    onHeld(seat, Math.max(progress.synced(), progress.delivered()));
    audit.onPeerDigest(progress.delivered(), progress.digest());
  }

  void onMessage(int seat, ViewMessage message) {
    if (message instanceof ViewMessage.Order order) {
      assembler.onOrder(order);
      onHeld(seat, order.firstPosition() + order.slots().size() - 1);
    } else if (message instanceof ViewMessage.Data data) {
      assembler.onData(seat, data);
      if (data.tokenPosition() != 0) {
        sequencer.onOffer(seat, data);
      }
    } else if (message instanceof ViewMessage.HowFar question) {
      reads.onHowFar(seat, question);
    } else if (message instanceof ViewMessage.ThisFar answer) {
      reads.onThisFar(seat, answer);
    }
  }

  /**
   * Logs whatever can be logged, and finds out what is safe. Returns how much load it ordered
   * itself.
   */
  long beforeDelivery() {
    invariant(transcript.lastView() == seats.viewNumber(), "a member's log ends in its view");
    boolean hasRoom = seats.hasRoom();
    if (hasRoom) {
      assembler.assemble();
    }
    followToken();
    sequencer.dropStaleOffers();
    long ordered = 0;
    if (hasRoom && sequencer.holdsToken()) {
      while (sender.hasUnsent(seats.own())) {
        sequencer.onOffer(seats.own(), sender.take(seats.own()));
      }
      ordered = sequencer.orderOffers();
    }
    noticeNewMessages();
    assembler.shed();
    if (hasRoom) {
      repair.step();
    }
    acknowledgements.step();
    return ordered;
  }

  /** Lets reads through, and wakes the links to the members that are owed something. */
  void afterDelivery() {
    reads.step();
    acknowledgements.announce();
    for (int seat = 0; seat < seats.count(); seat++) {
      if (seats.isListening(seat)
          && (sequencer.owes(seat) || sender.owes(seat) || reads.owes(seat))) {

        seats.peer(seat).wake();
      }
    }
  }

  void announceTo(int seat) {
    acknowledgements.announceTo(seat);
  }

  /** The short messages that others wait for go first, so that a busy link cannot starve them. */
  @Nullable ViewMessage poll(int seat) {
    if (!seats.isListening(seat)) {
      return null;
    }

    if (reads.owes(seat)) {
      return reads.take(seat);
    }
    if (sequencer.owes(seat)) {
      return sequencer.take(seat);
    }
    return sender.owes(seat) ? sender.take(seat) : null;
  }

  /**
   * How far entries are of no more use in memory. The sequencer keeps them until they are stable
   * among the members that are present and keep up; the others can always turn to their logs.
   */
  long stablePosition() {
    long stable = Long.MAX_VALUE;
    for (int seat = 0; seat < seats.count(); seat++) {
      if (seat != seats.own() && seats.isPresent(seat) && !seats.isStraggler(seat)) {
        if (sequencer.holdsToken()) {
          stable = Math.min(stable, acknowledgements.syncedBy(seat));
        } else if (sequencer.owes(seat)) {
          stable = Math.min(stable, sequencer.announcedTo(seat));
        }
      }
    }
    return stable;
  }

  boolean isBehind() {
    return repair.isBehind();
  }

  long syncedBy(int seat) {
    return acknowledgements.syncedBy(seat);
  }

  boolean holdsToken() {
    return sequencer.holdsToken();
  }

  void passToken(int taker) {
    sequencer.passToken(taker);
  }

  /** Drops the messages and the order that wait for each other. Repair makes up for them. */
  void shed() {
    assembler.clear();
  }

  void close() {
    acknowledgements.close();
    shed();
  }

  private void onHeld(int seat, long position) {
    if (position > transcript.last()) {
      repair.onHeld(seat, position);
    }
  }

  private void followToken() {
    if (transcript.tokenPosition() == tokenPosition) {
      return;
    }
    Prefix logged = transcript.logged();
    if (tokenPosition != 0) {
      // The passer may die before everyone has heard. Acknowledging a pass to all the members
      // shows those that missed it that there is something to fetch.
      for (int seat = 0; seat < seats.count(); seat++) {
        acknowledgements.onAwaited(seat, logged.tokenPosition());
      }
    }
    tokenPosition = logged.tokenPosition();
    sender.onTurn(logged, transcript.lastUndeliveredSeqOf(seats.member(seats.own())));
  }

  private void noticeNewMessages() {
    if (transcript.firstInMemory() > noticedThrough + 1) {
      assembler.onLeap();
    }
    for (long position = Math.max(noticedThrough + 1, transcript.firstInMemory());
        position <= transcript.last();
        position++) {
      if (transcript.entry(position) instanceof Entry.Message message
          && message.viewNumber() == seats.viewNumber()) {
        assembler.onLogged(message);
        acknowledgements.onAwaited(message.sender(), position);
      }
    }
    noticedThrough = transcript.last();
  }
}
