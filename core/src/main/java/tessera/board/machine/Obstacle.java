package tessera.board.machine;

import org.jspecify.annotations.Nullable;
import tessera.api.Answer;

/**
 * A condition of a board that keeps it from holding its part of a multi-board edit, whatever its
 * app would say. The edit is answered like one of that board alone if nothing was held for it.
 * Otherwise it needs a recorded outcome, which names the obstacle.
 */
public enum Obstacle {
  DELETED("no_such_board", "is deleted"),
  SEALED("no_such_board", "is purged, or about to be"),
  OVER_QUOTA("over_quota", "may not grow, since its quota is used up");

  private static final Obstacle[] ALL = values();

  /** No client sees this. It is not a word, so no app's reason can be taken for it. */
  private final String reasonInVote = "#" + ordinal();

  private final String reason;
  private final String predicate;

  Obstacle(String reason, String predicate) {
    this.reason = reason;
    this.predicate = predicate;
  }

  /** Returns the obstacle that a vote names, if it names one. */
  public static @Nullable Obstacle in(Answer vote) {
    if (vote instanceof Answer.Rejected no) {
      for (Obstacle obstacle : ALL) {
        if (obstacle.reasonInVote.equals(no.reason())) {
          return obstacle;
        }
      }
    }
    return BoardRefusals.isOldVoteOfDeleted(vote) ? DELETED : null;
  }

  /** Whether an edit can get this outcome because the board that it names is gone. */
  public static boolean mayBeOfPurged(Answer.Rejected outcome) {
    return outcome.reason().equals(SEALED.reason)
        || outcome.reason().equals(Answer.Rejected.ABORTED);
  }

  public Answer.Rejected vote(String board, long seq) {
    return new Answer.Rejected(board, seq, reasonInVote, "");
  }

  /** Returns the outcome of an edit for which another board may have held its part. */
  public Answer.Rejected outcome(String board, long seq) {
    return new Answer.Rejected(board, seq, reason, "board " + board + " " + predicate);
  }

  /** Returns the answer to an attempt that has had no effect on any board. */
  public Answer denial(String board) {
    return switch (this) {
      case DELETED -> Answer.Invalid.deleted(board);
      case SEALED -> BoardRefusals.sealed();
      case OVER_QUOTA ->
          BoardRefusals.overloaded(
              "the quota of board "
                  + board
                  + " is used up, so it may not grow; shrink or purge boards, or have the quota raised");
    };
  }
}
