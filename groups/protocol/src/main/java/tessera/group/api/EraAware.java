package tessera.group.api;

/**
 * A replicated state that must know when an operator has accepted the loss of its latest edits,
 * because what those edits handed out is still in use elsewhere.
 */
public interface EraAware {
  /**
   * Called for each view, in the group's order, so no edit can come between a loss and this call.
   *
   * @param seq how far the state has come, which is all that is kept if an era begins
   * @return whether the roster's {@link Roster#era} is new to the state, which has then changed
   */
  boolean enterEraOf(Roster installed, long seq);
}
