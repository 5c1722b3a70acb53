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
import tessera.group.api.SetAsideCopy;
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
import tessera.group.message.StateTransferMessage;
import tessera.group.message.ViewChangeMessage;
import tessera.group.order.ReadBarriers;
import tessera.group.peer.GroupPeer;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.MembershipBatcher;
import tessera.group.peer.NeighbourTable;
import tessera.group.schedule.GroupResources;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.Checkpointer;
import tessera.group.state.DivergenceDetector;
import tessera.group.state.SafeDelivery;
import tessera.group.state.StateTransferDonor;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;
import tessera.group.store.PendingMulticasts;
import tessera.group.store.Tombstone;
import tessera.link.Links;
import tessera.log.Ledger;
import tessera.log.Log;

/** One server's member of one group. It joins the parts, and decides nothing itself. */
final class GroupReplica implements Group, StepTrigger.Steppable {
  private static final int MAX_MESSAGE_BYTES = 512 << 10;

  /** What a replica needs of the server that holds it. */
  interface Owner {
    StepTrigger waker(StepTrigger.Steppable replica);

    Application open(Group group);

    Links.Channel channel(ServerId server, GroupId id, Links.Source source);

    MembershipBatcher.GroupSlot column(
        ServerId server, GroupId id, MembershipBatcher.MessageSource messageSource);

    /** Tells a server that this one has no dealings with it in the group, and by which roster. */
    void sendNotice(ServerId server, GroupId id);

    /** Must {@link #dissolve} the replica, and given a cause, first set its log aside. */
    void onRetired(GroupId id, Tombstone tombstone, SetAsideCopy.@Nullable Cause cause);
  }

  private final GroupId id;
  private final GroupResources resources;
  private final NeighbourTable neighbours;
  private final Owner owner;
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
  private final StateTransferDonor donor;
  private final StateTransferReceiver transferReceiver;
  private final StepPriority priority;
  private final MembershipProtocol membership;
  private final ReplicaAvailability availability;
  private final StallEviction stallEviction;
  private Status status = Status.CATCHING_UP;
  private boolean isDissolved;
  private boolean isAbsent;

  // As of the last full step, so that the traffic of a settled view need not ask.
  private @Nullable WorkingPhase routine;
  private int landmarks;
  private boolean majorityHasRoom = true;

