package tessera.group.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import tessera.base.Member;
import tessera.group.message.LogTrust;
import tessera.group.message.MemberStatus;
import tessera.group.message.ProofClaim;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.store.Deposit;
import tessera.group.store.HardState;
import tessera.log.Lineage;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Carries a replica's proof across a restart, so that a group that has lost a member can go on
 * without an operator. A process may count as its proven predecessor if it has all that the
 * predecessor acknowledged, and is its only heir.
 *
 * <p>On the same boot, the {@link tessera.log.Lineage} shows both. A clean stop may be followed by
 * a reboot, so a replica that its group cannot spare <em>deposits</em> its proof instead. It logs
 * that it takes no further part, and names one peer's process as the keeper. Any process that finds
 * that record claims the proof until it is answered, and the keeper always names the lineage that
 * claimed first, so every step can be repeated. Two places for one proof would allow two heirs, of
 * which one could have an old disk.
 */
public final class ProofHandover {
  private static final long CLAIM_AGAIN_NANOS = MILLISECONDS.toNanos(500);

  private final GroupPeers peers;
  private final HardState hardState;
  private final StepTrigger trigger;
  private final GroupResources resources;
  private boolean isDepositing;
  private boolean isEraConfirmed;
  private long nextClaimNanos = Clock.NEVER;

  ProofHandover(
      GroupPeers peers, HardState hardState, StepTrigger trigger, GroupResources resources) {
    this.peers = peers;
    this.hardState = hardState;
    this.trigger = trigger;
    this.resources = resources;
    if (hardState.deposit().isPresent()) {
      // A new lineage outlives a crash only once the mark has moved.
      resources.log().afterSync(this::beginClaiming);
    }
  }

  private void beginClaiming() {
    nextClaimNanos = trigger.nowNanos();
    trigger.wake();
  }

  /**
   * Takes up an inherited proof once a peer is proven, or the era is confirmed. Servers that were
   * all down may have been declared lost meanwhile, and must not resume their era among themselves.
   */
  void step() {
    if (!hardState.isSilent()) {
      hardState.deposit().ifPresent(this::claim);
    }
    if (isAboutToInherit()) {
      hardState.inherit();
      resources.counters().proofsInherited.increment();
    }
  }

  private void claim(Deposit deposit) {
    GroupPeer keeper = peers.find(deposit.keeper());
    if (nextClaimNanos == Clock.NEVER || keeper == null || !canAnswer(keeper, deposit)) {
      return;
    }
    while (trigger.isPast(nextClaimNanos)) { // The second test sets the timer.
      Lineage own = resources.lineage();
      keeper.send(new ProofClaim(false, deposit.depositor(), own.id(), own.place()));
      nextClaimNanos = trigger.nowNanos() + CLAIM_AGAIN_NANOS;
    }
  }

  /** No other process of the keeper's server knows whether the proof has been claimed before. */
  private static boolean canAnswer(GroupPeer peer, Deposit deposit) {
    return isInReach(peer)
        && new Member(deposit.keeper(), deposit.keeperProcess()).equals(peer.incarnation());
  }

  private static boolean isInReach(GroupPeer peer) {
    return peer.isAlive() && peer.isHeard();
  }

  public void onClaim(GroupPeer from, ProofClaim claim) {
    if (claim.isAnswer()) {
      hardState.onHeirNamed(claim.depositor(), claim.lineage(), claim.place());
    } else {
      resources.heirs().answer(claim).ifPresent(from::send);
    }
  }

  /**
   * Deposits the proof if the group would have no quorum after a restart without it. A proof that
   * is on its way to this process is awaited, because a reboot would end the lineage that gets it.
   *
   * @return whether the process can end now
   */
  public boolean prepareToStop() {
    if (hardState.mayDeposit() && peers.needsOwnProof()) {
      // A keeper that stops takes the proof with it, whereas the boot mark might have kept it.
      provenPeers().stream()
          .filter(peer -> !peer.isStopping())
          .min(Comparator.comparing(GroupPeer::isSlow))
          .ifPresent(this::deposit);
    }
    if (hardState.isSilent()) {
      return !isDepositing;
    }
    return !hasKeeperThat(ProofHandover::canAnswer) && !isAboutToInherit();
  }

  private boolean isAboutToInherit() {
    return hardState.mayInherit() && (isEraConfirmed || !provenPeers().isEmpty());
  }

  /** A sole member has {@linkplain HardState#awaitsOperator rules of its own}. */
  public boolean hasUnusedProof() {
    return hardState.mayInherit() && hardState.roster().size() > 1;
  }

  public void onEraConfirmed() {
    isEraConfirmed = hasUnusedProof();
  }

  private boolean hasKeeperThat(BiPredicate<GroupPeer, Deposit> test) {
    Deposit deposit = hardState.deposit().orElse(null);
    GroupPeer keeper = deposit == null ? null : peers.find(deposit.keeper());
    return keeper != null && test.test(keeper, deposit);
  }

  /**
   * Until the mark has passed the deposit's record, a log without it can still inherit, and a copy
   * of the files may already have it. So a second record opens the deposit to other lineages.
   */
  private void deposit(GroupPeer keeper) {
    long depositor = peers.identity().incarnation();
    Log log = resources.log();
    isDepositing = true;

    long process = requireNonNull(keeper.incarnation()).incarnation();
    var reserved = new Deposit(depositor, keeper.server(), process, resources.lineage().id());
    hardState.leave(reserved);
    log.afterSync(
        () -> {
          if (!peers.self().isClosed()) { // An erased replica must not write its state again.
            hardState.leave(reserved.released());
          }
          log.afterSync(() -> isDepositing = false);
        });

    resources.counters().proofsDeposited.increment();
  }

  /**
   * Takes an operator's word, unless the proof is out of reach, with a peer or in another place's
   * mark. A member that is cut off would not learn that the group has gone on, and would join an
   * heir on an old copy of this disk.
   */
  public boolean vouch() {
    boolean mayStillBeGiven =
        hasKeeperThat((keeper, deposit) -> !isInReach(keeper) || canAnswer(keeper, deposit));
    if (mayStillBeGiven || hasOldDisk()) {
      return false;
    }
    if (!hardState.isVouched()) {
      resources.counters().vouched.increment();
    }
    hardState.vouch(passedNumber());
    return true;
  }

  /** A sole member's disk may be moved, since it has no other way to go elsewhere. */
  public boolean hasOldDisk() {
    return hardState.isProofElsewhere()
        && (hardState.roster().size() > 1 || hardState.isDiskKnownOld());
  }

  /**
   * Returns a number that every later admission of another process will exceed. Such an admission
   * needs the promises of a majority without this server, so it is the highest that enough peers
   * have promised to meet any such majority. This replica's own promise would not do, since the
   * others may never have heard of it. Nor would one that a peer is only about to log.
   */
  private long passedNumber() {
    int enough = Math.max(1, peers.roster().size() - peers.roster().majority());
    return peers.othersAlive(GroupPeer::isOnRoster).stream()
        .map(GroupPeer::memberStatus)
        .filter(status -> status.activity() != MemberStatus.Activity.CHANGING)
        .map(MemberStatus::promise)
        .sorted(Comparator.reverseOrder())
        .skip(enough - 1)
        .findFirst()
        .orElse(0L);
  }

  private List<GroupPeer> provenPeers() {
    return peers.othersAlive(peer -> peers.voterOf(peer).trust() == LogTrust.PROVEN);
  }
}
