package tessera.group.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.base.Invariants.invariant;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.StateTransferMessage.Fetch.Need;
import tessera.group.message.Viewstamp;
import tessera.group.peer.GroupPeer;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;

/**
 * The receiving side of state transfer. It brings a replica's log up to date from a donor: for a
 * joiner, for a flush, and for gap repair within a view. It requests each piece only when the
 * previous one is on disk, which gives the receiver backpressure.
 *
 * <p>A response has no deadline, because it shares the donor's disk and the link with those of all
 * other groups, and asking again would only add to their load. The receiver reminds the donor
 * instead, which exposes a fetch that was dropped. It tries another donor only if this one has sent
 * nothing for any group, and waits twice as long each time.
 *
 * <p>A transfer ends with its membership phase, but the next one goes on from what has arrived.
 */
public final class StateTransferReceiver {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(5);

  /** A donor that was the only one is left much later, in case another has appeared since. */
  private static final int ONLY_DONOR_DOUBLINGS = 3;

  private static final int MAX_DOUBLINGS = 12;

  /**
   * After this many attempts have ended in a suspicion, the next ones outlast suspicions. A bad
   * link may cause them more often than a snapshot takes, and so may the making of the snapshot
   * itself.
   */
  private static final int MAX_LOST_DONORS = 2;

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** Each attempt has the donor make or read a snapshot, so one that found no room waits longer. */
  private static final long NO_ROOM_DELAY_NANOS = SECONDS.toNanos(1);

  private final GroupLog groupLog;
  private final HardState hardState;
  private final SafeDelivery delivery;
  private final MemoryWait memoryWait;
  private final DiskWait diskWait;
  private final GroupResources resources;
  private final StepTrigger trigger;
  private final Runnable resume;
  private final FetchWriter writer;
  private final PartialSnapshot partial;
  private @Nullable Transfer transfer;
  private long lastId;
  private long completedId;
  private int failures;
  private int timeouts;
  private int lostDonors;
  private long retryAtNanos;
  private long caughtUpView;

  /** Whether the last transfer ended because there was no room to install its snapshot. */
  private boolean lacksRoomToInstall;

  public StateTransferReceiver(
      long lastId,
      GroupLog groupLog,
      HardState hardState,
      SafeDelivery delivery,
      MemoryWait memoryWait,
      GroupResources resources,
      StepTrigger trigger) {
    this.lastId = lastId;
    this.completedId = lastId;
    this.groupLog = groupLog;
    this.hardState = hardState;
    this.delivery = delivery;
    this.memoryWait = memoryWait;
    this.diskWait = new DiskWait(resources.log(), trigger);
    this.resources = resources;
    this.trigger = trigger;
    this.resume = trigger::wake;
    this.partial = new PartialSnapshot(resources.memory());
    this.writer = new FetchWriter(groupLog, hardState, resources);
  }

  /** Returns whether a transfer may begin. If not, the replica takes a step when one may. */
  public boolean isIdle() {
    return transfer == null
        && !memoryWait.isWaiting()
        && trigger.isPast(retryAtNanos)
        && hasRoomToGoOn();
  }

  private boolean hasRoomToGoOn() {
    if (lacksRoomToInstall && !partial.tryHoldRoomToInstall()) {
      return trigger.isPast(trigger.nowNanos() + NO_ROOM_DELAY_NANOS); // It schedules a look.
    }
    lacksRoomToInstall = false;
    partial.releaseRoomToInstall();
    return true;
  }

  /** Returns whether the transfer has stopped until the disk has room. */
  public boolean awaitsRoom() {
    return transfer != null && transfer.awaitsRoom;
  }

  /** See {@link DiskWait}. */
  public boolean lacksDisk() {
    return diskWait.isWaiting();
  }

  public long lastId() {
    return lastId;
  }

  /**
   * The view that the donor of the last complete transfer was known to work in when it was asked,
   * or 0 if no transfer has been completed since the last {@link #reset}.
   */
  public long caughtUpView() {
    return caughtUpView;
  }

  /** Fetches a view's order, including entries that are not safe, from one of the donors. */
  public void fetchView(List<GroupPeer> donors, long view) {
    if (!donors.isEmpty()) {
      begin(donors, view, false).isForFlush = true;
    }
  }

  /** Works like {@link #fetchView}, for a member that its group may or may not be waiting for. */
  public void fetchGap(List<GroupPeer> donors, long view, BooleanSupplier isDispensable) {
    if (!donors.isEmpty()) {
      begin(donors, view, false).isDispensable = isDispensable;
    }
  }

