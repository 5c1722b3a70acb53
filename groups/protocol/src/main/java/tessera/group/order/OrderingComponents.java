package tessera.group.order;

import java.util.function.Predicate;
import tessera.group.api.GroupId;
import tessera.group.peer.SyncBatcher;
import tessera.group.schedule.StepTrigger;
import tessera.group.state.DivergenceDetector;
import tessera.group.state.StateTransferReceiver;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;

/** The parts of a replica that {@link OrderedMulticast} uses. They outlive the view. */
public record OrderingComponents(
    GroupId id,
    GroupLog groupLog,
    PendingMulticasts pendingMulticasts,
    ReadBarriers barriers,
    DivergenceDetector divergenceDetector,
    StateTransferReceiver transferReceiver,
    Predicate<byte[]> precedes,
    SyncBatcher syncs,
    StepTrigger trigger) {}
