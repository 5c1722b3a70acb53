package tessera.group.order;

import static tessera.base.Invariants.invariant;

import org.jspecify.annotations.Nullable;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberProgress;
import tessera.group.message.OrderingMessage;
import tessera.group.message.PrefixSummary;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.MemoryBudget;
import tessera.group.state.DivergenceDetector;
import tessera.group.store.GroupLog;
import tessera.log.Log;

/**
 * Totally ordered multicast within one view, for one member. It connects the {@link
 * MulticastSender}, {@link Sequencer}, {@link ThriftyQuorum}, {@link HoldBackQueue}, {@link
 * StabilityTracker}, {@link GapRepair} and {@link ReadIndexRounds}. It is closed when the member
 * wedges, and closing it is what stops the member from acknowledging anything more in the view.
 */
public final class OrderedMulticast {
  /**
   * A member that is observed asks to be told promptly about this many entries beyond its log. Each
   * acknowledgement renews the request, so it lapses by itself when the observers have gone.
   */
  private static final int OBSERVED_ENTRIES = 256;

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final Log log;
  private final Runnable resume;
  private final MemoryBudget memory;
  private final DivergenceDetector divergenceDetector;
  private final MulticastSender sender;
  private final ThriftyQuorum quorum;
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
    this.log = resources.log();
    this.resume = components.trigger()::nudge;
    this.memory = resources.memory();
    this.divergenceDetector = components.divergenceDetector();
    this.sender = new MulticastSender(viewMembers, components.pendingMulticasts(), batchBytes);
    this.quorum = new ThriftyQuorum(viewMembers, groupLog, components.trigger(), resources);
    this.sequencer = new Sequencer(viewMembers, groupLog, quorum, batchBytes);
    this.holdBackQueue =
        new HoldBackQueue(
            viewMembers, groupLog, components.pendingMulticasts(), resources.memory());
    this.stability =
        new StabilityTracker(startPosition, viewMembers, quorum, components, resources.log());
    this.repair =
        new GapRepair(viewMembers, groupLog, components.transferReceiver(), components.trigger());
    this.reads = new ReadIndexRounds(viewMembers, groupLog, components.barriers());
  }

  public void onProgress(int memberIndex, MemberProgress progress) {
    stability.onProgress(memberIndex, progress);
    // The safe position may be the only sign of an entry that the sequencer never sent here.
    onHeld(
        memberIndex, Math.max(progress.safe(), Math.max(progress.synced(), progress.delivered())));
    divergenceDetector.onPeerDigest(progress.delivered(), progress.digest());
  }

  public void onMessage(int memberIndex, OrderingMessage message) {
    if (message instanceof OrderingMessage.Order order) {
      holdBackQueue.onOrder(order, mayLog());
      onHeld(memberIndex, order.firstPosition() + order.slots().size() - 1);
    } else if (message instanceof OrderingMessage.Data data) {
      holdBackQueue.onData(memberIndex, data);
      if (data.tokenPosition() != 0) {
        sequencer.onOffer(memberIndex, data);
      }
    } else if (message instanceof OrderingMessage.ReadIndexRequest request) {
      reads.onRequest(memberIndex, request);
    } else if (message instanceof OrderingMessage.ReadIndexReply reply) {
      reads.onReply(memberIndex, reply);
    } else if (message instanceof OrderingMessage.ReadIndexDelegation delegation) {
      reads.onDelegation(memberIndex, delegation);
    } else if (message instanceof OrderingMessage.ReadIndexGrant grant) {
      reads.onGrant(grant);
    }
  }

  /**
   * Logs every entry that is ready, and updates the safe position. Returns the number of
   * application messages that this member ordered as the sequencer.
   */
  public long beforeDelivery() {
    invariant(groupLog.lastView() == viewMembers.viewNumber(), "a member's log ends in its view");
    boolean hasRoom = mayLog();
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
    quorum.step(stability);
    return ordered;
  }

  /**
   * Releases the reads that may proceed, and wakes the link to each member for which there is
   * something to send.
   */
  public void afterDelivery(boolean isObserved) {
    reads.step();
    stability.want(isObserved ? groupLog.last() + OBSERVED_ENTRIES : reads.awaitedPosition());
    stability.announce();
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (!viewMembers.isListening(memberIndex)) {
        continue;
      }
      if (sequencer.hasUrgentFor(memberIndex)
          || sender.hasPendingFor(memberIndex)
          || reads.hasPendingFor(memberIndex)) {
        viewMembers.peer(memberIndex).wake();
      } else if (sequencer.hasPendingFor(memberIndex)) {
        viewMembers.peer(memberIndex).wakeLazily();
      }
    }
  }

  public void announceTo(int memberIndex) {
    stability.announceTo(memberIndex);
  }

  /**
   * Returns the next message for a member, or null. The short messages that others are waiting for
   * go first, so that bulk data on a busy link cannot starve them.
   */
  public @Nullable OrderingMessage poll(int memberIndex) {
    if (!viewMembers.isListening(memberIndex)) {
      return null;
    }

    if (reads.hasPendingFor(memberIndex)) {
      return reads.take(memberIndex);
    }
    if (sequencer.hasPendingFor(memberIndex)) {
      return sequencer.take(memberIndex);
    }
    return sender.hasPendingFor(memberIndex) ? sender.take(memberIndex) : null;
  }

  /**
   * Returns the position up to which entries need not stay in memory. The sequencer keeps an entry
   * until every member that is present and keeping up has synced it. A former sequencer keeps the
   * entries that it has yet to announce. Any other need for an entry is served from the log on
   * disk.
   *
   * <p>Nothing is kept for a slow member, or when memory is short, except a batch that is about to
   * be sent lazily. Its entries are delivered before they are sent, so the member would otherwise
   * have to fetch every one of them.
   */
  public long stablePosition() {
    long stable = Long.MAX_VALUE;
    for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
      if (memberIndex == viewMembers.own() || !viewMembers.isPresent(memberIndex)) {
        continue;
      }
      if (viewMembers.isStraggler(memberIndex) || memory.isSpent()) {
        if (sequencer.hasShortBatchFor(memberIndex, syncedBy(memberIndex))
            && !memory.isOverdrawn()) {
          stable =
              Math.min(stable, Math.max(sequencer.announcedTo(memberIndex), syncedBy(memberIndex)));
        }
      } else if (sequencer.holdsToken()) {
        stable = Math.min(stable, stability.syncedBy(memberIndex));
      } else if (sequencer.hasPendingFor(memberIndex)) {
        stable = Math.min(stable, sequencer.announcedTo(memberIndex));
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

  /**
   * Frees memory by emptying the hold-back queue. {@link GapRepair} fetches the dropped entries
   * later.
   */
  public void shed() {
    holdBackQueue.clear();
  }

  public void close() {
    stability.close();
    quorum.close();
    shed();
  }

  /**
   * Returns whether messages may be logged now. If the log lacks room, the replica takes a step
   * when it has some again, because the failure detector reports only a lack that lasts.
   */
  private boolean mayLog() {
    if (!viewMembers.hasRoom()) {
      return false;
    }
    if (!log.hasRoom()) {
      log.afterRoom(resume);
      return false;
    }
    return true;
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
      // The old sequencer may crash before every member has heard of the pass. Acknowledging
      // the pass to all members shows those that missed it that they have an entry to fetch.
      for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
        stability.onAwaited(memberIndex, logged.tokenPosition());
      }
    }
    tokenPosition = logged.tokenPosition();
    sender.onTokenTerm(
        logged, groupLog.lastUndeliveredSeqOf(viewMembers.member(viewMembers.own())));
  }

  private void noticeNewMessages() {
    if (groupLog.firstInMemory() > noticedThrough + 1) {
      holdBackQueue.onEntriesSkipped();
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