  /**
   * Works like {@link #fetchView}, for a lagging member that nobody is waiting for. It needs a
   * catch-up permit, so that a slow server is not given work for all of its groups at once.
   */
  public void fetchViewWithPermit(List<GroupPeer> donors, long view) {
    if (!donors.isEmpty() && resources.catchUps().tryAcquire(trigger)) {
      begin(donors, view, false).hasPermit = true;
    }
  }

  /**
   * Fetches delivered entries in the background. A diverged replica fetches a snapshot this way.
   */
  public void catchUp(List<GroupPeer> donors) {
    if (!resources.log().hasRoom()) {
      resources.log().afterRoom(resume);
    } else if (!donors.isEmpty()
        && !partial.awaitsDonor(donors, trigger)
        && resources.catchUps().tryAcquire(trigger)) {
      begin(donors, StateTransferMessage.Fetch.DELIVERED, delivery.needsSnapshot()).hasPermit =
          true;
    }
  }

  /**
   * Fetches a snapshot and then the rest of the view's order, for a diverged member of the view.
   */
  public void rebuild(List<GroupPeer> donors, long view) {
    if (!donors.isEmpty()) {
      begin(donors, view, true);
    }
  }

  /**
   * Ends any transfer, fetches a snapshot and nothing more, and installs it if its size passes the
   * test. It takes no permit, because transfers that wait for room may hold them all.
   */
  void replaceLog(List<GroupPeer> donors, long view, IntPredicate shrinksLog) {
    end();
    begin(donors, view, true).shrinksLog = shrinksLog;
  }

  /** Works like {@link #replaceLog} during a wait for memory, which a small snapshot ends. */
  void skipMessages(List<GroupPeer> donors, long view) {
    if (transfer == null && !delivery.isDisputed()) {
      replaceLog(donors, view, unused -> true);
      requireNonNull(transfer).endsMemoryWait = true;
    }
  }

  boolean mayReplaceLog() {
    boolean lacksRoom =
        transfer != null
            && transfer.shrinksLog != null
            && !resources.log().reserveForMove(transfer.answerBytes);
    return !lacksRoom && !memoryWait.isWaiting() && !delivery.isDisputed();
  }

  boolean isReplacingLog() {
    return transfer != null && transfer.shrinksLog != null && !transfer.awaitsRoom;
  }

  /**
   * Cancels the transfer and drops later responses, because what was requested in one membership
   * phase may conflict with the next.
   */
  public void reset() {
    end();
    caughtUpView = 0;
    retryAtNanos = 0;
  }

  public void close() {
    partial.clear();
  }

  public void onAnswer(GroupPeer donor, StateTransferMessage answer) {
    Transfer current = transfer;
    if (answer.weight() > 0) {
      donor.onDonated(trigger.nowNanos());
    }
    if (current == null
        || !current.awaitsAnswer
        || answer.id() != lastId
        || !donor.equals(current.donor)) {
      resources.counters().staleMessages.increment();
      if (answer.weight() > 0 && answer.id() > completedId && resources.log().hasRoom()) {
        salvage(donor, answer);
      }
      return;
    }
    // A last chunk is empty if all of its snapshot was kept.
    boolean isLogged = answer.weight() > 0 || answer instanceof StateTransferMessage.Chunk;
    if (isLogged && !hasDiskRoomFor(current, answer)) {
      current.awaitsAnswer = false;
      current.awaitsRoom = true;
      partial.clear();
      donor.cancel(lastId);
      resources.log().afterRoom(resume);
      return;
    }
    if (answer.weight() > 0 && !current.hasChunks && !resources.memory().mayLogFetched()) {
      // Thousands of groups may have asked at once, and the link is faster than the disk.
      current.awaitsAnswer = false;
      donor.cancel(lastId);
      afterSync(current, () -> request(current, current.after, current.needsSnapshot));
      return;
    }
    current.awaitsAnswer = answer instanceof StateTransferMessage.Chunk chunk && chunk.more();
    current.bytes += answer.weight();
    if (answer instanceof StateTransferMessage.Tail tail) {
      partial.clear();
      onTail(current, tail);
      writer.countUntilSynced(tail.weight());
    } else if (answer instanceof StateTransferMessage.Chunk chunk) {
      current.hasChunks = chunk.more();
      if (!partial.put(chunk, donor)) {
        fail();
      } else if (LargeCheckpoint.isLarge(partial.bytes(), resources.settings())
          && !partial.tryHoldRoomToInstall()) {
        end();
        lacksRoomToInstall = true;
        retryAtNanos = trigger.nowNanos() + NO_ROOM_DELAY_NANOS;
      } else if (!chunk.more()) {
        GroupSnapshot snapshot = GroupSnapshot.fromBytes(partial.take());
        onSnapshot(current, snapshot);
        partial.releaseRoomToInstall();
        writer.countUntilSynced(snapshot.state().length);
      }
    } else {
      Viewstamp delivered = ((StateTransferMessage.Unavailable) answer).delivered();
      if (groupLog.holds(delivered)) {
        groupLog.markSafe(delivered.position());
      }
      fail();
    }
  }

