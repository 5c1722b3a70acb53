package tessera.group.api;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/**
 * What a group delivers to. Every member's application is given the same messages and views at the
 * same positions, and only once they are safe. A new one is in the state of position 0.
 *
 * <p>Recovery restores and delivers too, from the member's own log. An application may call its
 * {@link Group} from any of these methods; the effects follow after the method returns.
 */
public interface Application {
  /** The ticket of a message that this replica did not multicast. */
  long NO_TICKET = 0;

  /**
   * Delivers a message.
   *
   * @param ticket what {@link Group#multicast} returned for it here, or {@link #NO_TICKET}
   */
  void onMessage(long position, byte[] message, long ticket);

  /** What an operator knows the group by, or nothing. */
  default String name() {
    return "";
  }

  /** A message in its place. */
  record Delivered(long position, byte[] message) {}

  /** Whether it would take messages by {@link #onMessagesAside} just now. */
  default boolean canWorkAside() {
    return false;
  }

  /**
   * Delivers some of a run of messages for which this replica holds no ticket, to be applied on
   * another thread. The application hides that from whoever asks it anything meanwhile.
   *
   * @param done given the {@link #digest} after them, in a later turn
   * @return how many it has taken, which may be none
   */
  default int onMessagesAside(List<Delivered> run, LongConsumer done) {
    return 0;
  }

  /** Delivers a view, in order with the messages. */
  void onView(long position, View view);

  /** All that the deliveries so far have made. */
  byte[] snapshot();

  /**
   * Jumps ahead to a snapshot. Every ticket still open is void: its message may be in the snapshot,
   * may come later without a ticket, or may never come.
   */
  void restore(byte[] snapshot);

  /**
   * Every ticket still open is void, as after a restore: the group has stood still, and the server
   * needs the memory. A message that had left may yet be delivered, without a ticket.
   */
  default void onGivenUp() {}

  /**
   * Returns a hash of the state, which members compare at equal positions all the time. By default
   * it hashes a {@link #snapshot}, so equal states must have equal snapshots. An application with a
   * large state should keep a hash up to date itself, and override {@link #digestOf} too.
   */
  default long digest() {
    return digestOf(snapshot());
  }

  /** What {@link #digest} would be after restoring the snapshot, worked out from its content. */
  default long digestOf(byte[] snapshot) {
    var checksum = new CRC32C();
    checksum.update(snapshot);
    return (long) snapshot.length << Integer.SIZE | checksum.getValue();
  }

  /**
   * What {@link Group#status}, {@link Group#roster} or {@link Group#isLeaving} says has changed.
   */
  default void onStatusChanged() {}
}