  GroupReplica(
      GroupId id,
      Tombstone earlier,
      GroupResources resources,
      NeighbourTable neighbours,
      Owner owner) {
    Ledger ledger = resources.log().ledger(Log.Namespace.GROUP, id.number());
    this.id = id;
    this.resources = resources;
    this.neighbours = neighbours;
    this.owner = owner;
    this.trigger = owner.waker(this);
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
    this.donor = new StateTransferDonor(groupLog, checkpointer, resources.settings());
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
    this.stallEviction = new StallEviction(components, application, resources);

    delivery.recover();
    hardState.witness(groupLog.lastView());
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

  /**
   * Takes a step only if that makes more safe, or shows a gap. Most acknowledgements do neither.
   */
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
      // Its step may be turns away, and what a member that was just met sends is sent only once.
      working.review();
    }
    return working;
  }

  void onMessage(ServerId sender, GroupMessage message) {
    routine = null;
    boolean isUnaware =
        message instanceof MemberStatus.Query || message instanceof MemberStatus.Update;
    if (message instanceof MemberStatus memberStatus) {
      reconfiguration.learn(memberStatus.roster());
      isUnaware = memberStatus.roster().epoch() < roster().epoch();
    }
    GroupPeer from = peers.find(sender);
    if (from == null && isUnaware) {
      owner.sendNotice(sender, id);
    }
    if (from == null || hardState.isDeclaredLost()) {
      resources.counters().staleMessages.increment();
    } else {
      dispatch(from, message);
    }
    trigger.wake();
  }

  /** What to tell a server that was a peer. Nothing, if it is one again. */
  @Nullable MemberStatus noticeFor(ServerId server) {
    MemberStatus own = peers.self().memberStatus();
    return peers.find(server) == null
        ? MemberStatus.parted(own.configuration().given(roster()), own.promise(), own.lastView())
        : null;
  }

  String name() {
    return application.name();
  }

  ShutdownImpact shutdownImpact() {
    return peers.shutdownImpact();
  }

  /** What a later replica on this server must not go back on. */
  Tombstone toTombstone() {
    long lastSerial = Math.max(pendingMulticasts.lastSeq(), transferReceiver.lastId());
    return new Tombstone(roster(), hardState.promise() + 1, lastSerial);
  }

  void dissolve() {
    isDissolved = true;
    noteAbsence(false);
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

  private void dispatch(GroupPeer from, GroupMessage message) {
    if (message instanceof MemberStatus memberStatus) {
      reconfiguration.onStanding(from, memberStatus);
    } else if (message instanceof MemberStatus.Update update) {
      // Otherwise this replica is newer than the sender knows, and has asked for a whole standing.
      if (from.isHeard()) {
        reconfiguration.onStanding(from, update.appliedTo(from.memberStatus()));
      }
    } else if (message instanceof MemberStatus.Query) {
      from.oweStanding();
    } else if (message instanceof ViewChangeMessage change) {
      membership.onChangeMessage(from, change);
    } else if (message instanceof StateTransferMessage.Fetch fetch) {
      donor.onFetch(from, fetch);
    } else if (message instanceof StateTransferMessage answer) {
      transferReceiver.onAnswer(from, answer);
      trigger.nudge(); // It holds a permit, or else its group may need it.
    }
  }

  @Override
  public boolean isPressed() {
    return priority.isPressed();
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
    if (groupLog.landmarks() != landmarks) {
      trigger.wake();
    }
    if (trigger.isDisturbed() || barriers.latest() != 0) {
      report(availability.assess(working.isDelivering()));
    }
    spareMemory(working);
    trigger.notePressed(!pendingMulticasts.isEmpty() || barriers.latest() != 0);
  }

  private void fullStep() {
    routine = null;
    landmarks = groupLog.landmarks();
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
    noteAbsence(availability.isAbsent());
    report(availability.assess(working != null && working.isDelivering()));
    routine = status == Status.MEMBER && working != null && working.isRoutine() ? working : null;
    trigger.setSettled(routine != null, isSequencer());
    spareMemory(working);
    boolean isPressed = priority.isPressed();
    trigger.notePressed(isPressed);
    if (isPressed) {
      peers.all().forEach(GroupPeer::hurry);
    }
  }

  private void noteAbsence(boolean isAbsentNow) {
    if (isAbsent != isAbsentNow) {
      isAbsent = isAbsentNow;
      resources.rejoinTracker().add(isAbsent ? 1 : -1);
    }
  }

  private void spareMemory(@Nullable WorkingPhase working) {
    if (stallEviction.step(status == Status.STALLED) && working != null) {
      working.shed();
    }
  }

  private void afterDelivery(@Nullable WorkingPhase working) {
    if (working != null) {
      working.afterDelivery();
    }
    release(working);
  }

  private void release(@Nullable WorkingPhase working) {
    if (groupLog.keepsDelivered()) {
      groupLog.release(
          working == null || resources.memory().isSpent()
              ? Long.MAX_VALUE
              : working.stablePosition());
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
    boolean hasRosterNews = reconfiguration.takeNews();
    if (assessed != status || hasRosterNews) {
      status = assessed;
      application.onStatusChanged();
    }
    // A secluded member keeps up through its sequencer, but no majority would answer its reads.
    boolean isSecluded = peers.self().memberStatus().activity() == MemberStatus.Activity.SECLUDED;
    if ((status == Status.MEMBER && !isSecluded) || status == Status.CHANGING_VIEW) {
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

  private void writeColumn(GroupPeer peer, Consumer<GroupMessage> out) {
    if (peer.isClosed()) {
      return;
    }
    peer.tellNews(peers.self(), out);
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
    intend(roster().decree(survivors, knownEpoch), null);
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
    return pendingMulticasts.hasRoom() && resources.log().hasRoom() && majorityHasRoom;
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
            owner.column(server, id, out -> writeColumn(peer, out)));
      }
      return peer;
    }

    @Override
    public void part(GroupPeer peer) {
      // One that is gone will speak first, if it ever returns.
      if (!peer.isGone()) {
        owner.sendNotice(peer.server(), id);
      }
      peer.close();
    }
  }
}
