package tessera.log;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;

/**
 * One owner's logical log within the server's shared {@link Log}. It consists of a small
 * <em>state</em>, a <em>checkpoint</em> that replaces the records up to some index, and
 * consecutively indexed <em>records</em>. Records after the checkpoint are always kept, and earlier
 * ones are kept while the disk budget allows.
 */
public interface Ledger {
  /**
   * Returns whether recovery found that synced data of this ledger was lost. The ledger then has
   * the content that it had at some earlier time, possibly none. If the damage was {@linkplain
   * #carryForward copied}, that content is cut off before the damage, even among the records that
   * were written with the checkpoint, and keeps its state. Every recovery reports the damage until
   * {@link #putState} is called. A ledger in the history namespace keeps the records after the
   * damage instead, and is not damaged by a loss of the log's end. A ledger that was lost without a
   * trace looks like a new one, so an empty ledger proves nothing.
   */
  boolean wasDamaged();

  byte @Nullable [] state();

  /** Replaces the state. The log rewrites the state automatically when it reclaims segments. */
  void putState(byte[] state);

  /**
   * Returns the index of the oldest readable record, or {@code lastIndex() + 1} if there is none.
   */
  long firstIndex();

  /** Returns the index of the newest record, or else that of the checkpoint, or else 0. */
  long lastIndex();

  /** Returns the segment in which a record begins, or the highest number if it is not kept. */
  long segmentOf(long index);

  /**
   * Atomically drops any records at or after {@code index} and adds this one. The index must be
   * after the checkpoint and leave no gap. In the history namespace a gap is allowed, and drops all
   * earlier records.
   */
  void append(long index, byte[] record);

  /** Appends the encoder's content as a record. The caller may reuse the encoder at once. */
  default void append(long index, Encoder record) {
    append(index, record.toBytes());
  }

  /**
   * Atomically sets the checkpoint and rewrites the records after it, so that nothing older pins a
   * segment. Records up to {@code index} stay readable for as long as there is room.
   */
  void checkpoint(long index, byte[] checkpoint, List<byte[]> recordsAfter);

  /**
   * Writes a piece of a checkpoint that is too large for one turn. Pieces are numbered from 0, and
   * records may be appended between them. They have no effect until {@link #completeCheckpoint},
   * and any other checkpoint discards them.
   */
  void writePiece(int number, byte[] piece);

  /** Works like {@link #checkpoint}, for the pieces that were written followed by the last one. */
  void completeCheckpoint(long index, byte[] lastPiece, List<byte[]> recordsAfter);

  /**
   * Works like {@link #checkpoint}, for a checkpoint from another server: all earlier records are
   * dropped.
   */
  void replace(long index, byte[] checkpoint, List<byte[]> recordsAfter);

  /**
   * Sets the callback that is asked for a checkpoint when this ledger pins a segment that should be
   * reclaimed. The ledger lives as long as the log, so an owner that ends must pass null.
   */
  void onCheckpointWanted(@Nullable Runnable checkpointer);

  /**
   * Works like {@link #onCheckpointWanted}, for when the disk has lost this ledger's content. The
   * callback must write a checkpoint from memory without waiting for a sync, since none is reported
   * until it has. An owner that sets none is asked for an ordinary checkpoint.
   */
  void onRewriteWanted(@Nullable Runnable rewriter);

  /**
   * Works like {@link #onCheckpointWanted}, for an owner that answers by dividing the ledger with
   * {@link #referTo}. That writes next to nothing, so it is also asked on a full disk.
   */
  void onDivisionWanted(Runnable divider);

  /**
   * Sets the callback that is asked to make this ledger much smaller, on a full disk. It returns
   * whether it is trying, and the ledger is not asked to move meanwhile. An owner that ends must
   * pass null.
   */
  void onShrinkWanted(@Nullable BooleanSupplier shrinker);

