package tessera.group.membership;

import java.util.function.LongSupplier;
import java.util.function.Predicate;
import tessera.group.api.GroupId;
import tessera.group.message.ViewChangeMessage;
import tessera.group.message.Viewstamp;
import tessera.group.order.OrderingComponents;
import tessera.group.order.ReadBarriers;
import tessera.group.peer.GroupPeers;
import tessera.group.peer.SyncBatcher;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;
import tessera.group.store.HardState;
import tessera.group.store.PendingMulticasts;

/** The parts of one replica that outlive its views. Each {@link MembershipPhase} works on them. */
public record ReplicaComponents(
    GroupId id,
    GroupPeers peers,
    HardState hardState,
    Reconfiguration reconfiguration,
    GroupLog groupLog,
    PendingMulticasts pendingMulticasts,
    ReadBarriers barriers,
    DivergenceDetector divergenceDetector,
    StateTransferReceiver transferReceiver,
    LongSupplier progress,
    Predicate<byte[]> precedes,
    StepPriority priority,
    SyncBatcher syncs,
    StepTrigger trigger) {
  /** Stands for the progress of a replica that has had no memory for its checkpoint. */
  public static final long NO_PROGRESS = Long.MIN_VALUE;

  /** Describes this replica's log to the coordinator of the proposal with this number. */
  ViewChangeMessage.Report report(long number) {
    Viewstamp last = groupLog.logged().end();
    return new ViewChangeMessage.Report(
        number,
        last,
        groupLog.deliveredView().number() == last.view(),
        hardState.asVoter(groupLog.logged().hasMessages()),
        hardState.roster().epoch(),
        hardState.admissions());
  }

  /** Returns the components that the ordering protocol of a view works on. */
  OrderingComponents forOrdering() {
    return new OrderingComponents(
        id,
        groupLog,
        pendingMulticasts,
        barriers,
        divergenceDetector,
        transferReceiver,
        precedes,
        syncs,
        trigger);
  }
}
