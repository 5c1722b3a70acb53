package tessera.client;

import java.util.concurrent.CompletableFuture;

/** An idempotent request, which can be retried freely. */
final class Query extends RetryingRequest {
  /** What is asked. */
  interface Question {
    /** Puts the request on a connection. */
    void ask(Environment.Connection connection, long ref);

    /** Is told each final answer, and returns false to have the question asked again. */
    default boolean accepts(ServerMessage answer) {
      return true;
    }

    /** Whether it is asked again of the same server, after an answer that it did not accept. */
    default boolean staysWithServer() {
      return false;
    }

    /** Is told why an attempt has failed, before the next one. */
    default void onSetback(ServerMessage setback) {}
  }

  /** For how long refusals and silence are retried. */
  enum Persistence {
    WHILE_PATIENT,
    /** Also ends at once if the board is in doubt. */
    UNLESS_IN_DOUBT,
    UNTIL_CLOSED
  }

  static final String IN_DOUBT = "in_doubt";

  private final Question question;
  private final CompletableFuture<ServerMessage> result = new CompletableFuture<>();

  private final Persistence persistence;
  private boolean isHttp;
  private String queue = "";
  private long uploadMillis;

  private Query(ConnectionPool pool, String board, Persistence persistence, Question question) {
    super(pool, board);
    this.persistence = persistence;
    this.question = question;
  }

  static CompletableFuture<ServerMessage> ask(
      Persistence persistence, ConnectionPool pool, String board, Question question) {
    var query = new Query(pool, board, persistence, question);
    query.send();
    return query.result;
  }

  static CompletableFuture<ServerMessage> askByHttp(
      Persistence persistence,
      ConnectionPool pool,
      String board,
      String queue,
      int bodyChars,
      Question question) {
    var query = new Query(pool, board, persistence, question);
    query.isHttp = true;
    query.queue = queue;
    query.uploadMillis = bodyChars * MAX_MILLIS_PER_CHAR;
    query.send();
    return query.result;
  }

  @Override
  void send() {
    if (isHttp) {
      pool.httpSlots.await(this);
    } else {
      super.send();
    }
  }

  /** Names the queue in which it waits for one of the {@link HttpSlots}. */
  String queue() {
    return queue;
  }

  boolean isOverdue() {
    return !shouldRetry(lastSetback());
  }

  @Override
  public long uploadMillis() {
    return uploadMillis;
  }

  void onSlotGranted() {
    super.send();
  }

  @Override
  void onRetrying(ServerMessage setback) {
    question.onSetback(setback);
    releaseSlot();
  }

  private void releaseSlot() {
    if (isHttp) {
      pool.httpSlots.release(this);
    }
  }

  @Override
  public void transmit(Environment.Connection connection, long ref, long serverMillis) {
    question.ask(connection, ref);
  }

  @Override
  void onOutcome(ServerLink link, ServerMessage answer) {
    pool.httpSlots.onAnswered(this, pool.environment.nanos());
    releaseSlot();
    if (!question.accepts(answer)) {
      if (!question.staysWithServer()) {
        pool.routes.moveOn(board, link.server(), pool.environment.nanos());
      }
      send();
    } else if (answer.status.equals("invalid")) {
      giveUp(answer.reason, answer.message);
    } else {
      result.complete(answer);
    }
  }

  @Override
  boolean shouldRetry(ServerMessage setback) {
    return switch (persistence) {
      case WHILE_PATIENT -> hasPatience();
      case UNLESS_IN_DOUBT -> hasPatience() && !setback.reason.equals(IN_DOUBT);
      case UNTIL_CLOSED -> true;
    };
  }

  @Override
  void giveUp(String reason, String message) {
    pool.httpSlots.onGivenUp(this, reason, message);
    result.completeExceptionally(new TesseraException(reason, message));
  }
}
