package tessera.group.membership;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.group.api.Configuration;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.group.message.Admissions;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberStatus;
import tessera.group.message.PrefixSummary;
import tessera.group.message.StateTransferMessage;
import tessera.group.message.ViewChangeMessage;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.GroupResources;
import tessera.group.store.HardState;

/**
 * Runs one replica's view change state machine. It moves the replica from one {@link
 * MembershipPhase} to the next, and publishes the replica's {@link MemberStatus} to its peers
 * whenever that changes.
 */
public final class MembershipProtocol implements MembershipPhase.Next {
  private final ReplicaComponents components;
  private final GroupResources resources;
  private final GroupPeers peers;
  private final HardState hardState;
  private final Reconfiguration reconfiguration;
  private final ElectionPolicy election;
  private final RosterProposal rosterProposal;
  private final ProofHandover handover;
  private MembershipPhase phase;

  public MembershipProtocol(ReplicaComponents components, GroupResources resources) {
    this.components = components;
    this.resources = resources;
    this.peers = components.peers();
    this.hardState = components.hardState();
    this.reconfiguration = components.reconfiguration();
    this.rosterProposal = new RosterProposal(components.groupLog());
    this.election =
        new ElectionPolicy(peers, reconfiguration, components.trigger(), resources.random());
    this.handover = new ProofHandover(peers, hardState, components.trigger(), resources);
    this.phase = new SeekingPhase(components, election);
  }

  /** Returns the current phase if this replica is working in a view, and otherwise null. */
  public @Nullable WorkingPhase working() {
    return phase instanceof WorkingPhase working ? working : null;
  }

  /**
   * Logs the group's first view if this incarnation is a founder. It does nothing if the replica
   * has already made a promise or learned of a later roster.
   */
  public void found(List<Member> founders) {
    if (hardState.promise() == 0
        && peers.roster().epoch() == 0
        && founders.contains(peers.identity())) {
      var first =
          new View(LogEntry.ViewStart.FOUNDING_VIEW, founders, Configuration.of(peers.roster()));
      enter(flush(LogEntry.ViewStart.after(PrefixSummary.EMPTY.end(), first)));
    }
  }

  public ProofHandover handover() {
    return handover;
  }

  /** Returns whether the process can end. A replica that deposits its proof stops at once. */
  public boolean prepareToStop() {
    boolean isPrepared = handover.prepareToStop();
    stopIfSilent();
    return isPrepared;
  }

  private boolean stopIfSilent() {
    if (hardState.isSilent() && !(phase instanceof FrozenPhase)) {
      enter(new FrozenPhase(hardState));
    }
    return hardState.isSilent();
  }

  public void allowFounding() {
    election.allowFounding();
  }

  public void onChangeMessage(GroupPeer from, ViewChangeMessage message) {
    if (message instanceof ViewChangeMessage.Propose proposal
        && from.isOnRoster()
        && !hardState.isSilent()
        && from.memberStatus().roster().era() == peers.roster().era()
        && message.number() > hardState.promise()) {
      hardState.adopt(proposal.admissions());
      enter(new WedgedPhase(message.number(), from, components, resources.log()));
    } else if (message.number() == hardState.promise()) {
      phase.onChangeMessage(from, message);
    } else {
      resources.counters().staleMessages.increment();
    }
  }

  public void step() {
    peers.review();
    reconfiguration.step();
    if (phase instanceof WorkingPhase working) {
      working.review();
    }
    long latest = peers.latestWorkingView();
    handover.step();
    if (!stopIfSilent()
        && latest > hardState.promise()
        && latest > LogEntry.ViewStart.FOUNDING_VIEW) {
      // A quorum has promised that view, so this replica's current phase cannot succeed.
      hardState.observeView(latest);
      if (!(phase instanceof SeekingPhase)) {
        enter(seek());
      }
    }
    publish();
    for (MembershipPhase next = phase.step(this); !next.equals(phase); next = phase.step(this)) {
      enter(next);
      publish();
    }
    publish();
  }

  /**
   * Returns the view in which a replica that has fallen behind may fetch a snapshot, or {@code
   * DELIVERED} if it is in none. The result is empty while a view change needs this replica.
   */
  public OptionalLong viewToCatchUpIn() {
    if (hardState.isDeclaredLost()) {
      return OptionalLong.empty();
    }
    if (phase instanceof WorkingPhase working && working.multicast().isBehind()) {
      return OptionalLong.of(working.start().viewNumber());
    }
    if (phase instanceof FlushingPhase flushing && flushing.isDispensable()) {
      return OptionalLong.of(flushing.viewNumber());
    }
    return phase instanceof SeekingPhase
        ? OptionalLong.of(StateTransferMessage.Fetch.DELIVERED)
        : OptionalLong.empty();
  }

  public void close() {
    phase.close();
    components.transferReceiver().reset();
  }

  @Override
  public MembershipPhase seek() {
    return new SeekingPhase(components, election);
  }

  @Override
  public MembershipPhase coordinate(List<GroupPeer> invited) {
    return propose(invited, null);
  }

  @Override
  public MembershipPhase reconfigure(List<GroupPeer> invited, Roster next) {
    return propose(invited, next);
  }

  @Override
  public MembershipPhase flush(LogEntry.ViewStart start) {
    return new FlushingPhase(start, components);
  }

  @Override
  public MembershipPhase work(LogEntry.ViewStart start) {
    reconfiguration.setWorkingView(start.view());
    return new WorkingPhase(start, components, election, rosterProposal, resources);
  }

  private MembershipPhase propose(List<GroupPeer> invited, @Nullable Roster next) {
    election.onProposed();
    return new CoordinatingPhase(
        invited, next, election.isFounding(), rosterProposal, components, resources);
  }

  private void enter(MembershipPhase next) {
    if (next instanceof SeekingPhase || next instanceof FrozenPhase) {
      reconfiguration.setWorkingView(View.NONE);
    }
    close();
    election.withdraw();
    phase = next;
  }

  private void publish() {
    reconfiguration.step();
    PrefixSummary logged = components.groupLog().logged();
    LogEntry.ViewStart start = phase instanceof WorkingPhase working ? working.start() : null;
    MemberStatus.Activity activity = phase.activity();
    peers.publish(
        new MemberStatus(
            reconfiguration.announced(),
            hardState.promise(),
            activity,
            start == null ? 0 : start.viewNumber(),
            start,
            start == null ? Admissions.NONE : hardState.admissions(),
            logged.view().number(),
            hardState.asVoter(logged.hasMessages()),
            peers.reachability(),
            components.priority().isAwaited() && !(activity.isSatisfied() && isInstalled(start)),
            reconfiguration.holdsLeavers(),
            peers.self().memberStatus().lacksMemory(),
            components.transferReceiver().lacksDisk()));
  }

  private boolean isInstalled(LogEntry.@Nullable ViewStart start) {
    return start != null && components.groupLog().isSafe(start.position());
  }
}
