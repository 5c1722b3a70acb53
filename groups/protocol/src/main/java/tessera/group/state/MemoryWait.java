package tessera.group.state;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.group.api.Application;
import tessera.group.api.GroupId;
import tessera.group.message.MemberStatus;
import tessera.group.peer.GroupPeers;
import tessera.group.schedule.StepTrigger;

/**
 * Stops a replica before a message, a snapshot or its own checkpoint for which its server has no
 * memory, until it has. The other members may have accepted anything, and a server that ran out of
 * memory would take all of its groups with it, and again at each restart. A snapshot also waits
 * while the application {@linkplain Application#needsLoggedMessages needs the messages} that it
 * would replace.
 *
 * <p>A waiting replica tells its peers, and counts as one on a full disk: it logs and fetches no
 * new messages and passes the token on, but keeps its log and takes part in view changes. It is
 * only behind, so the wait changes no outcome.
 */
public final class MemoryWait {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryWait.class);
  private static final long POLL_NANOS = SECONDS.toNanos(1);

  /** After this long a snapshot is fetched again, because the state may have shrunk. */
  private static final long REFETCH_NANOS = MINUTES.toNanos(5);

  private final GroupId id;
  private final Application application;
  private final GroupPeers peers;
  private final StepTrigger trigger;
  private long neededBytes;
  private boolean isForSnapshot;
  private boolean keepsMessages;
  private boolean lacksState;
  private long sinceNanos;
  private long pollNanos;

  public MemoryWait(GroupId id, Application application, GroupPeers peers, StepTrigger trigger) {
    this.id = id;
    this.application = application;
    this.peers = peers;
    this.trigger = trigger;
  }

  public boolean isWaiting() {
    return neededBytes > 0 || keepsMessages || lacksState;
  }

  /** Whether the application has yet to be given the log's checkpoint. */
  public boolean lacksState() {
    return lacksState;
  }

  boolean mayRetryCheckpoint() {
    return lacksState && neededBytes == 0;
  }

  boolean admitsCheckpoint(byte[] state) {
    neededBytes = application.postponeCheckpoint(state);
    lacksState = neededBytes > 0;
    return !lacksState;
  }

  /** Asks without beginning a wait. */
  boolean hasMemoryFor(long bytes) {
    return application.hasMemoryFor(bytes);
  }

  boolean admitsMessage(byte[] message) {
    return admits(application.memoryForMessage(message), false);
  }

  boolean admitsSnapshot(byte[] state) {
    if (application.needsLoggedMessages()) {
      keepsMessages = true;
      trigger.wake();
      return false;
    }
    return admits(application.memoryForSnapshot(state), true);
  }

  private boolean admits(long bytes, boolean isSnapshot) {
    boolean fits = bytes <= 0 || application.hasMemoryFor(bytes);
    if (!fits || isWaiting()) {
      neededBytes = fits ? 0 : bytes;
      isForSnapshot = isSnapshot;
      sinceNanos = trigger.nowNanos();
      trigger.wake();
    }
    return fits;
  }

  /** Is true once in a while during a wait before a message, which a snapshot might pass. */
  boolean isTimeForSnapshot() {
    boolean isTime =
        neededBytes > 0
            && !isForSnapshot
            && !lacksState
            && trigger.isPast(sinceNanos + REFETCH_NANOS);
    sinceNanos = isTime ? trigger.nowNanos() : sinceNanos;
    return isTime;
  }

  /** Ends the wait if there is memory now, and publishes any change. */
  public void step() {
    keepsMessages = keepsMessages && application.needsLoggedMessages();
    if (neededBytes > 0
        && (application.hasMemoryFor(neededBytes)
            || (isForSnapshot && trigger.isPast(sinceNanos + REFETCH_NANOS)))) {
      neededBytes = 0;
    }
    MemberStatus own = peers.self().memberStatus();
    if (own.lacksMemory() != isWaiting()) {
      peers.publish(own.withLackOfMemory(isWaiting()));
      if (neededBytes > 0) {
        LOG.warn("Group {} waits for {} bytes of memory", id.number(), neededBytes);
      }
    }
    while (isWaiting() && trigger.isPast(pollNanos)) {
      pollNanos = trigger.nowNanos() + POLL_NANOS;
    }
  }
}
