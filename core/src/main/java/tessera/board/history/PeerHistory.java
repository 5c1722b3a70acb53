package tessera.board.history;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer.Lacking.Why;
import tessera.api.Event;
import tessera.api.Request;
import tessera.board.machine.SeqJumps;

/**
 * Finds out whether a board has edits that one replica lacks. Each replica keeps what its own disk
 * allows, so its history ends the board's only if the other members have said so.
 */
public record PeerHistory(WatchedBoard board, EditHistory history) {
  /** What is known of the edits that were sought. */
  public enum Verdict {
    /** Another member has them. */
    KEPT,
    /** A member that may have them has not answered, or is still copying. */
    IN_DOUBT,
    /** Every other member has discarded them. */
    DISCARDED,
    /** No member that answered has them, and nobody has to keep them. */
    OVER
  }

  /** The other members' answer, which has events only if they are {@link Verdict#KEPT}. */
  public record Page(Verdict verdict, List<Event.Edit> events) {
    public static Page empty(Verdict verdict) {
      return new Page(verdict, List.of());
    }
  }

  /** Asks for the edit before this replica's oldest. */
  public void judgeOlderEdits(Consumer<Verdict> done) {
    SeqJumps jumps = history.jumps();
    long lacking = jumps.ordinalOf(history.oldestSeq()) - 1;
    if (lacking <= 0) {
      done.accept(Verdict.OVER);
    } else {
      read(jumps.seqOf(lacking) - 1, 1, page -> done.accept(page.verdict()));
    }
  }

  /**
   * Reads the edits after a {@code seq}, and returns what withdraws the read while it waits. The
   * verdict takes in what this replica knows, and is never {@link Verdict#DISCARDED}.
   */
  Runnable read(long after, long count, Consumer<Page> done) {
    var request =
        new Request.History(board.name(), after, (int) Math.min(count, HistoryPage.MAX_EDITS));
    Consumer<Page> judged =
        page ->
            done.accept(
                page.verdict() == Verdict.KEPT ? page : Page.empty(judge(after, page.verdict())));
    return history.store().readFromPeers(history, board.group(), request, judged);
  }

  private Verdict judge(long after, Verdict ofPeers) {
    long ordinal = history.jumps().ordinalOf(after) + 1;
    Why own = history.lackAfter(after).why();
    boolean isOver =
        ofPeers == Verdict.OVER
            || (ofPeers == Verdict.DISCARDED && history.cut().contains(ordinal))
            || own == Why.EXPIRED
            || own == Why.GONE
            || history.lost().contains(ordinal)
            || !board.needsWholeHistory();
    return isOver ? Verdict.OVER : Verdict.IN_DOUBT;
  }
}
