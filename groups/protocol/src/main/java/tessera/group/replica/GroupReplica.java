package tessera.group.replica;

import static tessera.base.Invariants.invariant;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.group.api.Application;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.ShutdownImpact;
import tessera.group.api.View;
import tessera.group.membership.MembershipProtocol;
import tessera.group.membership.Reconfiguration;
import tessera.group.membership.ReplicaAvailability;
import tessera.group.membership.ReplicaComponents;
import tessera.group.membership.StepPriority;
import tessera.group.membership.WorkingPhase;
import tessera.group.message.GroupMessage;
import tessera.group.message.LogEntry;
import tessera.group.message.MemberProgress;
import tessera.group.message.MemberStatus;
import tessera.group.message.Multicast;
import tessera.group.message.OrderingMessage;
import tessera.group.order.ReadBarriers;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.NeighbourTable;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.schedule.TrafficMeter;
import tessera.group.state.Checkpointer;
import tessera.group.state.DivergenceDetector;
import tessera.group.state.SafeDelivery;
import tessera.group.state.StateTransferDonor;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;
import tessera.group.store.PendingMulticasts;
import tessera.group.store.Tombstone;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * One server's replica of one group. It creates the components, dispatches messages to them and
 * runs their steps. The protocol's decisions are made in the components.
 */
final class GroupReplica implements Group, StepTrigger.Steppable {
  private static final int MAX_MESSAGE_BYTES = 512 << 10;

  private final GroupId id;
  private final GroupResources resources;
  private final NeighbourTable neighbours;
  private final ReplicaHost owner;
  private final StepTrigger trigger;
  private final HardState hardState;
  private final GroupPeers peers;
  private final Reconfiguration reconfiguration;
  private final GroupLog groupLog;
  private final PendingMulticasts pendingMulticasts;
  private final ReadBarriers barriers = new ReadBarriers();
  private final Application application;
  private final DivergenceDetector divergenceDetector;
  private final SafeDelivery delivery;
  private final MessageDispatcher dispatcher;
  private final StateTransferReceiver transferReceiver;
  private final StepPriority priority;
  private final MembershipProtocol membership;
  private final ReplicaAvailability availability;
  private final StallEviction stallEviction;
  private final TrafficMeter trafficMeter;
  private Status status = Status.CATCHING_UP;
  private boolean isDissolved;

  // Cached by the last full step, so that routine steps need not recompute them.
  private @Nullable WorkingPhase routine;
  private int landmarks;
  private boolean majorityHasRoom = true;

  GroupReplica(
      GroupId id,
      Tombstone earlier,
      GroupResources resources,
      NeighbourTable neighbours,
      ReplicaHost owner) {
    Ledger ledger = resources.log().ledger(Log.Namespace.GROUP, id.number());
    this.id = id;
    this.resources = resources;
    this.neighbours = neighbours;
    this.owner = owner;
    this.trafficMeter = owner.newTrafficMeter(id);
    this.trigger = owner.newTrigger(this);
    this.hardState = new HardState(ledger, earlier);
    this.peers = new GroupPeers(hardState.roster(), resources.self(), new Contacts());
    this.groupLog =
        new GroupLog(ledger, resources.memory(), resources.scratch(), resources.counters());
    this.reconfiguration = new Reconfiguration(peers, hardState, groupLog, trigger);
    this.pendingMulticasts =
        new PendingMulticasts(earlier.lastSerial() + 1, resources.memory(), trigger);
    this.application = owner.open(this);
    this.divergenceDetector =
        new DivergenceDetector(
            id, peers, application, groupLog, pendingMulticasts, resources.counters(), trigger);
    var checkpointer =
        new Checkpointer(application, groupLog, divergenceDetector, resources, trigger);
    this.delivery =
        new SafeDelivery(
            application,
            groupLog,
            pendingMulticasts,
            divergenceDetector,
            checkpointer,
            resources,
            trigger);
    var donor = new StateTransferDonor(groupLog, checkpointer, resources.settings());
    this.transferReceiver =
        new StateTransferReceiver(
            earlier.lastSerial(), groupLog, hardState, delivery, resources, trigger);
    this.availability = new ReplicaAvailability(peers, divergenceDetector, trigger);
    this.priority = new StepPriority(peers, pendingMulticasts, barriers, availability);
    var components =
        new ReplicaComponents(
            id,
            peers,
            hardState,
            reconfiguration,
            groupLog,
            pendingMulticasts,
            barriers,
            divergenceDetector,
            transferReceiver,
            priority,
            trigger);
    this.membership = new MembershipProtocol(components, resources);
    this.dispatcher =
        new MessageDispatcher(components, membership, donor, owner, resources.counters());
    this.stallEviction = new StallEviction(components, application, resources);

    delivery.recover();
    hardState.observeView(groupLog.lastView());
    ledger.onCheckpointWanted(checkpointer::onWantedByLog);
    trigger.wake();
  }

