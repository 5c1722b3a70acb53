package tessera.board.machine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The entries of a {@link TimestampQueue} that are not applied yet. There is usually just one. */
final class WaitingEdits {
  private static final Comparator<PreparedEdit> BY_VOTE =
      (one, other) -> Long.compare(one.vote(), other.vote());

  private final ArrayList<PreparedEdit> byVote = new ArrayList<>(1);
  private final ArrayList<PreparedEdit> inTurn = new ArrayList<>(1);

  List<PreparedEdit> byVote() {
    return byVote;
  }

  List<PreparedEdit> inTurn() {
    return inTurn;
  }

  boolean hasVoteOf(PreparedEdit prepared) {
    return Collections.binarySearch(byVote, prepared, BY_VOTE) >= 0;
  }

  /** The entry's timestamp must not change until it has been removed. */
  void add(PreparedEdit prepared) {
    byVote.add(~Collections.binarySearch(byVote, prepared, BY_VOTE), prepared);
    inTurn.add(~Collections.binarySearch(inTurn, prepared, PreparedEdit.IN_TURN), prepared);
  }

  /** Removes the entry, if it is here. */
  void remove(PreparedEdit prepared) {
    int index = Collections.binarySearch(byVote, prepared, BY_VOTE);
    if (index >= 0) {
      byVote.remove(index);
      inTurn.remove(Collections.binarySearch(inTurn, prepared, PreparedEdit.IN_TURN));
    }
  }
}
