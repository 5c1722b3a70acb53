package tessera.group.api;

/**
 * Lets a replica wait for memory, instead of running out of it. Every method has a default, so an
 * {@link Application} may ignore all of this.
 */
public interface MemoryHooks {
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
   * about a message that it {@linkplain DeliveryHints#mayDefer defers}.
   *
   * <p>The default of 0 turns that wait off, because the library cannot size a message's effect.
   * Override this, {@link #memoryForSnapshot} and {@link #hasMemoryFor} if the states could outgrow
   * one member's heap. That member then waits instead of running out of memory. The gain was not
   * measured. See journal/bugs/boards-outgrow-the-heap.md.
   */
  default long memoryForMessage(byte[] message) {
    return 0;
  }

  /**
   * Works like {@link #memoryForMessage}, for the {@link Application#restore} of a peer's snapshot.
   */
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
}
