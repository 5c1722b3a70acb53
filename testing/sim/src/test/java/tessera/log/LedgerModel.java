package tessera.log;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reference model of a ledger, written from its Javadoc, on a disk so large that no record is
 * ever reclaimed.
 */
record LedgerModel(
    @Nullable String state,
    boolean damaged,
    @Nullable String checkpoint,
    long checkpointIndex,
    NavigableMap<Long, String> records) {

  static LedgerModel blank() {
    return new LedgerModel(null, false, null, 0, new TreeMap<>());
  }

  long lastIndex() {
    return records.isEmpty() ? checkpointIndex : records.lastKey();
  }

  LedgerModel withDamaged(boolean damaged) {
    return new LedgerModel(state, damaged, checkpoint, checkpointIndex, records);
  }

  LedgerModel putState(String state) {
    return new LedgerModel(state, false, checkpoint, checkpointIndex, records);
  }

  LedgerModel append(long index, String record) {
    NavigableMap<Long, String> kept = recordsThrough(index - 1);
    kept.put(index, record);
    return new LedgerModel(state, damaged, checkpoint, checkpointIndex, kept);
  }

  LedgerModel checkpoint(long index, String checkpoint, List<String> after, boolean keepHistory) {
    NavigableMap<Long, String> kept = keepHistory ? recordsThrough(index) : new TreeMap<>();
    for (int i = 0; i < after.size(); i++) {
      kept.put(index + 1 + i, after.get(i));
    }
    return new LedgerModel(state, damaged, checkpoint, index, kept);
  }

  LedgerModel withStateOnly() {
    return new LedgerModel(state, damaged, null, 0, new TreeMap<>());
  }

  /** Drops the records after the index, but none that the checkpoint covers. */
  LedgerModel cutAfter(long index) {
    var kept = new TreeMap<>(records.headMap(Math.max(index, checkpointIndex), true));
    return new LedgerModel(state, damaged, checkpoint, checkpointIndex, kept);
  }

  private NavigableMap<Long, String> recordsThrough(long index) {
    return records.containsKey(index)
        ? new TreeMap<>(records.headMap(index, true))
        : new TreeMap<>();
  }

  /** Whether this is the other, apart from old records that a log may give up. */
  boolean isWhatRemainsOf(LedgerModel other, boolean onHistoryShelf) {
    long certain = onHistoryShelf ? other.lastIndex() + 1 : other.checkpointIndex + 1;
    long from = records.isEmpty() ? certain : Math.min(certain, records.firstKey());
    return Objects.equals(state, other.state)
        && Objects.equals(checkpoint, other.checkpoint)
        && checkpointIndex == other.checkpointIndex
        && (records.isEmpty() || lastIndex() == other.lastIndex())
        && records.equals(other.records.tailMap(from, true));
  }
}
