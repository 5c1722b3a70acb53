package tessera.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Bounds the weight of a server's open edits, and shares it as a switch shares its buffer by
 * dynamic thresholds (Choudhury and Hahne, 1998): a board and a subject may together hold only as
 * much as is still free. Stalled boards and greedy subjects therefore always leave some room for
 * the others.
 *
 * <p>Beyond that share, a board may have one edit open, and more for as long as it answers them
 * promptly. A subject's stalled boards thus do not hold up its healthy ones. This <em>excess</em>
 * counts only against its subject, or enough boards would fill the window.
 */
final class AdmissionWindow {
  /** A server that has too much work answers later than this. */
  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(50);

  private static final int MAX_CREDIT = 64;

  /** The open edits of one board. */
  static class BoardShare {
    int openWeight;

    /** The excess that it has answered promptly since its last late answer. */
    private int credit;
  }

  /** The open edits of one subject. */
  static class SubjectShare {
    int openWeight;
    private int excessWeight;
  }

  private final int size;

  /** The weight of the open edits that were within their share when they started. */
  private int sharedWeight;

  AdmissionWindow(int size) {
    this.size = size;
  }

  boolean hasRoom(BoardShare board, SubjectShare subject) {
    return board.openWeight <= board.credit || isWithinShare(board, subject);
  }

  /** Counts an edit as open, and returns whether it is excess. */
  boolean open(BoardShare board, SubjectShare subject, int weight) {
    boolean isExcess = !isWithinShare(board, subject);
    add(board, subject, weight, isExcess);
    return isExcess;
  }

  void close(BoardShare board, SubjectShare subject, int weight, boolean isExcess, long tookNanos) {
    add(board, subject, -weight, isExcess);
    if (tookNanos > PROMPT_NANOS) {
      board.credit = 0;
    } else if (isExcess) {
      board.credit = Math.min(MAX_CREDIT, board.credit + weight);
    }
  }

  private boolean isWithinShare(BoardShare board, SubjectShare subject) {
    return board.openWeight + subject.openWeight < size - sharedWeight - subject.excessWeight;
  }

  private void add(BoardShare board, SubjectShare subject, int weight, boolean isExcess) {
    if (isExcess) {
      subject.excessWeight += weight;
    } else {
      sharedWeight += weight;
    }
    board.openWeight += weight;
    subject.openWeight += weight;
  }
}
