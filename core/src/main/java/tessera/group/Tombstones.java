package tessera.group;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tessera.log.Log;

/**
 * A server's tombstones. There is at most one for each group that exists, so the directory's limit
 * on boards bounds them. None may go sooner: to a member that slept through the change, a server
 * that has forgotten its tombstone is a lost disk.
 */
final class Tombstones {
  private final Log log;
  private final Map<Integer, Tombstone> byGroup = new TreeMap<>();

  private long forgottenSerial;

  Tombstones(Log log) {
    this.log = log;
    for (int number : log.ledgers(Log.Shelf.TOMBSTONE)) {
      byte[] state = log.ledger(Log.Shelf.TOMBSTONE, number).state();
      if (state != null) {
        byGroup.put(number, Tombstone.fromBytes(state));
      }
    }
  }

  Optional<Tombstone> find(GroupId id) {
    return Optional.ofNullable(byGroup.get(id.number()));
  }

  /** What a new replica starts from, given a roster that is known to be installed. */
  Tombstone of(GroupId id, Roster installed) {
    return find(id)
        .map(old -> new Tombstone(old.roster().orLater(installed), old.promise(), old.lastSerial()))
        .orElseGet(() -> new Tombstone(installed, 0, forgottenSerial));
  }

  int size() {
    return byGroup.size();
  }

  List<GroupId> groups() {
    return byGroup.keySet().stream().map(GroupId::new).toList();
  }

  void put(GroupId id, Tombstone tombstone) {
    byGroup.put(id.number(), tombstone);
    log.ledger(Log.Shelf.TOMBSTONE, id.number()).putState(tombstone.toBytes());
  }

  /**
   * A mirror that goes back in time may let a dissolved group return. Its new replica must not take
   * the old one's messages for its own, so every new one starts above what was forgotten.
   */
  void onForgotten(long serial) {
    forgottenSerial = Math.max(forgottenSerial, serial);
  }

  void remove(GroupId id) {
    Tombstone removed = byGroup.remove(id.number());
    if (removed != null) {
      onForgotten(removed.lastSerial());
      log.ledger(Log.Shelf.TOMBSTONE, id.number()).erase();
    }
  }
}
