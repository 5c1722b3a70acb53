package tessera.group.schedule;

import java.util.Arrays;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.WaitTracer;
import tessera.group.message.QuorumRule;

/** The metrics that all groups on a server share. Most of them count rare code paths. */
public final class GroupCounters {
  public final Counter viewsInstalled;
  public final Counter viewsProposed;
  public final Counter viewsAdopted;
  public final Counter rechecksRestarted;
  public final Counter suffixesDropped;
  public final Counter snapshotsInstalled;
  public final Counter snapshotsRefused;
  public final Counter entriesFetched;
  public final Counter entriesSpilled;
  public final Counter tokensPassed;
  public final Counter hedges;
  public final Counter rostersProposed;
  public final Counter rostersCarriedOn;
  public final Counter rostersWithdrawn;
  public final Counter coordinatorsOutdated;
  public final Counter retired;
  public final Counter revived;
  public final Counter tombstonesShown;
  public final Counter dissolved;
  public final Counter vouched;
  public final Counter proofsInherited;
  public final Counter proofsDeposited;
  public final Counter hashComparisonsStarted;
  public final Counter diverged;
  public final Counter rebuilt;
  public final Counter staleMessages;
  public final WaitTracer waits;
  private final Counter[] byRule;

  public GroupCounters(Metrics metrics) {
    waits = metrics.waits();
    viewsInstalled = metrics.counter("views_installed_total", "Views delivered as a member.");
    viewsProposed = metrics.counter("views_proposed_total", "View changes coordinated from here.");
    viewsAdopted = metrics.counter("views_adopted_total", "Cuts taken from a half-installed view.");
    rechecksRestarted =
        metrics.counter("rechecks_restarted_total", "Rechecks that a late report began again.");
    suffixesDropped = metrics.counter("suffixes_dropped_total", "Logged runs that a cut left out.");
    snapshotsInstalled =
        metrics.counter("snapshots_installed_total", "Snapshots taken from a peer.");
    snapshotsRefused =
        metrics.counter("snapshots_refused_total", "Snapshots that did not match their digest.");
    entriesFetched =
        metrics.counter("tail_entries_fetched_total", "Entries fetched from a peer's log.");
    entriesSpilled =
        metrics.counter(
            "entries_stowed_total", "Undelivered entries left to the disk, to free memory.");
    tokensPassed =
        metrics.counter("tokens_passed_total", "Ordering tokens handed on within a view.");
    hedges =
        metrics.counter(
            "order_hedges_total",
            "Times that a bare majority was late, and all members were asked.");
    retired = metrics.counter("replicas_retired_total", "Replicas erased on leaving a roster.");
    rostersProposed = metrics.counter("rosters_proposed_total", "Views begun with a new roster.");
    rostersCarriedOn =
        metrics.counter(
            "rosters_carried_on_total", "Half-installed rosters that a later view took up.");
    rostersWithdrawn =
        metrics.counter(
            "rosters_withdrawn_total", "Half-installed rosters that their proposer took back.");
    coordinatorsOutdated =
        metrics.counter(
            "coordinators_outdated_total", "View changes given up on news of a later roster.");
    revived = metrics.counter("replicas_revived_total", "Replicas opened over a tombstone.");
    tombstonesShown =
        metrics.counter("tombstones_shown_total", "Peers that a tombstone told of a later roster.");
    dissolved = metrics.counter("replicas_dissolved_total", "Replicas erased with their group.");
    vouched = metrics.counter("disks_vouched_for_total", "Replicas that an operator vouched for.");
    proofsInherited =
        metrics.counter(
            "proofs_inherited_total",
            "Replicas whose disks were shown to be current after a restart.");
    proofsDeposited =
        metrics.counter(
            "proofs_deposited_total", "Replicas that left their proofs with a peer before a stop.");
    hashComparisonsStarted =
        metrics.counter(
            "audits_called_total",
            "Calls for testimony, to settle a doubt or to vouch for a checkpoint.");
    diverged = metrics.counter("replicas_diverged_total", "Replicas that a majority contradicted.");
    rebuilt =
        metrics.counter("replicas_rebuilt_total", "Diverged replicas mended from a snapshot.");
    staleMessages =
        metrics.counter(
            "group_messages_dropped_total", "Messages for a past view or an unknown group.");
    byRule =
        Arrays.stream(QuorumRule.values())
            .map(rule -> metrics.counter(rule.metric(), "View changes decided by this rule."))
            .toArray(Counter[]::new);
  }

  public Counter decidedBy(QuorumRule rule) {
    return byRule[rule.ordinal()];
  }
}
