package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.server.testing.Await;

final class TurnLimiterTest {
  private int cores = 2;

  @Test
  void lanesTakeTurnsOnlyWhileTheyOutnumberTheCores() throws Exception {
    var turns = new TurnLimiter(2, () -> cores);
    assertThat(turns.beginTurn()).isFalse();

    cores = 1;
    turns.recount(SECONDS.toNanos(1));
    assertThat(turns.beginTurn()).isTrue();
    var second = new Thread(turns::beginTurn);
    second.start();
    Await.until("the second lane waits", () -> second.getState() == Thread.State.WAITING);
    turns.endTurn();
    Await.until("the second lane has its turn", () -> !second.isAlive());

    cores = 8;
    turns.recount(SECONDS.toNanos(2));
    assertThat(turns.beginTurn()).isFalse();
  }
}
