package tessera.group.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tessera.group.message.LogEntry;
import tessera.group.message.LogTrust;
import tessera.group.message.MemberStatus;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.HardState;
import tessera.runtime.Clock;

/**
 * The phase of a replica that is neither in a view nor in a view change. If the group is working
 * without it, the replica catches up in the background and then asks to join. Otherwise it is a
 * candidate to coordinate the next view change.
 */
final class SeekingPhase implements MembershipPhase {
  private static final long REPLAY_POLL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * How long a supplanted process stays out of a working group. A successor that lives takes the
   * name within seconds, which stops this process.
   */
  private static final long SUPPLANTED_NANOS = SECONDS.toNanos(10);

  private final ReplicaComponents components;
  private final GroupPeers peers;
  private final HardState hardState;
  private final StateTransferReceiver transferReceiver;
  private final ElectionPolicy election;
  private long supplantedSinceNanos = Clock.NEVER;

  SeekingPhase(ReplicaComponents components, ElectionPolicy election) {
    this.components = components;
    this.peers = components.peers();
    this.hardState = components.hardState();
    this.transferReceiver = components.transferReceiver();
    this.election = election;
  }

  @Override
  public MembershipPhase step(Next next) {
    Optional<LogEntry.ViewStart> invitation = FlushingPhase.acceptInvitation(peers, hardState);
    if (invitation.isPresent()) {
      return next.flush(invitation.get());
    }
    if (!isCaughtUp() && peers.self().hasRoom() && transferReceiver.isIdle()) {
      transferReceiver.catchUp(donors());
    }
    if (isCaughtUp() && holdsBackAsLearner() && !peers.self().memberStatus().lacksMemory()) {
      // This schedules the next look, because deliveries come after this step.
      components.trigger().isPast(components.trigger().nowNanos() + REPLAY_POLL_NANOS);
    }
    if (hasOutlivedSuccessor()) {
      hardState.dropProof();
    }
    return election.due().map(next::coordinate).orElse(this);
  }

  /**
   * Whether the group has long taken this process for replaced, and yet nobody has stopped it. The
   * log that was admitted in its name then belongs to a process that has ended, and this one may
   * return as it would after a restart.
   */
  private boolean hasOutlivedSuccessor() {
    if (hardState.trust() != LogTrust.PROVEN || peers.othersAlive(this::knowsSuccessor).isEmpty()) {
      supplantedSinceNanos = Clock.NEVER;
      return false;
    }
    supplantedSinceNanos = Math.min(supplantedSinceNanos, components.trigger().nowNanos());
    return components.trigger().isPast(supplantedSinceNanos + SUPPLANTED_NANOS);
  }

  private boolean knowsSuccessor(GroupPeer peer) {
    return peer.memberStatus()
        .admissions()
        .isSupplanted(peers.identity(), peers.self().memberStatus().voter());
  }

  @Override
  public MemberStatus.Activity activity() {
    return isCaughtUp() && !holdsBackAsLearner()
        ? MemberStatus.Activity.READY_TO_JOIN
        : MemberStatus.Activity.SEEKING;
  }

  /**
   * A learner does not know whether it has the memory for the state until it has delivered what it
   * fetched. If it joined before, it might replace a working member, and then be unable to work. It
   * may also decline to join at all.
   */
  private boolean holdsBackAsLearner() {
    boolean isReplaying =
        components.groupLog().hasSafeEntry() && !components.divergenceDetector().hasDiverged();
    return !peers.self().isOnRoster()
        && (isReplaying || components.reconfiguration().declinesToJoin())
        && !components.groupLog().logged().view().configuration().includes(peers.self().server());
  }

  /**
   * Whether the replica has caught up with the latest view that a live peer is working in. Catching
   * up with an earlier view is not enough. The later view may even need this replica to supply an
   * entry, which it can do only after it has learned that the entry is safe.
   */
  private boolean isCaughtUp() {
    return transferReceiver.caughtUpView() > 0 && peers.othersAlive(this::isDonor).isEmpty();
  }

  private boolean isDonor(GroupPeer peer) {
    return peer.memberStatus().activity().isSatisfied()
        && peer.memberStatus().workingView() > transferReceiver.caughtUpView();
  }

  /** Returns the peers to catch up from. The sequencer comes last, because it is the busiest. */
  private List<GroupPeer> donors() {
    return peers.othersAlive(this::isDonor).stream()
        .sorted(
            Comparator.comparing(
                peer -> peer.memberStatus().activity() == MemberStatus.Activity.SEQUENCING))
        .toList();
  }
}
