package tessera.board.machine;

import java.util.TreeMap;
import tessera.api.Answer;

/**
 * Moves a survivor's last edits to the start of a new era. The lost servers may have given their
 * {@code seq}s to other edits.
 *
 * <p>Those edits are first applied under their old numbers, because they may have been confirmed,
 * and one of them may name the version that another wrote. Nobody is answered meanwhile. All
 * numbers in the replicated state are then replaced at once, so no answer needs translating.
 *
 * @param keptSeq the last number that stays
 * @param firstSeq the era's first number, at which the board has the state of {@code keptSeq}
 */
record Renumbering(String board, long keptSeq, long firstSeq) {
  long of(long seq) {
    return seq > keptSeq ? firstSeq + seq - keptSeq : seq;
  }

  /** Is the inverse of {@link #of(long)}. */
  long formerOf(long seq) {
    return seq > firstSeq ? keptSeq + seq - firstSeq : seq;
  }

  /** Whether only the lost servers can have told a client this number. */
  boolean isLost(long seq) {
    return keptSeq < seq && seq < firstSeq;
  }

  /** Leaves the numbers of other boards as they are. */
  Answer of(Answer answer) {
    if (answer instanceof Answer.Confirmed confirmed) {
      var seqs = new TreeMap<>(confirmed.seqs());
      applyTo(seqs);
      return new Answer.Confirmed(seqs, confirmed.appliedAs());
    }
    return answer instanceof Answer.Rejected no && no.board().equals(board)
        ? new Answer.Rejected(board, of(no.seq()), no.reason(), no.message())
        : answer;
  }

  void applyTo(TreeMap<String, Long> seqsByBoard) {
    seqsByBoard.computeIfPresent(board, (unused, seq) -> of(seq));
  }
}
