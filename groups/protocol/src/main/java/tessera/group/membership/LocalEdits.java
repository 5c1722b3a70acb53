package tessera.group.membership;

import java.util.function.Supplier;
import tessera.group.api.Application;
import tessera.group.api.Mandate;
import tessera.group.api.Roster;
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

  /** Whether the application is bound to apply something that other groups may have applied. */
  boolean hasShareToApply() {
    return involveOthersAfter(progress());
  }

  boolean hasNoneInEra() {
    return application.get().isUnchangedInEra();
  }

  /**
   * Whether this replica has no edit that its forced chain has made. A learner that has only heard
   * of the chain has none. A chain that has since overtaken another may have some in an earlier
   * era.
   */
  boolean hasNoneInChain() {
    Roster delivered = groupLog.deliveredView().roster();
    return !delivered.isOfSameChain(peers.roster()) || (delivered.isInFirstEra() && hasNoneInEra());
  }

  /**
   * Whether a forced chain may have split from this one, and not from an earlier or a third chain.
   * It must then have begun at a point that this one has passed since its own beginning.
   */
  boolean isOriginOf(Roster forced) {
    Mandate mandate = forced.mandate();
    Long kept = mandate == null ? null : mandate.keptProgress();
    return kept == null || (!peers.roster().hasKept(kept) && !application.get().hasSkipped(kept));
  }
}
