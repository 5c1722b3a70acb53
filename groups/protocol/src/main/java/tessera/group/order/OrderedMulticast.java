package tessera.group.order;

import static java.util.Objects.requireNonNull;
import static tessera.base.Invariants.invariant;
import static tessera.group.peer.Cursor.HELD;
import static tessera.group.peer.Cursor.LOGGED_SEQ;

import org.jspecify.annotations.Nullable;
import tessera.base.Prefetch;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberProgress;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.message.PrefixSummary;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.NeighbourTable;
import tessera.group.peer.ViewMembers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.MemoryBudget;
import tessera.group.schedule.SequencerBalancer;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.state.SafeDelivery;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;
import tessera.log.Log;

/**
 * Totally ordered multicast within one view, for one member. It connects the {@link
 * MulticastSender}, {@link Sequencer}, {@link ThriftyQuorum}, {@link HoldBackQueue}, {@link
 * SafeTracker}, {@link GapRepair} and {@link ReadIndexRounds}. It is closed when the member wedges,
 * and closing it is what stops the member from acknowledging anything more in the view.
 *
 * <p>A quiet group's objects are never in the CPU cache, so a message must visit few of them. The
 * parts that most members never need are null until they do, and an entry that arrives in order is
 * logged and acknowledged without a step.
 */
public final class OrderedMulticast {
  /**
   * A member that is observed asks to be told promptly about this many entries beyond its log. Each
   * acknowledgement renews the request, so it lapses by itself when the observers have gone.
   */
  private static final int OBSERVED_ENTRIES = 256;

  private final ViewMembers viewMembers;
  private final GroupLog groupLog;
  private final SafeTracker safety;
  private final PendingMulticasts pendingMulticasts;
  private final StepTrigger trigger;
  private final Log log;
  private final MemoryBudget memory;
  private final DivergenceDetector divergenceDetector;
  private final MulticastSender sender;
  private final OrderingComponents components;
  private final GroupResources resources;
  private final Runnable resume;
  private SequencerBalancer.@Nullable TokenLoad tokenLoad;
  private @Nullable Sequencer sequencer;
  private @Nullable HoldBackQueue holdBackQueue;
  private @Nullable GapRepair repair;
  private @Nullable ReadIndexRounds reads;

  /** Is false while {@link #reads} has nothing to do. */
  private boolean isReading;

  /** Whether something may not have been logged because the member {@link #isOverrun}. */
  private boolean awaitsDelivery;

  private boolean isObserved;
  private long tokenPosition;
  private long noticedThrough;
  private long furthestHeld;

  public OrderedMulticast(
      long startPosition,
      ViewMembers viewMembers,
      OrderingComponents components,
      GroupResources resources) {
    this.noticedThrough = startPosition;
    this.viewMembers = viewMembers;
    this.components = components;
    this.resources = resources;
    this.groupLog = components.groupLog();
    this.pendingMulticasts = components.pendingMulticasts();
    this.log = resources.log();
    this.memory = resources.memory();
    this.divergenceDetector = components.divergenceDetector();
    this.safety = new SafeTracker(startPosition, viewMembers, components);
    this.sender =
        new MulticastSender(viewMembers, pendingMulticasts, resources.settings().orderBytes());
    this.trigger = components.trigger();
    this.resume = trigger::nudge;
    pendingMulticasts.times().onNewView();
  }

  /** Names the token to which the messages that this member orders are charged as load. */
  public void chargeTo(SequencerBalancer.TokenLoad token) {
    this.tokenLoad = token;
  }

  /** Reads what any message needs, down to depth 2. See {@link Prefetch}. */
  public int prefetch(int depth) {
    if (depth == 0) {
      return (int) tokenPosition + Prefetch.field(viewMembers) + Prefetch.field(reads);
    }
    return viewMembers.prefetch(depth - 1) + (depth == 1 ? safety.prefetch(0) : 0);
  }

