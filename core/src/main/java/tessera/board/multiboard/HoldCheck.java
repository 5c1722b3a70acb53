package tessera.board.multiboard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.PreparedEdit;
import tessera.board.machine.TimestampQueue;
import tessera.runtime.Clock;

/**
 * Asks the deciders whether this board's holds are still wanted, before an answer may rest on them.
 *
 * <p>A hold is <em>stale</em> if its edit is over: the request for the vote came late, or the
 * release has not come yet. Only the decider knows that. So a message that runs into a hold has no
 * effect at first. The replica that sent it reminds the deciders of the undecided holds, drops the
 * stale ones, and sends the message again. Nothing waits for an edit that is under way, and a
 * decider that is silent leaves its hold standing.
 *
 * <p>Messages share rounds of reminders, and no hold has two of these reminders under way.
 */
final class HoldCheck {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(200);

  /** After this long a message is final, even if its rounds keep finding stale holds. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  /** Only the newest holds are checked, as the {@link InDoubtResolver} begins with the oldest. */
  private static final int MAX_REMINDERS = 64;

  private final ParticipatingBoard board;
  private final CommitParticipant participant;
  private final Reminders reminders;
  private final Clock clock;
  private final Set<Long> remindedVotes = new HashSet<>(0);
  private final List<Runnable> awaitingRound = new ArrayList<>(0);
  private @Nullable Round round;

  HoldCheck(
      ParticipatingBoard board, CommitParticipant participant, Reminders reminders, Clock clock) {
    this.board = board;
    this.participant = participant;
    this.reminders = reminders;
    this.clock = clock;
  }

  Consumer<Answer> guard(BoardMessage message, Consumer<Answer> answer) {
    return new Submission(message, answer);
  }

  /**
   * Takes the answer to a message, and sends the message again if a stale hold may have decided it.
   */
  private final class Submission implements Consumer<Answer> {
    private final BoardMessage message;
    private final Consumer<Answer> answer;
    private final long finalNanos = clock.nanos() + PATIENCE_NANOS;

    Submission(BoardMessage message, Consumer<Answer> answer) {
      this.message = message;
      this.answer = answer;
    }

    @Override
    public void accept(Answer given) {
      // A no vote is not recorded, so a request for a vote needs no tentative form.
      if ((given instanceof Answer.Verdict && given.equals(Answer.Verdict.WAIT))
          || (message instanceof BoardMessage.Asked && queue().mayBeHeldInVain(given))) {
        List<PreparedEdit> suspects = undecided();
        awaitingRound.add(() -> resubmit(suspects));
        beginRoundIfDue();
      } else {
        answer.accept(given);
      }
    }

    private void resubmit(List<PreparedEdit> suspects) {
      // If all were wanted, the message has collided with an edit that was under way.
      if (clock.nanos() < finalNanos && suspects.stream().anyMatch(HoldCheck.this::wasDropped)) {
        participant.multicast(message, this);
      } else {
        participant.multicast(message.asFinal(), answer);
      }
    }
  }

  private void beginRoundIfDue() {
    if (round == null && !awaitingRound.isEmpty()) {
      round = new Round(List.copyOf(awaitingRound));
      awaitingRound.clear();
      round.begin();
    }
  }

  private List<PreparedEdit> undecided() {
    return board.canTakeEdits() ? queue().undecided().limit(MAX_REMINDERS).toList() : List.of();
  }

  private boolean wasDropped(PreparedEdit hold) {
    return !hold.isCommitted()
        && board.canTakeEdits()
        && queue().find(hold.vote(), hold.part().id()) == null;
  }

  private TimestampQueue queue() {
    return board.machine().timestampQueue();
  }

  /** It serves only the messages that were delivered before it began. */
  private final class Round {
    private final List<Runnable> waiters;
    private final Clock.Timer timer = clock.timer(this::end);
    private int unanswered = 1;

    Round(List<Runnable> waiters) {
      this.waiters = waiters;
    }

    void begin() {
      timer.setAfter(ROUND_NANOS);
      for (PreparedEdit hold : undecided()) {
        if (remindedVotes.size() < MAX_REMINDERS && remindedVotes.add(hold.vote())) {
          unanswered++;
          // It is patient in any view, and so never aborts an edit that is under way.
          reminders.send(
              reminders.of(hold, Long.MAX_VALUE),
              unused -> {
                remindedVotes.remove(hold.vote());
                countDown();
              });
        }
      }
      countDown();
    }

    private void countDown() {
      if (--unanswered == 0 && timer.isSet()) {
        end();
      }
    }

    private void end() {
      timer.cancel();
      round = null;
      waiters.forEach(Runnable::run);
      beginRoundIfDue();
    }
  }
}
