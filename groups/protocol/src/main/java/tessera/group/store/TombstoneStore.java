package tessera.group.store;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.log.Log;

/**
 * A server's tombstones. There is at most one for each group that exists, so the directory's limit
 * on boards bounds them. None may go sooner: to a member that slept through the change, a server
 * that has forgotten its tombstone is a lost disk.
 */
public final class TombstoneStore {
  private final Log log;
  private final Map<Integer, Tombstone> byGroup = new TreeMap<>();

  /**
   * The groups dissolved here in this life; a later life is in none of their views. It is a few
   * bytes for each, where the directory keeps every deleted board's name.
   */
  private final IntHashSet forgotten = new IntHashSet();

  private long forgottenPromise;
  private long forgottenSerial;

  public TombstoneStore(Log log) {
    this.log = log;
    for (int number : log.ledgers(Log.Namespace.TOMBSTONE)) {
      byte[] state = log.ledger(Log.Namespace.TOMBSTONE, number).state();
      if (state != null) {
        byGroup.put(number, Tombstone.fromBytes(state));
      }
    }
  }

  public Optional<Tombstone> find(GroupId id) {
    return Optional.ofNullable(byGroup.get(id.number()));
  }

  /** What a new replica starts from, given a roster that is known to be installed. */
  public Tombstone of(GroupId id, Roster installed) {
    return find(id)
        .map(old -> new Tombstone(old.roster().orLater(installed), old.promise(), old.lastSerial()))
        .orElseGet(
            () ->
                forgotten.contains(id.number())
                    ? new Tombstone(installed, forgottenPromise, forgottenSerial)
                    : new Tombstone(installed, 0, 0));
  }

  public int size() {
    return byGroup.size();
  }

  public List<GroupId> groups() {
    return byGroup.keySet().stream().map(GroupId::new).toList();
  }

  public void put(GroupId id, Tombstone tombstone) {
    byGroup.put(id.number(), tombstone);
    log.ledger(Log.Namespace.TOMBSTONE, id.number()).putState(tombstone.toBytes());
  }

  /**
   * The group is no more, but a late peer may open it here again: a new excerpt of the directory
   * names no orphans. That replica must not go back into a view that the old one was in. Its word
   * would count as proven, without the log that it vouched for, and a deleted board would live on.
   */
  public void onForgotten(GroupId id, Tombstone last) {
    forgotten.add(id.number());
    forgottenPromise = Math.max(forgottenPromise, last.promise());
    forgottenSerial = Math.max(forgottenSerial, last.lastSerial());
  }

  public void remove(GroupId id) {
    Tombstone removed = byGroup.remove(id.number());
    if (removed != null) {
      onForgotten(id, removed);
      log.ledger(Log.Namespace.TOMBSTONE, id.number()).erase();
    }
  }
}
