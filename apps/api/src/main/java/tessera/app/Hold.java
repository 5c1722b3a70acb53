package tessera.app;

/**
 * A state's promise that its part of a multi-board edit will apply, like a prepared transaction in
 * two-phase commit. Exactly one of the two methods is called, once.
 */
public non-sealed interface Hold extends HoldAttempt {
  /**
   * Applies the part, exactly as {@link State#apply} would now, and frees what was held.
   *
   * <p><b>It must not throw.</b> The edit is already committed, and its other boards apply their
   * parts. If this throws and the fallback to {@link State#apply} also fails, this board stays in
   * doubt and the edit is not confirmed. Do everything that may fail in {@link State#hold}.
   */
  void apply(long seq);

  /** Frees what was held, and changes nothing else. */
  void release();
}
