package tessera.client;

import java.util.concurrent.CompletableFuture;

/** An idempotent request, which can be retried freely. */
final class Query extends RetryingRequest {
  /** Puts the request on a connection. */
  interface Question {
    void ask(Environment.Connection connection, long ref);
  }

  private final Question question;
  private final CompletableFuture<ServerMessage> result = new CompletableFuture<>();

  private Query(ConnectionPool pool, String board, Question question) {
    super(pool, board);
    this.question = question;
  }

  static CompletableFuture<ServerMessage> ask(
      ConnectionPool pool, String board, Question question) {
    var query = new Query(pool, board, question);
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
    return hasPatience();
  }

  @Override
  void giveUp(String reason, String message) {
    result.completeExceptionally(new TesseraException(reason, message));
  }
}
