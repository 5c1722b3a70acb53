package tessera.board.multiboard;

/**
 * Decides when one replica may begin its next round of reminders to one decider. Rounds never
 * overlap, so a late decider is sent less. Time is counted in the {@link InDoubtResolver}'s ticks.
 *
 * <p>The sequencer backs off exponentially while its rounds fail. The other members stand in for a
 * sequencer that cannot reach the decider, and take turns, so that together they send no more than
 * it does.
 */
final class ReminderSchedule {
  /** The sequencer's longest delay, and the gap between the turns of two other members. */
  private static final int TURN_TICKS = 5;

  private int waitedTicks;
  private int failures;
  private boolean isUnderWay;

  /**
   * Counts a tick, and returns whether a round begins with it.
   *
   * @param rank this replica's distance from the sequencer in the view, which is 0 on the sequencer
   */
  boolean beginsRound(int rank, int members) {
    if (isUnderWay || ++waitedTicks < delayTicks(rank, members)) {
      return false;
    }
    isUnderWay = true;
    return true;
  }

  void onRoundEnded(boolean wasAnswered) {
    isUnderWay = false;
    waitedTicks = 0;
    failures = wasAnswered ? 0 : Math.min(failures + 1, TURN_TICKS);
  }

  boolean isUnderWay() {
    return isUnderWay;
  }

  private int delayTicks(int rank, int members) {
    if (rank == 0) {
      return Math.min((1 << failures) / 2, TURN_TICKS);
    }
    return TURN_TICKS * (failures == 0 ? rank - 1 : members - 1);
  }
}