  void found(List<Member> founders) {
    membership.found(founders);
    trigger.wake();
  }

  void allowFounding() {
    membership.allowFounding();
    trigger.wake();
  }

  void onTraffic(NeighbourTable.@Nullable Neighbour sender, OrderingMessage message) {
    WorkingPhase working = receiving();
    if (working != null && working.onMessage(sender, message)) {
      trigger.nudge();
    } else {
      resources.counters().staleMessages.increment();
    }
  }

  /** Schedules no step in a settled view unless the safe position advances or a gap appears. */
  void onProgress(NeighbourTable.@Nullable Neighbour sender, MemberProgress progress) {
    WorkingPhase working = receiving();
    if (working != null && working.onProgress(sender, progress)) {
      trigger.nudgeUnlessSettled();
      if (!trigger.isQueued()) {
        release(working);
      }
    } else {
      resources.counters().staleMessages.increment();
    }
  }

  private @Nullable WorkingPhase receiving() {
    WorkingPhase working = working();
    if (working != null && trigger.isDisturbed()) {
      // The step may be several turns away, and a newly connected member sends each message once.
      working.review();
    }
    return working;
  }

  void onMessage(ServerId sender, GroupMessage message) {
    routine = null;
    dispatcher.onMessage(sender, message);
    trigger.wake();
  }

  /** Returns the status to send to a former peer, or null if it has become a peer again. */
  @Nullable MemberStatus noticeFor(ServerId server) {
    MemberStatus own = peers.self().memberStatus();
    return peers.find(server) == null
        ? MemberStatus.forFormerPeer(
            own.configuration().given(roster()), own.promise(), own.lastView())
        : null;
  }

  String name() {
    return application.name();
  }

  ShutdownImpact shutdownImpact() {
    return peers.shutdownImpact();
  }

  /** Returns the state that a later replica of this group on this server must respect. */
  Tombstone toTombstone() {
    long lastSerial = Math.max(pendingMulticasts.lastSeq(), transferReceiver.lastId());
    return new Tombstone(roster(), hardState.promise() + 1, lastSerial);
  }

  void dissolve() {
    isDissolved = true;
    resources.rejoinTracker().setAbsent(id, false);
    routine = null;
    status = Status.STALLED;
    membership.close();
    delivery.close();
    peers.all().forEach(GroupPeer::close);
    pendingMulticasts.giveUp();
    groupLog.erase();
    barriers.stallAll();
  }

  private @Nullable WorkingPhase working() {
    return routine != null ? routine : membership.working();
  }

  @Override
  public boolean isHighPriority() {
    return priority.isHighPriority();
  }

  @Override
  public void step() {
    if (isDissolved) {
      return;
    }
    if (!trigger.takeDisturbance() && routine != null) {
      routineStep(routine);
    } else {
      fullStep();
    }
  }

  private void routineStep(WorkingPhase working) {
    working.beforeDelivery();
    if (groupLog.hasSafeEntry()) {
      delivery.step();
    }
    afterDelivery(working);
    if (groupLog.summaryVersion() != landmarks) {
      trigger.wake();
    }
    if (trigger.isDisturbed() || barriers.latest() != 0) {
      report(availability.assess(working.isDelivering()));
    }
    reclaimMemory(working);
    trigger.noteHighPriority(!pendingMulticasts.isEmpty() || barriers.latest() != 0);
  }

  private void fullStep() {
    routine = null;
    landmarks = groupLog.summaryVersion();
    if (!hardState.isDeclaredLost()) {
      transferReceiver.step();
      membership.step();
      delivery.step();
      divergenceDetector.step();
    }
    reconfiguration.step();
    if (reconfiguration.isUnwanted()) {
      retire();
      return;
    }
    WorkingPhase working = membership.working();
    afterDelivery(working);
    majorityHasRoom = peers.isMajority(GroupPeer::hasRoom);
    resources.rejoinTracker().setAbsent(id, availability.isAbsent());
    report(availability.assess(working != null && working.isDelivering()));
    routine = status == Status.MEMBER && working != null && working.isRoutine() ? working : null;
    trigger.setSettled(routine != null, isSequencer());
    reclaimMemory(working);
    boolean isHighPriority = priority.isHighPriority();
    trigger.noteHighPriority(isHighPriority);
    if (isHighPriority) {
      peers.all().forEach(GroupPeer::raisePriority);
    }
  }

  private void reclaimMemory(@Nullable WorkingPhase working) {
    if (stallEviction.step(status == Status.STALLED) && working != null) {
      working.shed();
    }
  }

