package tessera.log;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;

/**
 * One owner's part of the log: a small <em>state</em>, a <em>checkpoint</em> that stands for the
 * records up to some index, and consecutively indexed <em>records</em>. Those after the checkpoint
 * are kept for certain, and those before it while the disk budget allows.
 */
public interface Ledger {
  /**
   * Whether recovery found that something synced here is lost. The ledger then holds what it held
   * at some earlier time, perhaps nothing, and every recovery says so until {@link #putState}. On
   * the history shelf it keeps the records after the damage instead. A ledger of which no trace at
   * all is left cannot be told from a new one, so an empty ledger proves nothing.
   */
  boolean wasDamaged();

  byte @Nullable [] state();

  /** Replaces the state. The log carries it forward by itself when it frees segments. */
  void putState(byte[] state);

  /** The oldest record that can be read, or {@code lastIndex() + 1} if none can. */
  long firstIndex();

  /** The newest record; else the checkpoint's index; else 0. */
  long lastIndex();

  /**
   * Adds a record, first dropping any at or after {@code index}, in one atomic step. The index is
   * beyond the checkpoint and leaves no gap, except on the history shelf, where a gap drops all
   * that came before it.
   */
  void append(long index, byte[] record);

  /** The same, for what the encoder holds. The caller may use it again at once. */
  default void append(long index, Encoder record) {
    append(index, record.toBytes());
  }

  /**
   * Atomically sets the checkpoint and writes the records after it afresh, so that nothing older
   * pins a segment. Records up to {@code index} stay readable for as long as there is room.
   */
  void checkpoint(long index, byte[] checkpoint, List<byte[]> recordsAfter);

  /** As {@link #checkpoint}, for one that came from elsewhere: all earlier records are dropped. */
  void replace(long index, byte[] checkpoint, List<byte[]> recordsAfter);

  /** Says whom to ask for a checkpoint when this ledger pins a segment that is to be freed. */
  void onCheckpointWanted(Runnable checkpointer);

  /**
   * Tries to write the checkpoint and the records after it afresh, for an owner that is asked for a
   * checkpoint and cannot make one. Nothing comes of it if the ledger changes while they are read,
   * if one of them is damaged, or if a full disk cannot afford them.
   */
  void carryForward();

  /** The callback comes later, with nothing if there is no checkpoint or it fails its checksum. */
  void readCheckpoint(Consumer<Optional<byte[]>> done);

  /**
   * Reads records from {@code index} on, synced or not: at least one, and no more once they make
   * {@code maxBytes}. They are those that the ledger held at the time of the call. The callback
   * comes later, with an empty list if the first is not kept or fails its checksum.
   */
  void read(long index, int maxBytes, Consumer<List<byte[]>> done);

  /** Gives the checkpoint, if any, then each record after it, and waits for the disk. */
  void replay(Consumer<byte[]> checkpoint, Consumer<byte[]> records);

  /** Drops everything, state included. */
  void erase();
}
