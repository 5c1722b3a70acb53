package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.board.machine.BoardRefusals;

/**
 * Asks the voters whether they still have their parts, before a decider confirms an edit by {@code
 * seq}s that it remembers. An accepted loss may have taken one since, or given it another {@code
 * seq}, which the decider never hears.
 */
public final class ShareCheck {
  private static final long VERIFY_NANOS = MILLISECONDS.toNanos(500);

  /** The reasons with which a voter says that it does not know of its part. */
  private static final List<Answer.Invalid.Reason> DISOWNED =
      List.of(Answer.Invalid.Reason.EXPIRED, Answer.Invalid.Reason.SETTLED);

  private final Answer.Confirmed remembered;
  private final Consumer<Answer> done;
  private final TreeMap<String, Long> seqs;
  private @Nullable Answer objection;
  private int unanswered = 1;

  /**
   * The answer is a confirmation with the present {@code seq}s, "invalid" if a part is lost, or
   * else a refusal.
   */
  public ShareCheck(Answer.Confirmed remembered, Consumer<Answer> done) {
    this.remembered = remembered;
    this.done = done;
    this.seqs = new TreeMap<>(remembered.seqs());
  }

  /** Asks every board of the edit but those that are known to have their parts. */
  public void begin(EditId id, long fingerprint, Set<String> known, StepSender stepSender) {
    remembered
        .seqs()
        .forEach(
            (board, seq) -> {
              if (!known.contains(board)) {
                unanswered++;
                stepSender.send(
                    new MultiBoardStep.Verify(board, id, fingerprint, seq),
                    VERIFY_NANOS,
                    given -> onAnswer(board, given));
              }
            });
    countDown();
  }

  private void onAnswer(String voter, Answer given) {
    if (given instanceof Answer.Reached reached) {
      seqs.put(voter, reached.seq());
    } else if (BoardRefusals.saysWrittenOff(given)) {
      objection = BoardRefusals.partlyLost();
    } else if (given instanceof Answer.Invalid invalid && DISOWNED.contains(invalid.reason())) {
      objection = given;
    } else if (objection == null && !BoardRefusals.saysPurged(given)) {
      objection = BoardRefusals.unverifiedShare(voter);
    }
    countDown();
  }

  private void countDown() {
    if (--unanswered == 0) {
      done.accept(
          objection != null ? objection : new Answer.Confirmed(seqs, remembered.appliedAs()));
    }
  }
}
