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

  /** Returns the group's name for operators, or the empty string if it has none. */
  default String name() {
    return "";
  }

  /**
   * Whether anyone on this server is waiting to see other members' messages. While nobody is, they
   * may be delivered here some 50 ms late, which saves datagrams. The replica's own messages and
   * barriers are never delayed. The replica asks again after every delivery, and after {@link
   * Group#onObserved}.
   *
   * <p>That saving is off by default, because only the application knows whether anyone waits.
   * Override this if most replicas have no reader. In a simulated fleet, sending lazily took the
   * datagrams for each edit from 15.2 to 8.6 without watchers, and to 9.5 with them. That includes
   * lazy acknowledgements, and this method was not measured alone. See
   * journal/decisions/thrifty-ordering.md.
   */
  default boolean isObserved() {
    return true;
  }

  /**
   * Whether a follower that is not observed may keep other members' messages for up to two seconds,
   * and deliver them in a batch, which takes less CPU time. The replica asks again after every
   * delivery. An application that answers true calls {@link Group#deliverDeferred} before it shows
   * its state without a barrier.
   *
   * <p>It is off by default, because an application that forgets that call shows a stale state, and
   * a wrong state is found up to 2 s later. Turn it on for many groups whose states do not stay in
   * the CPU cache. At 75,000 edits/s on nine servers, a deferred message cost 4.7 µs and any other
   * 9. See journal/decisions/deferred-delivery.md.
   */
  default boolean mayDefer() {
    return false;
  }

  /**
   * Returns about how much memory the state takes. The replica asks at every delivery, and takes a
   * checkpoint when the state has shrunk, so that a restart needs little more than this.
   *
   * <p>The default of 0 turns that off, because the library cannot size a state. Override it if a
   * state can shrink by a large part of the heap. The gain was not measured, beyond a restart that
   * no longer runs out of memory. See journal/bugs/restart-with-shrunken-boards.md.
   */
  default long memoryBytes() {
    return 0;
  }

  /**
   * Returns the most memory that delivering this message can add, or 0 if it is sure to fit. The
   * replica delivers it only once the application {@link #hasMemoryFor} that much. It does not ask
   * about a message that it {@linkplain #mayDefer defers}.
   *
   * <p>The default of 0 turns that wait off, because the library cannot size a message's effect.
   * Override this, {@link #memoryForSnapshot} and {@link #hasMemoryFor} if the states could outgrow
   * one member's heap. That member then waits instead of running out of memory. The gain was not
   * measured. See journal/bugs/boards-outgrow-the-heap.md.
   */
  default long memoryForMessage(byte[] message) {
    return 0;
  }

  /** Works like {@link #memoryForMessage}, for the {@link #restore} of a peer's snapshot. */
  default long memoryForSnapshot(byte[] snapshot) {
    return 0;
  }

  /**
   * Is asked before the replica's own checkpoint is restored at a start. Returns 0 to have it
   * restored now, or else the memory for which to wait before asking again. Meanwhile the replica
   * keeps its log and takes part in view changes, but delivers nothing and takes no snapshot.
   */
  default long postponeCheckpoint(byte[] snapshot) {
    return 0;
  }

  /** While this is false the replica waits, and its group goes on without it if it can. */
  default boolean hasMemoryFor(long bytes) {
    return true;
  }

  /** Delivers a view, in order with the messages. */
  void onView(long position, View view);

  /**
   * Returns a number that grows with the deliveries, in terms of the application's choice. The
   * first view after an accepted loss carries its coordinator's, as {@link View#certainProgress}.
   */
  default long progress() {
    return 0;
  }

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
   * Is called before a peer's snapshot is logged and {@linkplain #restore restored}. This replica
   * has not logged its messages. It is not called for the replica's own checkpoint.
   */
  default void onMessagesSkipped() {}

  /**
   * Whether the application has yet to {@linkplain Group#readMessage read} earlier messages that no
   * peer may have. Meanwhile the replica takes no peer's snapshot, and waits as it would for
   * memory. If it is frozen, it stays so instead of setting its log aside.
   */
  default boolean needsLoggedMessages() {
    return false;
  }

  /**
   * Reports that one of this application's snapshots has become the log's checkpoint. Another
   * member has had the same hash, so the deliveries up to it had the right effect.
   */
  default void onCheckpointLogged() {}

  /**
   * Returns how many bytes of its own the application would log with a checkpoint now, but not with
   * one that comes a little later. A checkpoint that the log does not need waits while that is
   * much.
   */
  default long passingCheckpointBytes() {
    return 0;
  }

  /**
   * Logs the {@linkplain #passingCheckpointBytes bytes} that must precede a checkpoint of the
   * present state. Returns false if the log has no room for them, and no checkpoint is taken then.
   */
  default boolean prepareCheckpoint() {
    return true;
  }

  /**
   * Reports that the replica has abandoned its undelivered multicasts, because the group is making
   * no progress and the server needs the memory, or because the replica has {@linkplain
   * Group#isFrozen frozen}. Every outstanding ticket becomes invalid, as after a restore. A message
   * that was already sent may still be delivered, without a ticket.
   */
  default void onGivenUp() {}

  /**
   * Whether the undelivered multicasts are out of date, and are to be {@linkplain #onGivenUp
   * abandoned}.
   */
  default boolean disownsMulticasts() {
    return false;
  }

  /**
   * Returns a hash of the state. Members continually compare their hashes at equal positions. The
   * default hashes a {@link #snapshot}, so equal states must have equal snapshots. An application
   * with a large state should maintain its hash incrementally, and override {@link #digestOf} too.
   */
  default long digest() {
    return digestOf(snapshot());
  }

  /** Whether the snapshot is so old that {@link #digest} gave another kind of hash then. */
  default boolean hasFormerDigest(byte[] snapshot) {
    return false;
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
