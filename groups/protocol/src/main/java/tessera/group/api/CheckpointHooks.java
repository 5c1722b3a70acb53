package tessera.group.api;

/**
 * Serves an application that keeps data of its own beside its state, such as a history. Every
 * method has a default, so an {@link Application} may ignore all of this.
 */
public interface CheckpointHooks {
  /**
   * Is called before a peer's snapshot is logged and {@linkplain Application#restore restored}.
   * This replica has not logged its messages. It is not called for the replica's own checkpoint.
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
   * Whether the snapshot is so old that {@link Application#digest} gave another kind of hash then.
   */
  default boolean hasFormerDigest(byte[] snapshot) {
    return false;
  }
}
