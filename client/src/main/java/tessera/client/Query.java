package tessera.client;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An idempotent request, which can be retried freely. */
final class Query extends RetryingRequest {
  /** Puts the request on a connection. */
  interface Question {
    void ask(Environment.Connection connection, long ref);
  }

  private final Question question;
  private final CompletableFuture<ServerMessage> result = new CompletableFuture<>();

  /** The reason of a refusal that is not worth a retry, or null. */
  private final @Nullable String finalReason;

  private Query(
      ConnectionPool pool, String board, @Nullable String finalReason, Question question) {
    super(pool, board);
    this.finalReason = finalReason;
    this.question = question;
  }

  static CompletableFuture<ServerMessage> ask(
      ConnectionPool pool, String board, Question question) {
    return askUnless(null, pool, board, question);
  }

  /** Like {@link #ask}, but fails at once on a refusal for the given reason. */
  static CompletableFuture<ServerMessage> askUnless(
      @Nullable String finalReason, ConnectionPool pool, String board, Question question) {
    var query = new Query(pool, board, finalReason, question);
    query.send();
    return query.result;
  }

  @Override
  public void transmit(Environment.Connection connection, long ref, long serverMillis) {
    question.ask(connection, ref);
  }

  @Override
  void onOutcome(ServerLink link, ServerMessage answer) {
    if (answer.status.equals("invalid")) {
      giveUp(answer.reason, answer.message);
    } else {
      result.complete(answer);
    }
  }

  @Override
  boolean shouldRetry(ServerMessage setback) {
    return hasPatience() && !setback.reason.equals(finalReason);
  }

  @Override
  void giveUp(String reason, String message) {
    result.completeExceptionally(new TesseraException(reason, message));
  }
}
