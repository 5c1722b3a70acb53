package tessera.group.api;

/**
 * Tells an application of abandoned messages, and lets it take part in an accepted loss. Every
 * method has a default, so an {@link Application} may ignore all of this.
 */
public interface LossHooks {
  /**
   * Returns a number that grows with the deliveries, in terms of the application's choice. The
   * first view after an accepted loss carries its coordinator's, as {@link View#certainProgress}.
   */
  default long progress() {
    return 0;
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
}
