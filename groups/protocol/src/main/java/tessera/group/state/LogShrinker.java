package tessera.group.state;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import tessera.group.message.StateTransferMessage.Fetch;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.log.Ledger;
import tessera.runtime.Clock;

/**
 * Replaces a replica's long log with a peer's snapshot, when a full disk can free nothing else, or
 * when the log leads through a state that the heap cannot hold.
 *
 * <p>A replica that has fallen behind cannot have its state confirmed, so it can make no
 * checkpoint, and all of its log counts as live. It would need room to catch up, and need to catch
 * up to make room. A peer's snapshot is confirmed already, and is written into the disk's reserve.
 */
public final class LogShrinker {
  /** After a failed attempt, the other groups have their turn. */
  private static final long RETRY_NANOS = SECONDS.toNanos(5);

  /** A snapshot that was too large is fetched again after this long, as it may have shrunk. */
  private static final long REFETCH_NANOS = MINUTES.toNanos(5);

  /** After a start, peers get this long to be heard before a copy of the log takes the reserve. */
  private static final long DONOR_WAIT_NANOS = SECONDS.toNanos(3);

  private final Ledger ledger;
  private final GroupPeers peers;
  private final Checkpointer checkpointer;
  private final StateTransferReceiver receiver;
  private final Supplier<OptionalLong> viewToCatchUpIn;
  private final GroupResources resources;
  private final StepTrigger trigger;
  private long nextNanos;
  private long firstAloneNanos = Clock.NEVER;

  public LogShrinker(
      Ledger ledger,
      GroupPeers peers,
      Checkpointer checkpointer,
      StateTransferReceiver receiver,
      Supplier<OptionalLong> viewToCatchUpIn,
      GroupResources resources,
      StepTrigger trigger) {
    this.ledger = ledger;
    this.peers = peers;
    this.checkpointer = checkpointer;
    this.receiver = receiver;
    this.viewToCatchUpIn = viewToCatchUpIn;
    this.resources = resources;
    this.trigger = trigger;
  }

  /** See {@link Ledger#onShrinkWanted}. */
  public boolean onWantedByLog() {
    if (receiver.isReplacingLog()) {
      return true;
    }
    long stateBytes = checkpointer.lastBytes();
    if (trigger.nowNanos() < nextNanos || !isMuchSmaller(stateBytes)) {
      return false;
    }
    if (checkpointer.canReplaceLog()) {
      nextNanos = trigger.nowNanos() + RETRY_NANOS;
      checkpointer.onWantedByLog();
      return true;
    }
    OptionalLong view = viewToCatchUpIn.get();
    if (view.isEmpty()) {
      return false;
    }
    List<GroupPeer> donors = peers.othersAlive(peer -> isDonor(peer, view.getAsLong()));
    if (donors.isEmpty()) {
      firstAloneNanos = Math.min(firstAloneNanos, trigger.nowNanos());
      return trigger.nowNanos() < firstAloneNanos + DONOR_WAIT_NANOS;
    }
    // A peer that holds leavers may have yet to copy from this log.
    if (donors.stream().anyMatch(donor -> donor.memberStatus().holdsLeavers())
        || !receiver.mayReplaceLog()
        || !resources.log().reserveForMove(stateBytes)) {
      return false;
    }
    nextNanos = trigger.nowNanos() + RETRY_NANOS;
    receiver.replaceLog(donors, view.getAsLong(), this::accepts);
    return true;
  }

  /** The state may have shrunk since the message that this replica has no memory for. */
  public void step(MemoryWait memoryWait) {
    if (memoryWait.isTimeForSnapshot()) {
      viewToCatchUpIn.get().ifPresent(this::skipMessagesIn);
    }
  }

  private void skipMessagesIn(long view) {
    List<GroupPeer> donors = peers.othersAlive(peer -> isDonor(peer, view));
    if (!donors.isEmpty() && donors.stream().noneMatch(it -> it.memberStatus().holdsLeavers())) {
      receiver.skipMessages(donors, view);
    }
  }

  private static boolean isDonor(GroupPeer peer, long view) {
    return view == Fetch.DELIVERED
        ? peer.memberStatus().activity().isSatisfied()
        : peer.memberStatus().workingView() == view;
  }

  private boolean accepts(int stateBytes) {
    boolean isAccepted = isMuchSmaller(stateBytes);
    if (!isAccepted) {
      nextNanos = trigger.nowNanos() + REFETCH_NANOS;
    }
    return isAccepted;
  }

  private boolean isMuchSmaller(long stateBytes) {
    long gainBytes = ledger.contentBytes() - stateBytes;
    return gainBytes > Math.max(stateBytes / 2, resources.settings().checkpointBytes());
  }
}
