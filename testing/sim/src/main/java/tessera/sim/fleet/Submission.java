package tessera.sim.fleet;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.EraId;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.sim.check.Tag;

/** One client request, with all its attempts. */
public final class Submission {
  private static final Answer LOST = new Answer.Unknown("the connection was lost");

  private final SimulatedFleet fleet;
  private final SimulatedClient planner;
  private Request request;
  private final long firstTimeoutNanos;
  private final long timeoutNanos;
  private final int maxAttempts;
  private final long firstSentNanos;
  private final List<Answer> answers = new ArrayList<>();
  private Consumer<Submission> listeners = unused -> {};
  private @Nullable Answer outcome;
  private boolean over;
  private boolean isRestamped;

  Submission(
      SimulatedFleet fleet,
      SimulatedClient planner,
      Request request,
      long firstTimeoutNanos,
      long timeoutNanos,
      int maxAttempts) {
    this.fleet = fleet;
    this.planner = planner;
    this.request = request;
    this.firstTimeoutNanos = firstTimeoutNanos;
    this.timeoutNanos = timeoutNanos;
    this.maxAttempts = maxAttempts;
    this.firstSentNanos = fleet.stopwatchNanos();
  }

  /** How an edit is known among a replica's applied edits. */
  public Tag id() {
    return Tag.of((Request.Edit) request);
  }

  /** Each attempt's answer. A lost connection counts as {@code unknown}. */
  public List<Answer> answers() {
    return List.copyOf(answers);
  }

  public boolean isAnswered() {
    return !answers.isEmpty();
  }

  public Answer lastAnswer() {
    return answers.get(answers.size() - 1);
  }

  public boolean isFinal() {
    return outcome != null;
  }

  /** The first answer that made further attempts pointless. */
  public Answer outcome() {
    return requireNonNull(outcome, "there is no final answer yet");
  }

  public boolean isConfirmed() {
    return outcome instanceof Answer.Confirmed;
  }

  public boolean isRejectedAs(String reason) {
    return outcome instanceof Answer.Rejected rejected && rejected.reason().equals(reason);
  }

  public Request request() {
    return request;
  }

  /**
   * Returns whether an attempt has ended as {@code unknown}, and so may take effect at any later
   * time.
   */
  public boolean mayLinger() {
    return answers.stream().anyMatch(Answer.Unknown.class::isInstance);
  }

  public boolean isCreated() {
    return outcome instanceof Answer.Created;
  }

  /** The {@code seq} that a confirmed edit got, or that a read found. */
  public long seq() {
    return outcome() instanceof Answer.Found found
        ? found.snapshot().seq()
        : Collections.max(((Answer.Confirmed) outcome()).seqs().values());
  }

  /** The {@code seq} that a confirmed edit got on one of its boards. */
  public long seqOn(SimulatedBoard board) {
    return requireNonNull(((Answer.Confirmed) outcome()).seqs().get(board.name()));
  }

  /** Sends one more copy, whatever has become of the others. */
  public void resendVia(ServerId server) {
    send(server, this::record);
  }

  /** Calls the listener once, when there is a final answer or the client gives up. */
  public Submission whenOver(Consumer<Submission> listener) {
    listeners = listeners.andThen(listener);
    return this;
  }

  void attempt(ServerId server) {
    if (over) {
      return;
    }
    send(
        server,
        answer -> {
          record(answer);
          if (answers.size() >= maxAttempts) {
            end();
          } else if (!over) {
            planner.retry(answers.size(), this::attempt);
          }
        });
  }

  private void send(ServerId server, Consumer<Answer> onAnswer) {
    if (!planner.mayResend(request, firstSentNanos)) {
      end();
      return;
    }
    if (outcome == null
        && isAnswered()
        && (isBeforeLoss(lastAnswer()) || lastAnswer().equals(Answer.Refused.UNDATED_AFTER_LOSS))
        && request instanceof Request.Edit edit) {
      // Like the libraries, it says by a new time that it has had no outcome.
      long atMillis = Math.max(edit.atMillis(), fleet.server(server).wallMillis());
      isRestamped = true;
      String era = lastAnswer() instanceof Answer.Invalid invalid ? invalid.presentEra() : null;
      request =
          new Request.Edit(
                  edit.subject(),
                  edit.client(),
                  edit.n(),
                  atMillis,
                  edit.settled(),
                  edit.parts(),
                  edit.follows(),
                  edit.retries(),
                  false)
              .sentIn(era == null ? edit.sentIn() : EraId.parse(era));
    }
    long allowedNanos = answers.isEmpty() ? firstTimeoutNanos : timeoutNanos;
    Runnable onLost = () -> onAnswer.accept(LOST);
    fleet
        .server(server)
        .connect(onLost)
        .ifPresentOrElse(
            connection -> {
              if (isRestamped) {
                connection.submit(request, allowedNanos, onAnswer);
              } else {
                planner.sendOver(connection, request, allowedNanos, onAnswer);
              }
            },
            () -> fleet.world().after(0, onLost));
  }

  private static boolean isBeforeLoss(Answer answer) {
    return answer instanceof Answer.Invalid invalid && invalid.isBeforeLoss();
  }

  private void record(Answer answer) {
    answers.add(answer);
    if (outcome == null && isFinal(answer)) {
      outcome = answer;
      end();
    }
  }

  private boolean isFinal(Answer answer) {
    if (isBeforeLoss(answer)) {
      return false;
    }
    if (answer instanceof Answer.Invalid invalid) {
      if (request instanceof Command.Delete
          && invalid.reason() == Answer.Invalid.Reason.NOT_POSSIBLE) {
        return !mayLinger(); // The operator can learn the result only by retrying until there is a
        // final answer.
      }
      // An operator who names servers that have not joined yet waits for them.
      return !(request instanceof Request.CreateBoard
          && invalid.reason() == Answer.Invalid.Reason.MALFORMED);
    }
    return !(answer instanceof Answer.Refused || answer instanceof Answer.Unknown);
  }

  private void end() {
    if (!over) {
      over = true;
      listeners.accept(this);
    }
  }

  @Override
  public String toString() {
    String what =
        request instanceof Request.Edit ? id().toString() : request.getClass().getSimpleName();
    return what
        + (isAnswered()
            ? " got " + answers.size() + " answers, the last " + lastAnswer()
            : " has no answer");
  }
}
