package tessera.client;

import org.jspecify.annotations.Nullable;

/**
 * An attempt at an edit whose predecessor has no outcome yet. Its answer waits until the edit's
 * turn, so that outcomes are reported in order, and only the first edit of a {@link Pipeline} ever
 * retries or gives up.
 */
final class EarlyAttempt implements ServerLink.Call {
  private final EditSubmission edit;
  private final ServerLink link;
  private final long follows;
  private long n;
  private @Nullable ServerMessage answer;
  private boolean isAwaited;

  EarlyAttempt(EditSubmission edit, ServerLink link, long follows) {
    this.edit = edit;
    this.link = link;
    this.follows = follows;
  }

  @Override
  public void transmit(Environment.Connection connection, long ref, long serverMillis) {
    String request = edit.toRequest(ref, serverMillis, follows);
    n = edit.n();
    connection.send(request);
  }

  @Override
  public void onAnswer(ServerLink from, ServerMessage given) {
    answer = given;
    if (given.status.equals("refused") || given.status.equals("invalid")) {
      edit.onEarlyAttemptWithoutEffect(n);
    }
    passOn();
  }

  void onTurn() {
    isAwaited = true;
    passOn();
  }

  private void passOn() {
    if (isAwaited && answer != null) {
      edit.onEarlyAnswer(link, answer);
    }
  }
}