  private void afterDelivery(@Nullable WorkingPhase working) {
    if (working != null) {
      working.afterDelivery(application.isObserved());
      trafficMeter.onDelivered(groupLog.deliveredPosition(), trigger.nowNanos());
    }
    release(working);
  }

  private void release(@Nullable WorkingPhase working) {
    if (groupLog.keepsDelivered()) {
      groupLog.release(working == null ? Long.MAX_VALUE : working.stablePosition());
    }
  }

  private void retire() {
    peers.all().stream()
        .filter(peer -> !peer.equals(peers.self()))
        .forEach(peer -> owner.sendNotice(peer.server(), id));
    owner.onRetired(
        id, toTombstone(), reconfiguration.causeToSetAside(availability.seesGroupAtWork()));
  }

  private void report(Status assessed) {
    boolean hasRosterChanged = reconfiguration.takeChanged();
    if (assessed != status || hasRosterChanged) {
      status = assessed;
      application.onStatusChanged();
    }
    if (status == Status.MEMBER || status == Status.CHANGING_VIEW) {
      barriers.runPassed();
    } else {
      barriers.stallAll();
    }
  }

  private byte @Nullable [] poll(GroupPeer peer) {
    if (peer.isClosed()) {
      return null;
    }
    GroupMessage message = peer.pollTransfer();
    WorkingPhase working = working();
    if (message == null && working != null) {
      message = working.poll(peer);
    }
    if (message == null) {
      return null;
    }
    message.write(resources.scratch().clear());
    return resources.scratch().toBytes();
  }

  private void writeMembershipMessages(GroupPeer peer, Consumer<GroupMessage> out) {
    if (peer.isClosed()) {
      return;
    }
    peer.writePending(peers.self(), out);
    WorkingPhase working = working();
    if (working != null) {
      working.announceTo(peer);
    }
  }

  @Override
  public GroupId id() {
    return id;
  }

  @Override
  public Traffic traffic() {
    return trafficMeter.traffic(trigger.nowNanos());
  }

  @Override
  public Roster roster() {
    return peers.roster();
  }

  @Override
  public void intend(Roster installed, @Nullable Roster next) {
    if (!isDissolved) {
      reconfiguration.intend(installed, next);
    }
  }

  @Override
  public boolean isLeaving() {
    return reconfiguration.isLeaving(peers.self());
  }

  @Override
  public void vouch() {
    hardState.vouch();
    resources.counters().vouched.increment();
    trigger.wake();
  }

  @Override
  public void acceptLoss(List<ServerId> survivors, long knownEpoch) {
    intend(roster().forcedTo(survivors, knownEpoch), null);
  }

  @Override
  public Status status() {
    return status;
  }

  @Override
  public View view() {
    return groupLog.deliveredView();
  }

  @Override
  public @Nullable ServerId sequencer() {
    return groupLog.sequencerServer();
  }

  @Override
  public boolean isSequencer() {
    return peers.self().memberStatus().activity() == MemberStatus.Activity.SEQUENCING;
  }

  @Override
  public boolean isWorkingAt(ServerId server) {
    GroupPeer peer = peers.find(server);
    return peer != null && peer.memberStatus().activity().isSatisfied();
  }

  @Override
  public List<ServerId> waitingFor() {
    return availability.waitingFor();
  }

  @Override
  public boolean hasRoom() {
    return pendingMulticasts.hasRoom() && !resources.log().isExhausted() && majorityHasRoom;
  }

  @Override
  public long multicast(byte[] message) {
    invariant(message.length <= MAX_MESSAGE_BYTES, "a message fits a link");
    return pendingMulticasts.add(Multicast.Audience.APPLICATION, message);
  }

  @Override
  public void afterBarrier(Runnable action, Runnable stalled) {
    barriers.add(action, stalled);
    trigger.wake();
  }

  @Override
  public void onObserved() {
    trigger.nudge();
  }

  @Override
  public void readMessage(long position, Consumer<byte @Nullable []> done) {
    groupLog.readBack(
        position,
        entry ->
            done.accept(
                entry.orElse(null) instanceof LogEntry.Message message
                    ? message.multicast().payload()
                    : null));
  }

  private final class Contacts implements GroupPeers.Contacts {
    @Override
    public GroupPeer open(ServerId server) {
      var peer =
          new GroupPeer(hardState.roster(), neighbours.of(server), resources.memory(), trigger);
      if (!server.equals(resources.self().server())) {
        peer.connect(
            owner.channel(server, id, unused -> poll(peer)),
            owner.groupSlot(server, id, out -> writeMembershipMessages(peer, out)));
      }
      return peer;
    }

    @Override
    public void part(GroupPeer peer) {
      // A peer that is gone may only be paused. As an idle follower it would wake with nothing to
      // say, and would take itself for a member for ever.
      owner.sendNotice(peer.server(), id);
      peer.close();
    }
  }
}