  /** Reads what ordering and announcing an entry need, with the sequencer at depth 0. */
  public int prefetchSequencer(int depth) {
    return sequencer == null ? 0 : sequencer.prefetch(depth) + viewMembers.prefetchChannels(depth);
  }

  /** Returns the position up to which the next step may deliver. */
  public long safeThrough() {
    return Math.min(safety.safe(), groupLog.last());
  }

  /** Handles a progress report. Returns false if it or its sender does not belong to this view. */
  public boolean onProgress(NeighbourTable.@Nullable Neighbour from, MemberProgress progress) {
    int memberIndex = viewMembers.of(from);
    if (memberIndex < 0 || progress.view() != viewMembers.viewNumber()) {
      return false;
    }
    safety.onProgress(memberIndex, progress);
    // The safe position may be the only sign of an entry that the sequencer never sent here.
    onHeld(
        memberIndex, Math.max(progress.safe(), Math.max(progress.synced(), progress.delivered())));
    divergenceDetector.onPeerDigest(progress.delivered(), progress.digest());
    return true;
  }

  /**
   * Handles a message, and schedules a step if it leaves work for one. Returns false if the message
   * or its sender does not belong to this view.
   */
  public boolean onMessage(NeighbourTable.@Nullable Neighbour from, OrderingMessage message) {
    int memberIndex = viewMembers.of(from);
    if (memberIndex < 0 || message.view() != viewMembers.viewNumber()) {
      return false;
    }
    if (message instanceof OrderingMessage.Order order) {
      onOrder(memberIndex, order);
      if (!needsStepAfterOrder()) {
        return true;
      }
    } else if (message instanceof OrderingMessage.Data data) {
      onData(memberIndex, data);
    } else {
      startReading().onMessage(memberIndex, message);
    }
    trigger.nudge();
    return true;
  }

  private void onOrder(int memberIndex, OrderingMessage.Order order) {
    boolean mayLog = mayLog();
    long position = order.firstPosition();
    for (OrderingMessage.Slot slot : order.slots()) {
      LogEntry entry =
          position == groupLog.last() + 1 && mayLog
              ? HoldBackQueue.entryWithoutQueue(position, slot, viewMembers, pendingMulticasts)
              : null;
      if (entry != null) {
        groupLog.append(entry);
      } else {
        holdBackQueue().onSlot(position, slot);
      }
      position++;
    }
    onHeld(memberIndex, position - 1);
    noticeNewMessages();
    if (isObserved) {
      safety.want(groupLog.last() + OBSERVED_ENTRIES);
    }
    safety.step();
  }

  /** Whether an order has left more to do than to wait for the sync. */
  private boolean needsStepAfterOrder() {
    return groupLog.hasSafeEntry()
        || groupLog.tokenPosition() != tokenPosition
        || holdBackQueue != null
        || isBehind();
  }

  private void onData(int memberIndex, OrderingMessage.Data data) {
    for (Multicast message : data.messages()) {
      if (message.isBulky()) {
        holdBackQueue().onBulky(memberIndex, message);
      }
    }
    if (data.tokenPosition() != 0) {
      sequencer().onOffer(memberIndex, data, mayLog() && isFounded());
    }
  }

  /** Logs every entry that is ready, and updates the safe position. */
  public void beforeDelivery() {
    invariant(groupLog.lastView() == viewMembers.viewNumber(), "a member's log ends in its view");
    boolean hasRoom = mayLog();
    if (hasRoom && holdBackQueue != null) {
      holdBackQueue.assemble(this::mayLog);
      hasRoom = mayLog();
    }
    followToken();
    boolean wasFounded = isFounded();
    if (sequencer != null || holdsToken()) {
      sequencer().orderWaiting(hasRoom && wasFounded);
    }
    noticeNewMessages();
    if (holdBackQueue != null) {
      holdBackQueue.dropLogged();
      holdBackQueue.shed();
      holdBackQueue = holdBackQueue.isEmpty() ? null : holdBackQueue;
    }
    if (!isBehind()) {
      repair = null;
    } else if (hasRoom) {
      repair().step();
    }
    safety.step();
    if (sequencer != null && !wasFounded && isFounded()) {
      trigger.nudge(); // Messages may have waited for this.
    }
    if (sequencer != null) {
      sequencer.askQuorum();
    }
  }

