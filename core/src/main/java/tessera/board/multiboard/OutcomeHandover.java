package tessera.board.multiboard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tessera.api.Answer;
import tessera.api.MultiBoardStep;
import tessera.api.MultiBoardStep.HandOver.Move;
import tessera.base.Formats;
import tessera.board.machine.BoardRefusals;
import tessera.board.machine.DedupTable;
import tessera.runtime.Clock;

/**
 * Gives the confirmations of a board that is being deleted to their edits' other boards, so that a
 * resend still gets its outcome.
 *
 * <p>The deletion waits for a board that does not answer or is written off, but only until the
 * edits have expired.
 */
public final class OutcomeHandover {
  private static final long STEP_NANOS = SECONDS.toNanos(1);

  /** An edit's {@code at} may be a minute ahead. */
  private static final long PATIENCE_NANOS =
      MILLISECONDS.toNanos(DedupTable.RESEND_WINDOW_MILLIS + 60_000);

  /** So many stay below the size of the largest edit. */
  private static final int MOVES_PER_STEP = 128;

  private final StepSender stepSender;
  private final Clock clock;
  private final long beganNanos;
  private final Map<String, List<Move>> owed = new TreeMap<>();
  private final Set<String> underWay = new HashSet<>();

  /** Lists what is owed by a board that will decide nothing more. */
  public OutcomeHandover(ParticipatingBoard board, StepSender stepSender, Clock clock) {
    this.stepSender = stepSender;
    this.clock = clock;
    this.beganNanos = clock.nanos();
    if (board.machine().format() < Formats.OUTCOME_HANDOVER) {
      return;
    }
    for (Move move : board.machine().dedupTable().movesSince(board.timestamps().floorMillis())) {
      for (String other : move.outcome().seqs().keySet()) {
        owed.computeIfAbsent(other, unused -> new ArrayList<>()).add(move);
      }
    }
    owed.remove(board.name());
  }

  /** Sends what is still owed, and returns whether the handover is over. */
  public boolean advance() {
    for (String other : List.copyOf(owed.keySet())) {
      if (underWay.add(other)) {
        sendNext(other);
      }
    }
    return owed.isEmpty() || clock.nanos() - beganNanos > PATIENCE_NANOS;
  }

  private void sendNext(String other) {
    List<Move> moves = requireNonNull(owed.get(other));
    List<Move> last = moves.subList(Math.max(0, moves.size() - MOVES_PER_STEP), moves.size());
    stepSender.send(
        new MultiBoardStep.HandOver(other, List.copyOf(last)),
        STEP_NANOS,
        given -> {
          boolean isTaken = given instanceof Answer.Reached;
          if (isTaken) {
            last.clear();
          }
          if (moves.isEmpty() || BoardRefusals.saysPurged(given)) {
            owed.remove(other);
          } else if (isTaken) {
            sendNext(other);
          } else {
            underWay.remove(other);
          }
        });
  }
}