  /**
   * Rewrites the checkpoint and the records after it, over many turns, for an owner that is asked
   * for a checkpoint and cannot make one. Records may be appended meanwhile. The copy is given up
   * if a record is replaced, or at any checkpoint or piece of one. If a full disk has no room for
   * it and for the others that need the oldest segment, at most the frames in that segment move. If
   * something cannot be read, it waits for the next call. A call while it runs does nothing.
   *
   * @param ifUnreadable is told of damage. The ledger then pins its segments, and with them the
   *     whole log, until the owner makes a checkpoint or erases it, or the disk is full. The copy
   *     then goes on, and is damaged where the original is
   */
  void carryForward(Runnable ifUnreadable);

  /** Carries the ledger forward, for an owner that will make a checkpoint in the end. */
  default void carryForward() {
    carryForward(() -> {});
  }

  /**
   * Atomically replaces everything by this state, and by the checkpoint and the later records that
   * another ledger has now. They are not copied, and stay when the source is erased. Only a ledger
   * of the server's namespace can do this.
   */
  void takeOver(Ledger source, byte[] state);

  /**
   * Writes the state and the places of the frames again, so that nothing depends on the record of a
   * {@link #takeOver}. It does nothing if the ledger has no content, or has such a list already.
   *
   * @return false if there is no room for that now
   */
  boolean repeatBase();

  /**
   * Atomically replaces the checkpoint and the records by those of a ledger of another log, and
   * keeps the state. This blocks on that log's disk.
   *
   * @throws UnreadableLogException if the source cannot be read. Nothing has changed then
   */
  void copyFrom(Ledger source);

  /** Returns the space that the checkpoint and the records after it take. */
  long contentBytes();

  /** Divides the checkpoint and the records after it into extents, in order. */
  default List<Extent> extents() {
    var extents = new ArrayList<Extent>();
    walkExtents().forEachRemaining(extents::add);
    return extents;
  }

  /** Returns a number that changes whenever the ledger's extents cease to be valid. */
  long extentsVersion();

  /** Finds the {@link #extents} one by one. It is valid for as long as they are. */
  Iterator<Extent> walkExtents();

  /**
   * Atomically replaces everything by this state, and by a checkpoint at index 1 with the bytes of
   * an extent of another ledger. As with {@link #takeOver}, they are not copied.
   */
  void referTo(Extent extent, byte[] state);

  /**
   * Reads one of this ledger's extents. This blocks on the disk.
   *
   * @throws UnreadableLogException if it is damaged
   */
  byte[] readNow(Extent extent);

  /** Reads an extent asynchronously. The result is empty if it is damaged. */
  void read(Extent extent, Consumer<Optional<byte[]>> done);

  /** Atomically replaces everything by this state. */
  void reduceTo(byte[] state);

  /**
   * Reads the checkpoint asynchronously. The result is empty if there is none or it fails its
   * checksum.
   */
  void readCheckpoint(Consumer<Optional<byte[]>> done);

  /**
   * Reads records from {@code index} on, whether or not they are synced. It reads at least one, and
   * stops once they total {@code maxBytes}. The records are those that the ledger held at the time
   * of the call. The callback is asynchronous, and gets an empty list if the first record is no
   * longer kept or fails its checksum.
   */
  void read(long index, int maxBytes, Consumer<List<byte[]>> done);

  /** Returns how many bytes a {@link #read} would take from the disk, and hold until it ends. */
  long bytesToRead(long index, int maxBytes);

  /**
   * Passes the checkpoint, if any, and then each record after it to the callbacks. This blocks on
   * the disk.
   */
  void replay(Consumer<byte[]> checkpoint, Consumer<byte[]> records);

  /**
   * Replays likewise, but may let go of the checkpoint's bytes as soon as they have been decoded.
   */
  default <T> void replay(
      Function<byte[], T> decode, Consumer<T> checkpoint, Consumer<byte[]> records) {
    replay(bytes -> checkpoint.accept(decode.apply(bytes)), records);
  }

  /** Drops everything, including the state. */
  void erase();

  /** Reads what an append needs, down to depth 3. See {@link tessera.base.Prefetch}. */
  default int prefetch(int depth) {
    return 0;
  }
}