  /**
   * Whether the group's first message may be ordered. If it were logged before a majority had been
   * flushed, a power loss would leave too few intact logs to recover it, and no right to found the
   * group again. Named founders are exempt, since their caller starts again with a new group.
   */
  private boolean isFounded() {
    return groupLog.isSafe(1)
        || groupLog.logged().hasMessages()
        || viewMembers.viewNumber() == LogEntry.ViewStart.FOUNDING_VIEW;
  }

  /**
   * Releases the reads that may proceed, and wakes the link to each member for which there is
   * something to send.
   *
   * @param hasBarriers whether any read is waiting in the {@link ReadBarriers}
   */
  public void afterDelivery(boolean isObserved, boolean hasBarriers) {
    this.isObserved = isObserved;
    if (awaitsDelivery && !isOverrun()) {
      awaitsDelivery = false;
      trigger.nudge();
    }
    if (hasBarriers || isReading) {
      ReadIndexRounds rounds = startReading();
      rounds.step();
      safety.want(rounds.awaitedPosition());
      isReading = !rounds.isIdle();
    }
    if (isObserved) {
      safety.want(groupLog.last() + OBSERVED_ENTRIES);
    }
    if (sequencer != null) {
      sequencer.wakeLinks();
    }
    safety.announce();
    if (isReading || isSending()) {
      for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
        if (viewMembers.isListening(memberIndex)
            && (hasReadsFor(memberIndex) || sender.hasPendingFor(memberIndex))) {
          viewMembers.peer(memberIndex).wake();
        }
      }
    }
  }

  /** Notes whether the view is stable, so that a sync alone needs no step. */
  public void setSettled(boolean isSettled) {
    safety.setSettled(isSettled);
  }

  public void announceTo(int memberIndex) {
    safety.announceTo(memberIndex);
  }

  /**
   * Returns the next message for a member, or null. The short messages that others are waiting for
   * go first, so that bulk data on a busy link cannot starve them.
   */
  public @Nullable OrderingMessage poll(GroupPeer to) {
    int memberIndex = viewMembers.of(to);
    if (memberIndex < 0 || !viewMembers.isListening(memberIndex)) {
      return null;
    }
    if (hasReadsFor(memberIndex)) {
      return requireNonNull(reads).take(memberIndex);
    }
    if (sequencer != null && sequencer.hasPendingFor(memberIndex)) {
      return sequencer.take(memberIndex);
    }
    return isSending() && sender.hasPendingFor(memberIndex) ? sender.take(memberIndex) : null;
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
    if (sequencer == null) {
      return stable;
    }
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
      } else if (holdsToken()) {
        stable = Math.min(stable, safety.syncedBy(memberIndex));
      } else if (sequencer.hasPendingFor(memberIndex)) {
        stable = Math.min(stable, sequencer.announcedTo(memberIndex));
      }
    }
    return stable;
  }

  public boolean isBehind() {
    return groupLog.last() < furthestHeld;
  }

  public long syncedBy(int memberIndex) {
    return safety.syncedBy(memberIndex);
  }

  public boolean holdsToken() {
    return groupLog.sequencer() == viewMembers.own();
  }

  public void passToken(int taker) {
    sequencer().passToken(taker);
  }

  /**
   * Frees memory by emptying the hold-back queue. {@link GapRepair} fetches the dropped entries
   * later.
   */
  public void shed() {
    if (holdBackQueue != null) {
      holdBackQueue.clear();
      holdBackQueue = null;
    }
  }

  public void close() {
    safety.close();
    if (sequencer != null) {
      sequencer.close();
    }
    shed();
  }

  /**
   * Returns whether messages may be logged now. If the log lacks room, the replica takes a step
   * when it has some again, because the failure detector reports only a lack that lasts.
   */
  private boolean mayLog() {
    if (!viewMembers.hasRoom(viewMembers.own())) {
      return false;
    }
    if (!log.hasRoom()) {
      log.afterRoom(resume);
      return false;
    }
    boolean isOverrun = isOverrun();
    awaitsDelivery |= isOverrun;
    return !isOverrun;
  }

  private boolean isOverrun() {
    return SafeDelivery.isOverrun(groupLog, divergenceDetector, resources);
  }

  /** Whether this member may have messages of its own to send to a sequencer elsewhere. */
  private boolean isSending() {
    return !holdsToken() && !pendingMulticasts.isEmpty();
  }

  private boolean hasReadsFor(int memberIndex) {
    return isReading && requireNonNull(reads).hasPendingFor(memberIndex);
  }

  private Sequencer sequencer() {
    if (sequencer == null) {
      sequencer = new Sequencer(viewMembers, components, resources, requireNonNull(tokenLoad));
    }
    return sequencer;
  }

  private HoldBackQueue holdBackQueue() {
    if (holdBackQueue == null) {
      holdBackQueue = new HoldBackQueue(viewMembers, groupLog, pendingMulticasts, memory);
    }
    return holdBackQueue;
  }

  private GapRepair repair() {
    if (repair == null) {
      repair = new GapRepair(viewMembers, groupLog, components.transferReceiver(), trigger);
    }
    return repair;
  }

  private ReadIndexRounds startReading() {
    if (reads == null) {
      reads = new ReadIndexRounds(viewMembers, groupLog, components.barriers(), divergenceDetector);
    }
    isReading = true;
    return reads;
  }

  private void onHeld(int memberIndex, long position) {
    if (position > groupLog.last()) {
      viewMembers.raise(memberIndex, HELD, position);
      furthestHeld = Math.max(furthestHeld, position);
      trigger.nudge();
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
        safety.onAwaited(memberIndex, logged.tokenPosition());
      }
    }
    tokenPosition = logged.tokenPosition();
    sender.onTokenTerm(
        logged, groupLog.lastUndeliveredSeqOf(viewMembers.member(viewMembers.own())));
  }

  private void noticeNewMessages() {
    if (groupLog.firstInMemory() > noticedThrough + 1) {
      // The log has jumped, as when a snapshot is installed, so it is unknown which messages are
      // logged. One that the snapshot includes would be held back for ever, so each sender's
      // messages are ignored until the log contains a new one.
      for (int memberIndex = 0; memberIndex < viewMembers.count(); memberIndex++) {
        viewMembers.set(memberIndex, LOGGED_SEQ, Long.MAX_VALUE);
      }
      if (holdBackQueue != null) {
        holdBackQueue.dropLogged();
      }
    }
    for (long position = Math.max(noticedThrough + 1, groupLog.firstInMemory());
        position <= groupLog.last();
        position++) {
      if (groupLog.entry(position) instanceof LogEntry.Message message
          && message.viewNumber() == viewMembers.viewNumber()) {
        viewMembers.set(message.sender(), LOGGED_SEQ, message.multicast().seq());
        safety.onAwaited(message.sender(), position);
        if (message.sender() == viewMembers.own()) {
          var orderer =
              groupLog.sequencer() == viewMembers.own()
                  ? null
                  : viewMembers.member(groupLog.sequencer()).server();
          pendingMulticasts.times().onLogged(message.multicast().seq(), position, orderer);
          safety.stamp(pendingMulticasts.times());
        }
      }
    }
    noticedThrough = groupLog.last();
  }
}
