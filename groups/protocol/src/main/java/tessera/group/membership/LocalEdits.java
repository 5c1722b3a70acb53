package tessera.group.membership;

import java.util.function.Supplier;
import tessera.group.api.Application;
import tessera.group.peer.GroupPeers;
import tessera.group.store.GroupLog;
import tessera.group.store.PendingMulticasts;

/**
 * Tells what a replica would lose if it yielded to a rival chain.
 *
 * @param application gives the application, once the deferred messages have been delivered to it
 */
public record LocalEdits(
    GroupPeers peers,
    GroupLog groupLog,
    PendingMulticasts pendingMulticasts,
    Supplier<Application> application) {
  long progress() {
    return application.get().progress();
  }

  /** A replica that may be behind its group cannot tell how far the group has come. */
  long progressIfCurrent() {
    return peers.self().memberStatus().activity().isSatisfied() && areAllDelivered()
        ? progress()
        : Long.MAX_VALUE;
  }

  boolean areAllDelivered() {
    return groupLog.deliveredPosition() == groupLog.last() && pendingMulticasts.isEmpty();
  }

  boolean involveOthersAfter(long progress) {
    return application.get().involvesOthersAfter(progress);
  }

  boolean hasNoneInEra() {
    return application.get().isUnchangedInEra();
  }
}
