package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.base.ServerId;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;

/**
 * Checks promise 1 in two ways. No replica may apply an edit, and so none can confirm it, before a
 * majority of the roster's disks have synced its exact bytes. After all the crashes, every replica
 * must end with every edit that any replica ever applied.
 */
final class ConfirmedEditsAreDurable implements Observer {
  private static final String PROMISE =
      "promise 1, a confirmed edit is on a majority of disks and never lost";

  private final Map<ServerId, SyncedTags> synced = new HashMap<>();
  private final Map<GroupId, Roster> rosters = new HashMap<>();

  /**
   * Until a view adopts a forced reconfiguration, its survivors may deliver what only they hold.
   */
  private final Map<GroupId, Roster> forcedRosters = new HashMap<>();

  private final Map<GroupId, Long> furthestSeq = new HashMap<>();

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    rosters.merge(copy.group(), view.roster(), Roster::orLater);
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    if (installed.isDecreed()) {
      forcedRosters.merge(copy.group(), installed, Roster::orLater);
    }
  }

  @Override
  public void onSynced(ServerId server, byte[] bytes) {
    syncedOn(server).onSynced(bytes);
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    if (seq <= furthestSeq.getOrDefault(copy.group(), 0L)) {
      return;
    }
    furthestSeq.put(copy.group(), seq);
    List<ServerId> roster = rosterOf(copy).servers();
    List<ServerId> holders =
        roster.stream().filter(server -> syncedOn(server).contains(edit)).toList();
    require(
        edit.equals(Tag.NONE) || 2 * holders.size() > roster.size(),
        PROMISE,
        "%s applied %s, which only %s of %s have synced",
        copy,
        edit,
        holders,
        roster);
  }

  @Override
  public void onStartsAt(ReplicaId copy, long seq) {
    furthestSeq.merge(copy.group(), seq, Math::max);
  }

  @Override
  public void onEraBegun(ReplicaId copy, View view, long lastSeq, long seq) {
    if (furthestSeq.getOrDefault(copy.group(), 0L) == lastSeq) {
      furthestSeq.put(copy.group(), seq);
    }
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    furthestSeq.computeIfPresent(group, (unused, furthest) -> Math.min(furthest, seq));
  }

  @Override
  public void onAtRest(ReplicaId copy, long seq) {
    long furthest = furthestSeq.getOrDefault(copy.group(), 0L);
    require(seq == furthest, PROMISE, "%s came to rest at seq %d of %d", copy, seq, furthest);
  }

  private Roster rosterOf(ReplicaId copy) {
    Roster installed = rosters.getOrDefault(copy.group(), copy.roster());
    Roster forced = forcedRosters.get(copy.group());
    return forced != null && forced.contains(copy.server()) ? installed.orLater(forced) : installed;
  }

  private SyncedTags syncedOn(ServerId server) {
    return synced.computeIfAbsent(server, unused -> new SyncedTags());
  }
}
