package tessera.log;

import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The log's ledgers, by key. Its size follows the ledgers that are in use, and not all that a
 * server has ever had.
 *
 * <p>A key must never have two ledgers, and the log cannot know who still refers to one. An unused
 * ledger is therefore only held weakly, until it is used again. It behaves exactly like a new one,
 * so nothing depends on when the garbage collector runs.
 */
final class LedgerTable {
  private static final int MIN_SWEEP_SIZE = 4;

  private final Long2ObjectHashMap<StoredLedger> kept = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<WeakReference<StoredLedger>> released =
      new Long2ObjectHashMap<>();
  private int sweepSize = MIN_SWEEP_SIZE;

  @Nullable StoredLedger find(long key) {
    StoredLedger ledger = kept.get(key);
    if (ledger != null) {
      return ledger;
    }
    WeakReference<StoredLedger> reference = released.get(key);
    return reference == null ? null : reference.get();
  }

  void keep(StoredLedger ledger) {
    kept.put(ledger.key(), ledger);
    released.remove(ledger.key());
  }

  /** Returns the ledgers that may be in use. All others are blank. */
  Collection<StoredLedger> kept() {
    return kept.values();
  }

  /** Releases the unused ledgers, each time that the number of those kept has doubled. */
  void sweepIfDue() {
    if (kept.size() < sweepSize) {
      return;
    }
    released.values().removeIf(reference -> reference.refersTo(null));
    for (StoredLedger ledger : List.copyOf(kept())) {
      if (ledger.releaseIfUnused()) {
        kept.remove(ledger.key());
        released.put(ledger.key(), new WeakReference<>(ledger));
      }
    }
    sweepSize = Math.max(MIN_SWEEP_SIZE, 2 * kept.size());
  }
}
