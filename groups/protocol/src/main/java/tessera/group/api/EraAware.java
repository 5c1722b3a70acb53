package tessera.group.api;

/**
 * A replicated state that must be told when an operator has accepted the loss of its latest edits.
 * Each such loss starts a new {@linkplain Roster#era era}. The state needs to know because values
 * that the lost edits handed out may still be in use elsewhere.
 */
public interface EraAware {
  /**
   * Called for each view, in the group's order, so no edit is applied between a loss and this call.
   *
   * @param seq the state's current sequence number. If a new era starts, only the edits up to this
   *     number have survived
   * @return whether the roster's {@link Roster#era} is new to the state, in which case the state
   *     has changed
   */
  boolean enterEraOf(Roster installed, long seq);
}
