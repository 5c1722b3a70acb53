package tessera.group.api;

import java.util.zip.CRC32C;
import tessera.base.ByteSource;

/**
 * The replicated state machine to which a group delivers. Every member's application receives the
 * same messages and views at the same positions, and only after they are safe, that is, synced to
 * disk by a majority of the roster. A new instance must be in the state of position 0.
 *
 * <p>Recovery uses the same methods to restore a snapshot and replay the member's own log, and so
 * does a running member whose state is in doubt and that no peer can mend. An application may call
 * its {@link Group} from any of these methods, and the call takes effect after the method returns.
 *
 * <p>Four methods are required: {@link #onMessage}, {@link #onView}, {@link #snapshot} and {@link
 * #restore}.
 */
public interface Application extends DeliveryHints, MemoryHooks, CheckpointHooks, LossHooks {
  /** The ticket of a message that this replica did not multicast. */
  long NO_TICKET = 0;

  /**
   * Delivers a message.
   *
   * @param ticket what {@link Group#multicast} returned for it here, or {@link #NO_TICKET}
   */
  void onMessage(long position, byte[] message, long ticket);

  /**
   * Shows the sequencer another member's message just before it gets its position. The application
   * may multicast and return true, and all that it has multicast then comes first. A message may
   * have been under way for any time, and only here does anybody see that before it is logged.
   *
   * @param message which must not be changed
   */
  default boolean precede(byte[] message) {
    return false;
  }

  /** Returns the group's name for operators, or the empty string if it has none. */
  default String name() {
    return "";
  }

  /** Delivers a view, in order with the messages. */
  void onView(long position, View view);

  /** Serialises the state that results from all deliveries so far. */
  byte[] snapshot();

  /**
   * Returns the bytes of a {@link #snapshot}, which later deliveries must not affect. A large
   * checkpoint is read from it over many turns, so an application whose state is immutable or
   * persistent need never serialise all of it at once.
   */
  default ByteSource openSnapshot() {
    return ByteSource.of(unshared(snapshot()));
  }

  /**
   * Copies each array that passes between the group and this application, so that either may change
   * its own. An application that changes none of them may return the array itself.
   */
  default byte[] unshared(byte[] bytes) {
    return bytes.clone();
  }

  /**
   * Replaces the state with a snapshot. Every outstanding ticket becomes invalid: its message may
   * be included in the snapshot, may be delivered later without a ticket, or may never be
   * delivered.
   */
  void restore(byte[] snapshot);

  /**
   * Returns a hash of the state. Members continually compare their hashes at equal positions. The
   * default hashes a {@link #snapshot}, so equal states must have equal snapshots. An application
   * with a large state should maintain its hash incrementally, and override {@link #digestOf} too.
   */
  default long digest() {
    return digestOf(snapshot());
  }

  /** Computes from a snapshot's content what {@link #digest} would return after restoring it. */
  default long digestOf(byte[] snapshot) {
    var checksum = new CRC32C();
    checksum.update(snapshot);
    return (long) snapshot.length << Integer.SIZE | checksum.getValue();
  }

  /**
   * Reports that the result of {@link Group#status}, {@link Group#roster}, {@link Group#isFrozen}
   * or {@link Group#isLeaving} may have changed.
   */
  default void onStatusChanged() {}
}
