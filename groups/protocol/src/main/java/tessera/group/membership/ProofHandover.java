package tessera.group.membership;

import java.util.Comparator;
import java.util.List;
import tessera.base.Formats;
import tessera.group.message.LogTrust;
import tessera.group.message.MemberStatus;
import tessera.group.message.ProofMessage;
import tessera.group.message.ProofMessage.Step;
import tessera.group.message.Standing;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupResources;
import tessera.group.store.HardState;

/**
 * Carries a replica's proof across a restart, so that a group that has lost a member can go on
 * without an operator. A process may count as its proven predecessor if it has all that the
 * predecessor acknowledged, and is its only heir.
 *
 * <p>On the same boot, the {@link tessera.log.Lineage} shows both. A clean stop may be followed by
 * a reboot, so a replica that its group cannot spare <em>deposits</em> its proof instead. It logs
 * that it takes no further part, and tells one peer, which returns the proof once. Two places for
 * one proof would allow two heirs, of which one could have an old disk.
 */
public final class ProofHandover {
  private final GroupPeers peers;
  private final HardState hardState;
  private final GroupResources resources;
  private boolean awaitsReceipt;

  ProofHandover(GroupPeers peers, HardState hardState, GroupResources resources) {
    this.peers = peers;
    this.hardState = hardState;
    this.resources = resources;
  }

  /**
   * Takes up an inherited proof once a peer is proven. Servers that were all down may have been
   * declared lost meanwhile, and must not resume their era among themselves.
   */
  void step() {
    if (hardState.mayInherit() && !provenPeers().isEmpty()) {
      hardState.inherit();
      resources.counters().proofsInherited.increment();
    }
  }

  /**
   * Deposits the proof if the group would have no quorum after a restart without it.
   *
   * @return whether the process can end now
   */
  public boolean prepareToStop() {
    if (hardState.mayDeposit() && peers.needsOwnProof()) {
      provenPeers().stream().filter(peer -> !peer.isSlow()).findFirst().ifPresent(this::deposit);
    }
    return !awaitsReceipt || isKeeperOutOfReach();
  }

  private boolean isKeeperOutOfReach() {
    GroupPeer keeper = hardState.keeper().map(peers::find).orElse(null);
    return keeper != null && !(keeper.isAlive() && keeper.isHeard());
  }

  private void deposit(GroupPeer keeper) {
    long depositor = peers.identity().incarnation();
    awaitsReceipt = true;
    hardState.deposit(depositor, keeper.server());
    resources.log().afterSync(() -> keeper.send(new ProofMessage(Step.DEPOSIT, depositor)));
    resources.counters().proofsDeposited.increment();
  }

  public void onMessage(GroupPeer from, ProofMessage message) {
    switch (message.step()) {
      case DEPOSIT -> {
        from.setDepositor(message.depositor());
        from.send(new ProofMessage(Step.RECEIPT, message.depositor()));
      }
      case RECEIPT -> awaitsReceipt = false;
      case RETURN -> hardState.onReturned(message.depositor());
    }
  }

  /**
   * Takes an operator's word, unless the proof is out of reach, with a peer or in another place's
   * mark. A member that is cut off would not learn that the group has gone on, and would join an
   * heir on an old copy of this disk.
   */
  public boolean vouch() {
    if (isKeeperOutOfReach() || (hardState.isProofElsewhere() && hardState.roster().size() > 1)) {
      return false;
    }
    long passed = passedNumber();
    // The earlier format can only excuse all admissions or none.
    long allOrNone = passed == 0 ? Standing.NOT_VOUCHED : Standing.UNDATED;
    hardState.vouch(resources.log().format() >= Formats.DATED_VOUCH ? passed : allOrNone);
    resources.counters().vouched.increment();
    return true;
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
