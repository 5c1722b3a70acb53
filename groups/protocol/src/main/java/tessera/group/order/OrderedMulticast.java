package tessera.group.order;

import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberProgress;
import tessera.group.message.OrderingMessage;
import tessera.group.message.PrefixSummary;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.GroupResources;
import tessera.group.state.DivergenceDetector;
import tessera.group.store.GroupLog;

/**
 * Totally ordered multicast within one view. It is closed when the member wedges, and that is what
 * stops the member from acknowledging any more.
 */
public final class OrderedMulticast {
  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final DivergenceDetector divergenceDetector;
  private final MulticastSender sender;
  private final Sequencer sequencer;
  private final HoldBackQueue holdBackQueue;
  private final StabilityTracker stability;
  private final GapRepair repair;
  private final ReadIndexRounds reads;
  private long tokenPosition;
  private long noticedThrough;

  public OrderedMulticast(
      long startPosition,
      ViewMembers viewMembers,
      OrderingComponents components,
      GroupResources resources) {
    int batchBytes = resources.settings().batchBytes();
    this.noticedThrough = startPosition;
    this.viewMembers = viewMembers;
    this.groupLog = components.groupLog();
    this.divergenceDetector = components.divergenceDetector();
    this.sender = new MulticastSender(viewMembers, components.pendingMulticasts(), batchBytes);
    this.sequencer = new Sequencer(viewMembers, groupLog, batchBytes);
    this.holdBackQueue =
        new HoldBackQueue(
            viewMembers, groupLog, components.pendingMulticasts(), resources.memory());
    this.stability = new StabilityTracker(startPosition, viewMembers, components, resources.log());
    this.repair =
        new GapRepair(viewMembers, groupLog, components.transferReceiver(), components.trigger());
    this.reads = new ReadIndexRounds(viewMembers, groupLog, components.barriers());
  }

  public void onProgress(int memberIndex, MemberProgress progress) {
    stability.onProgress(memberIndex, progress);
    onHeld(memberIndex, Math.max(progress.synced(), progress.delivered()));
    divergenceDetector.onPeerDigest(progress.delivered(), progress.digest());
  }

  public void onMessage(int memberIndex, OrderingMessage message) {
    if (message instanceof OrderingMessage.Order order) {
      holdBackQueue.onOrder(order);
      onHeld(memberIndex, order.firstPosition() + order.slots().size() - 1);
    } else if (message instanceof OrderingMessage.Data data) {
      holdBackQueue.onData(memberIndex, data);
      if (data.tokenPosition() != 0) {
        sequencer.onOffer(memberIndex, data);
      }
    } else if (message instanceof OrderingMessage.ReadIndexRequest question) {
      reads.onHowFar(memberIndex, question);
    } else if (message instanceof OrderingMessage.ReadIndexReply answer) {
      reads.onThisFar(memberIndex, answer);
    }
  }

  /**
   * Logs whatever can be logged, and finds out what is safe. Returns how much load it ordered
   * itself.
   */
  public long beforeDelivery() {
    invariant(groupLog.lastView() == viewMembers.viewNumber(), "a member's log ends in its view");
    boolean hasRoom = viewMembers.hasRoom();
    if (hasRoom) {
      holdBackQueue.assemble();
    }
    followToken();
    sequencer.dropStaleOffers();
    long ordered = 0;
    if (hasRoom && sequencer.holdsToken()) {
      while (sender.hasUnsent(viewMembers.own())) {
        sequencer.onOffer(viewMembers.own(), sender.take(viewMembers.own()));
      }
      ordered = sequencer.orderOffers();
    }
    noticeNewMessages();
    holdBackQueue.shed();
    if (hasRoom) {
      repair.step();
    }
    stability.step();
    return ordered;
  }

  /** Lets reads through, and wakes the links to the members that are owed something. */
  public void afterDelivery() {
    reads.step();
    stability.announce();
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (viewMembers.isListening(memberIndex)
          && (sequencer.owes(memberIndex) || sender.owes(memberIndex) || reads.owes(memberIndex))) {

        viewMembers.peer(memberIndex).wake();
      }
    }
  }

  public void announceTo(int memberIndex) {
    stability.announceTo(memberIndex);
  }

  /** The short messages that others wait for go first, so that a busy link cannot starve them. */
  public @Nullable OrderingMessage poll(int memberIndex) {
    if (!viewMembers.isListening(memberIndex)) {
      return null;
    }

    if (reads.owes(memberIndex)) {
      return reads.take(memberIndex);
    }
    if (sequencer.owes(memberIndex)) {
      return sequencer.take(memberIndex);
    }
    return sender.owes(memberIndex) ? sender.take(memberIndex) : null;
  }

  /**
   * How far entries are of no more use in memory. The sequencer keeps them until they are stable
   * among the members that are present and keep up; the others can always turn to their logs.
   */
  public long stablePosition() {
    long stable = Long.MAX_VALUE;
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (memberIndex != viewMembers.own()
          && viewMembers.isPresent(memberIndex)
          && !viewMembers.isStraggler(memberIndex)) {
        if (sequencer.holdsToken()) {
          stable = Math.min(stable, stability.syncedBy(memberIndex));
        } else if (sequencer.owes(memberIndex)) {
          stable = Math.min(stable, sequencer.announcedTo(memberIndex));
        }
      }
    }
    return stable;
  }

  public boolean isBehind() {
    return repair.isBehind();
  }

  public long syncedBy(int memberIndex) {
    return stability.syncedBy(memberIndex);
  }

  public boolean holdsToken() {
    return sequencer.holdsToken();
  }

  public void passToken(int taker) {
    sequencer.passToken(taker);
  }

  /** Drops the messages and the order that wait for each other. Repair makes up for them. */
  public void shed() {
    holdBackQueue.clear();
  }

  public void close() {
    stability.close();
    shed();
  }

  private void onHeld(int memberIndex, long position) {
    if (position > groupLog.last()) {
      repair.onHeld(memberIndex, position);
    }
  }

  private void followToken() {
    if (groupLog.tokenPosition() == tokenPosition) {
      return;
    }
    PrefixSummary logged = groupLog.logged();
    if (tokenPosition != 0) {
      // The passer may die before everyone has heard. Acknowledging a pass to all the members
      // shows those that missed it that there is something to fetch.
      for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
        stability.onAwaited(memberIndex, logged.tokenPosition());
      }
    }
    tokenPosition = logged.tokenPosition();
    sender.onTurn(logged, groupLog.lastUndeliveredSeqOf(viewMembers.member(viewMembers.own())));
  }

  private void noticeNewMessages() {
    if (groupLog.firstInMemory() > noticedThrough + 1) {
      holdBackQueue.onLeap();
    }
    for (long position = Math.max(noticedThrough + 1, groupLog.firstInMemory());
        position <= groupLog.last();
        position++) {
      if (groupLog.entry(position) instanceof LogEntry.Message message
          && message.viewNumber() == viewMembers.viewNumber()) {
        holdBackQueue.onLogged(message);
        stability.onAwaited(message.sender(), position);
      }
    }
    noticedThrough = groupLog.last();
  }
}
