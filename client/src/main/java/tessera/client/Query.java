package tessera.client;

import java.util.concurrent.CompletableFuture;

/** A request that is harmless to repeat. */
final class Query extends Errand {
  /** Puts the request on a connection. */
  interface Question {
    void ask(Environment.Connection connection, long ref);
  }

  private final Question question;
  private final CompletableFuture<Message> result = new CompletableFuture<>();

  private Query(Links links, String board, Question question) {
    super(links, board);
    this.question = question;
  }

  static CompletableFuture<Message> ask(Links links, String board, Question question) {
    var query = new Query(links, board, question);
    query.send();
    return query.result;
  }

  @Override
  public void transmit(Environment.Connection connection, long ref, long serverMillis) {
    question.ask(connection, ref);
  }

  @Override
  void onOutcome(Link link, Message answer) {
    if (answer.status.equals("invalid")) {
      giveUp(answer.reason, answer.message);
    } else {
      result.complete(answer);
    }
  }

  @Override
  boolean persists(Link link, Message setback) {
    return hasPatience();
  }

  @Override
  void giveUp(String reason, String message) {
    result.completeExceptionally(new TesseraException(reason, message));
  }
}
