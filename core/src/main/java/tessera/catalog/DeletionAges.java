package tessera.catalog;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.Board;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Proves for how long this lane's replicas have been deleted at least. It counts the lane's running
 * time, as the expiry of history does, so no wall clock can move it. A record that is lost only
 * makes a board last longer.
 */
final class DeletionAges {
  private static final int LEDGER = 23;

  private record Since(long revision, long runningMillis) {}

  private final Log log;
  private final LongSupplier runningMillis;
  private Map<Integer, Since> byGroup = new TreeMap<>();

  DeletionAges(Log log, LongSupplier runningMillis) {
    this.log = log;
    this.runningMillis = runningMillis;
    byte[] stored = log.ledger(Log.Namespace.SERVER, LEDGER).state();
    if (stored != null) {
      new Decoder(stored)
          .list(in -> Map.entry(in.int31(), new Since(in.number(), in.number())))
          .forEach(entry -> byGroup.put(entry.getKey(), entry.getValue()));
    }
  }

  /** Begins to count for those of these boards that are new, and forgets all others. */
  void follow(Collection<Board> deleted) {
    var next = new TreeMap<Integer, Since>();
    for (Board board : deleted) {
      int group = board.group().id().number();
      long revision = board.marks().revision();
      Since known = byGroup.get(group);
      boolean isSame = known != null && known.revision == revision;
      next.put(group, isSame ? known : new Since(revision, runningMillis.getAsLong()));
    }
    if (!next.equals(byGroup)) {
      byGroup = next;
      store();
    }
  }

  long millisOf(int group, long revision) {
    Since since = byGroup.get(group);
    return since == null || since.revision != revision
        ? 0
        : Math.max(0, runningMillis.getAsLong() - since.runningMillis);
  }

  private void store() {
    Ledger ledger = log.ledger(Log.Namespace.SERVER, LEDGER);
    if (byGroup.isEmpty()) {
      ledger.erase();
    } else {
      var out = new Encoder();
      out.list(
          byGroup.entrySet(),
          (it, to) ->
              to.number(it.getKey())
                  .number(it.getValue().revision)
                  .number(it.getValue().runningMillis));
      ledger.putState(out.toBytes());
    }
  }
}