  /**
   * Keeps what it can of a response that outlasted its transfer, as each one may on a slow link.
   */
  private void salvage(GroupPeer donor, StateTransferMessage answer) {
    if (answer instanceof StateTransferMessage.Chunk chunk
        && chunk.start().equals(partial.end())
        && !lacksRoomToInstall) {
      partial.put(chunk, donor);
    } else if (answer instanceof StateTransferMessage.Tail tail
        && transfer != null
        && resources.memory().mayLogFetched()) {
      writer.extend(tail);
    }
  }

  /**
   * The disk may have filled since the transfer began. Only a transfer that the group is waiting
   * for may use the reserve, and none may write more than the log has segments for.
   */
  private boolean hasDiskRoomFor(Transfer current, StateTransferMessage answer) {
    boolean mayWait =
        current.hasPermit || (resources.log().isDiskFull() && current.isDispensable.getAsBoolean());
    if (mayWait && !current.hasChunks && !resources.log().hasRoom()) {
      return false;
    }
    current.answerBytes = (long) partial.bytes() + answer.weight();
    if (current.shrinksLog != null) {
      return resources.log().reserveForMove(current.answerBytes);
    }
    if (answer instanceof StateTransferMessage.Chunk chunk && chunk.more()) {
      // The segments are created meanwhile, so that the snapshot need not be fetched twice.
      resources.log().reserve(current.answerBytes + current.answerBytes / 2);
      return true;
    }
    return diskWait.reserve(current.answerBytes);
  }

  public void step() {
    diskWait.step();
    Transfer current = transfer;
    if (current == null) {
      partial.dropUnlessItFits(memoryWait);
      return;
    }
    if (current.hasLostDonor()) {
      lostDonors++;
      fail();
    } else if (memoryWait.isWaiting() && !current.endsMemoryWait) {
      partial.clear();
      end(); // Entries that cannot be delivered would only take the other groups' memory.
    } else if (current.awaitsDelivery) {
      current.awaitsDelivery = delivery.isOverrun();
      if (current.awaitsDelivery) {
        trigger.isPast(trigger.nowNanos() + RETRY_DELAY_NANOS); // It schedules the next look.
      } else {
        requestAfterSync(current, current.after);
      }
    } else if (current.awaitsRoom) {
      if (resources.log().hasRoom() && diskWait.reserve(current.answerBytes)) {
        current.awaitsRoom = false;
        request(current, current.after, current.needsSnapshot);
      } else {
        resources.log().afterRoom(resume);
      }
    } else if (current.awaitsAnswer && trigger.isPast(current.reminderNanos)) {
      long silentNanos =
          trigger.nowNanos() - Math.max(current.askedNanos, current.donor.donatedNanos());
      if (silentNanos >= current.patienceNanos) {
        timeouts++;
        fail();
      } else {
        current.donor.remind(lastId);
        current.reminderNanos = trigger.nowNanos() + PATIENCE_NANOS;
        trigger.wake(); // The next step sets the timer.
      }
    }
  }

  /** Starts a transfer. After each failure, the next donor is chosen. */
  private Transfer begin(List<GroupPeer> donors, long view, boolean needsSnapshot) {
    invariant(transfer == null, "a replica makes one transfer at a time");
    List<GroupPeer> fast = donors.stream().filter(donor -> !donor.isSlow()).toList();
    List<GroupPeer> choice = fast.isEmpty() ? donors : fast;
    GroupPeer next = choice.get(Math.floorMod(failures, choice.size()));
    var begun = new Transfer(partial.donorAmong(donors).orElse(next), view);
    int doublings = timeouts + (choice.size() == 1 ? ONLY_DONOR_DOUBLINGS : 0);
    begun.patienceNanos = PATIENCE_NANOS << Math.min(doublings, MAX_DOUBLINGS);
    begun.isPersistent = lostDonors >= MAX_LOST_DONORS;
    transfer = begun;
    // Only entries that were delivered, or logged in the same view, are certain to be in the
    // donor's log.
    boolean isOnView = groupLog.lastView() == view;
    long after = isOnView && !needsSnapshot ? groupLog.last() : groupLog.deliveredPosition();
    request(begun, after, needsSnapshot);
    return begun;
  }

