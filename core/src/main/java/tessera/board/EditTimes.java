package tessera.board;

import tessera.base.Formats;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.Timestamps;
import tessera.board.multiboard.CommitParticipant;
import tessera.group.api.Roster;

/** Chooses the times of this replica's messages, and corrects a board whose time is far ahead. */
final class EditTimes {
  /** A board that is ahead by less keeps its time until the clocks have caught up. */
  private static final long MAX_LEAD_MILLIS = 60_000;

  private final Board board;
  private final CommitParticipant participant;
  private final BoardResources resources;
  private boolean isCorrecting;

  EditTimes(Board board, CommitParticipant participant, BoardResources resources) {
    this.board = board;
    this.participant = participant;
    this.resources = resources;
  }

  /**
   * Returns the time for the next message, and first multicasts a correction if one is due.
   *
   * @param live the members' clocks, as {@link MajorityClock#read} gives them
   * @param latestMillis what limits the time if too few clocks are known, as on a sole survivor
   */
  long next(long[] live, long latestMillis) {
    Roster roster = board.group().roster();
    MajorityClock clocks = resources.majorityClock();
    long agreedMillis = MajorityClock.agreedMillis(live, roster);
    long medianMillis =
        agreedMillis == 0 ? clocks.medianOfAllMillis(roster) : clocks.medianMillis(live, roster);
    if (medianMillis == Timestamps.UNDATED) {
      return resources.format().number() >= Formats.DOUBTED_TIMES ? medianMillis : agreedMillis;
    } else if (agreedMillis == 0) {
      return Math.min(medianMillis, latestMillis);
    }
    long millis = Math.max(agreedMillis, medianMillis);
    long boardMillis = board.machine().content().timeMillis();
    if (millis < boardMillis - MAX_LEAD_MILLIS
        && !isCorrecting
        && clocks.areBefore(boardMillis - MAX_LEAD_MILLIS, roster)) {
      isCorrecting = true;
      participant.multicast(
          new BoardMessage.SetTimeBack(boardMillis, millis), unused -> isCorrecting = false);
    }
    return millis;
  }
}
