package tessera.app;

/**
 * A state's promise that its part of a multi-board edit will apply. Exactly one of the two methods
 * is called, once.
 */
public non-sealed interface Hold extends HoldAttempt {
  /**
   * Applies the part, exactly as {@link State#apply} would now, and frees what was held.
   *
   * <p><b>It must not throw.</b> The edit is committed, and its other boards apply their parts. If
   * {@link State#apply} cannot stand in, this board is stuck in doubt, and the edit unconfirmed. Do
   * all that may fail in {@link State#hold}.
   */
  void apply(long seq);

  /** Frees what was held, and changes nothing else. */
  void release();
}