  private void request(Transfer current, long after, boolean needsSnapshot) {
    current.awaitsAnswer = true;
    current.after = after;
    current.hasChunks = false;
    current.needsSnapshot = needsSnapshot;
    current.reminderNanos = trigger.nowNanos() + PATIENCE_NANOS;
    current.askedNanos = trigger.nowNanos();
    // A snapshot would drop this log, from which such a donor may have yet to copy.
    boolean isLogNeeded = after > 0 && current.donor.memberStatus().holdsLeavers();
    boolean needsEntries = current.prefersEntries() || delivery.isDisputed() || isLogNeeded;
    Need need = needsSnapshot ? Need.SNAPSHOT : needsEntries ? Need.ENTRIES : Need.ANYTHING;
    current.donor.request(
        new StateTransferMessage.Fetch(
            ++lastId,
            after,
            current.view,
            need,
            current.batches,
            current.isPersistent,
            groupLog.logged().end(),
            partial.end()));
    trigger.wake();
  }

  private void requestAfterSync(Transfer current, long after) {
    afterSync(current, () -> request(current, after, false));
  }

  /** Runs the action once all that was logged so far is on disk, unless the transfer has ended. */
  private void afterSync(Transfer current, Runnable action) {
    resources
        .log()
        .afterSync(
            () -> {
              if (current.equals(transfer)) {
                action.run();
              }
            });
  }

  private void onTail(Transfer current, StateTransferMessage.Tail tail) {
    long position = 0;
    for (LogEntry entry : tail.entries()) {
      position = entry.position();
      if (position > groupLog.deliveredPosition() && !writer.accept(entry, tail.delivered())) {
        fail();
        return;
      }
    }
    if (tail.more() && !current.isForFlush && delivery.isOverrun()) {
      onOverrun(current, position);
    } else if (tail.more()) {
      // One batch per round trip may be slower than the group's traffic, and the group may need
      // this member, so the size grows. But a large response keeps the other groups
      // waiting, so the size shrinks when responses are slow.
      boolean wasPrompt = trigger.nowNanos() - current.askedNanos < PATIENCE_NANOS / 4;
      current.batches =
          wasPrompt
              ? Math.min(2 * current.batches, StateTransferMessage.Fetch.MAX_BATCHES)
              : Math.max(current.batches / 2, 1);
      requestAfterSync(current, position);
    } else {
      finish(current);
    }
  }

  /**
   * A member ends the transfer, and fetches its gap again when it may log. A joiner only pauses,
   * because one that began anew each time might never complete a transfer.
   */
  private void onOverrun(Transfer current, long position) {
    if (current.view == StateTransferMessage.Fetch.DELIVERED) {
      current.awaitsDelivery = true;
      current.hasAwaitedDelivery = true;
      current.after = position;
    } else {
      end();
    }
    trigger.wake();
  }

  private void finish(Transfer current) {
    if (hardState.roster().contains(resources.self().server())) {
      complete(current);
    } else {
      // Admitting a newcomer can raise the majority, so its disk must first prove that it works.
      afterSync(
          current,
          () -> {
            complete(current);
            trigger.wake();
          });
    }
  }

  private void complete(Transfer current) {
    end();
    partial.clear();
    completedId = lastId;
    timeouts = 0;
    lostDonors = 0;
    caughtUpView = current.donorView;
  }

  private void onSnapshot(Transfer current, GroupSnapshot snapshot) {
    Viewstamp end = snapshot.prefix().end();
    boolean mustInstall = delivery.needsSnapshot() || current.shrinksLog != null;
    boolean isTooOld =
        end.position() < groupLog.deliveredPosition()
            || (mustInstall && groupLog.hasSpilledAfter(end.position()));
    if (isTooOld
        || (current.shrinksLog != null && !current.shrinksLog.test(snapshot.state().length))) {
      fail();
      return;
    }
    if (groupLog.holds(end) && !mustInstall) {
      groupLog.markSafe(end.position());
    } else if (memoryWait.admitsSnapshot(snapshot.state()) && delivery.install(snapshot)) {
      hardState.observeView(end.view());
    } else {
      fail();
      return;
    }
    if (current.shrinksLog != null) {
      end();
    } else if (current.hasHadSnapshot) {
      // The donor's log goes round faster than a snapshot arrives, so a third would be no better.
      // As a member, this replica is sent the new entries while it fetches what comes before them.
      finish(current);
    } else {
      current.hasHadSnapshot = true;
      requestAfterSync(current, end.position());
    }
  }

  private void fail() {
    if (transfer != null && !transfer.hasChunks && !transfer.hasLostDonor()) {
      partial.forgetDonor();
    }
    end();
    failures++;
    retryAtNanos = trigger.nowNanos() + RETRY_DELAY_NANOS;
  }

  private void end() {
    if (transfer != null && transfer.awaitsAnswer) {
      transfer.donor.cancel(lastId);
    }
    if (transfer != null && transfer.hasPermit) {
      resources.catchUps().release(transfer.bytes);
    }
    transfer = null;
    partial.releaseRoomToInstall();
    partial.dropUnlessItFits(memoryWait);
  }
}
