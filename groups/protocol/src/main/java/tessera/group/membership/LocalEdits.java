package tessera.group.membership;

import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tessera.group.api.Application;
import tessera.group.api.Departure;
import tessera.group.api.Mandate;
import tessera.group.api.Parting;
import tessera.group.api.Roster;
import tessera.group.message.LogEntry;
import tessera.group.message.LogTrust;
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
  private boolean mayHaveChangedAfter(long progress) {
    return !peers.self().memberStatus().activity().isSatisfied()
        || !areAllDelivered()
        || application.get().hasChangedAfter(progress);
  }

  /**
   * Whether the application has seen every edit that this replica has. One that has not worked
   * since its start has taken none, whatever it waits to send, and may never deliver its last view.
   */
  boolean areAllDelivered() {
    if (peers.self().memberStatus().voter().trust() == LogTrust.PROVEN) {
      return groupLog.deliveredPosition() == groupLog.last() && pendingMulticasts.isEmpty();
    }
    return LongStream.rangeClosed(groupLog.deliveredPosition() + 1, groupLog.last())
        .noneMatch(at -> groupLog.isSpilled(at) || groupLog.entry(at) instanceof LogEntry.Message);
  }

  boolean involveOthersAfter(long progress) {
    return application.get().involvesOthersAfter(progress);
  }

  /** Whether the application is bound to apply something that other groups may have applied. */
  boolean hasShareToApply() {
    return involveOthersAfter(progress());
  }

  /**
   * Lets a sole survivor that has restarted deliver the end of its log, so that it can tell what it
   * has. It was a quorum by itself when it logged its last view.
   */
  void settleSoleLog() {
    Roster logged = groupLog.logged().view().roster();
    if (logged.isOfSameChain(peers.roster()) && logged.servers().equals(peers.roster().servers())) {
      groupLog.markSafe(groupLog.last());
    }
  }

  /** Whether the servers of this chain's loss might still win a contest. */
  boolean hasNoneSinceLoss() {
    return peers.roster().isDecreed() || application.get().isUnchangedInEra();
  }

  /** Whether this chain may have an edit that the forced one lacks, and may have all of its. */
  boolean mayExceed(Roster forced) {
    Parting parting = forced.partingFrom(peers.roster());
    if (parting == null || application.get().hasSkipped(parting.progress())) {
      return false;
    }
    long left = Math.max(parting.rivalProgress(), departureAt(parting).progress());
    return hasShareToApply() || mayHaveChangedAfter(Math.min(parting.progress(), left));
  }

  /** Whether this chain may have an edit from after the forced one began. */
  boolean mayHaveOutgrown(Roster forced) {
    Long kept = keptProgressOf(forced);
    return kept == null || mayHaveChangedAfter(kept);
  }

  /** Returns where this chain has left the past that it shares with the later choice. */
  Departure departureAt(Parting parting) {
    return parting.isFromRival()
        ? Departure.UNKNOWN
        : application.get().departureAfter(parting.rivalProgress());
  }

  /**
   * Whether this replica has come as far as the chain that is said to have been forced from its
   * own. If it never does, that mandate is of disk format 9, and has had an earlier loss that it
   * does not record. The edits since that loss would pass for ones that both chains have.
   */
  boolean hasReached(Parting parting) {
    return !parting.isFromRival() || progress() >= parting.progress();
  }

  /**
   * Whether the rival has every confirmed edit that this replica of a later choice has. That takes
   * two things: the rival has what this one took from their common chain, and no edit was made here
   * since. A learner that has only heard of the forced chain has none of its edits.
   */
  boolean areAllKeptBy(Roster rival, Departure theirs) {
    Roster own = peers.roster();
    Parting parting = own.partingFrom(rival);
    Roster delivered = groupLog.deliveredView().roster();
    if (parting == null) {
      return false;
    } else if (!delivered.isOfSameChain(own) && !own.descendsFrom(delivered)) {
      return true;
    }
    Application state = application.get();
    if (!parting.isFromRival()
        && state.hasChangedAfter(parting.rivalProgress())
        && !endsBefore(theirs)) {
      return false;
    } else if (parting.isByRival()) {
      return !hasShareToApply() && (delivered.era() < own.era() || state.isUnchangedInEra());
    }
    Parting reached = delivered.partingFrom(rival);
    return reached == null
        || reached.isByRival()
        || (state.isUnchangedInEra()
            && ((reached.isDirect() && delivered.isInFirstEra())
                || !state.hasChangedBetweenErasAfter(parting.progress())));
  }

  /**
   * Whether the log with which a rival left has this replica's last edit. Its progress alone does
   * not show that, since a later view may have given the same numbers to other edits.
   */
  private boolean endsBefore(Departure theirs) {
    Application state = application.get();
    return state.viewOfLastChange() <= theirs.view() && !state.hasChangedAfter(theirs.progress());
  }

  /**
   * Whether a forced chain may have split from this one, and not from an earlier or a third chain.
   * It must then have begun at a point that this one has passed since its own beginning.
   */
  boolean isOriginOf(Roster forced) {
    Long kept = keptProgressOf(forced);
    return kept == null || (!peers.roster().hasKept(kept) && !application.get().hasSkipped(kept));
  }

  private static @Nullable Long keptProgressOf(Roster forced) {
    Mandate mandate = forced.mandate();
    return mandate == null ? null : mandate.keptProgress();
  }
}
