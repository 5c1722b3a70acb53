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
 * Stores a server's tombstones. There is at most one for each existing group, so the directory's
 * limit on boards bounds their number. A tombstone must be kept as long as its group exists: to a
 * member that missed the roster change, a server without its tombstone looks like a lost disk.
 */
public final class TombstoneStore {
  private final Log log;
  private final Map<Integer, Tombstone> byGroup = new TreeMap<>();

  /**
   * The groups that were dissolved here during this incarnation. A later incarnation is in none of
   * their views, so the set need not be durable. It takes a few bytes per group, whereas the
   * directory keeps the name of every deleted board.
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

  /** Returns the initial state of a new replica, given a roster that is known to be installed. */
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
   * Remembers a dissolved group. A delayed peer opens it here again if the application admits it.
   * The new replica must not re-enter a view that the old one was in, where it would count as
   * proven without having the log that it acknowledged.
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
