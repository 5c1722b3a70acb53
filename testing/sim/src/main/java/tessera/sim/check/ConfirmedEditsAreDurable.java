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
 * Promise 1, from both ends. No replica applies an edit, and so none can confirm it, before a
 * majority of the roster's disks have synced its very bytes. And after all the crashes, every
 * replica comes to rest with all that any of them ever applied.
 */
final class ConfirmedEditsAreDurable implements Observer {
  private static final String PROMISE =
      "promise 1, a confirmed edit is on a majority of disks and never lost";

  private final Map<ServerId, SyncedTags> synced = new HashMap<>();
  private final Map<GroupId, Roster> rosters = new HashMap<>();

  /** Until a view takes a decree up, its survivors may deliver what only they hold. */
  private final Map<GroupId, Roster> decrees = new HashMap<>();

  private final Map<GroupId, Long> furthestSeq = new HashMap<>();

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    rosters.merge(copy.group(), view.roster(), Roster::orLater);
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    if (installed.isDecreed()) {
      decrees.merge(copy.group(), installed, Roster::orLater);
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
    Roster decree = decrees.get(copy.group());
    return decree != null && decree.contains(copy.server()) ? installed.orLater(decree) : installed;
  }

  private SyncedTags syncedOn(ServerId server) {
    return synced.computeIfAbsent(server, unused -> new SyncedTags());
  }
}
