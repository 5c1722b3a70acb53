package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tessera.client.ScriptedEnvironment.Request;

final class PipelineFaultsTest {
  private static final int EDITS = 200;

  @Test
  void whateverIsRefusedHeldDelayedOrLostEditsApplyOnceAndInOrder() {
    for (int seed = 1; seed <= 300; seed++) {
      run(seed);
    }
  }

  private static void run(int seed) {
    var random = new SplittableRandom(seed);
    var world = new ScriptedEnvironment();
    world.servers.forEach(server -> server.helloAnswer = "'status':'ok','follows':true");
    var board = new ModelBoard();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    int odds = random.nextInt(8, 100);

    while (outcomes.size() < EDITS || !outcomes.get(EDITS - 1).isDone()) {
      assertThat(world.millis).as("seed %d", seed).isLessThan(600_000);
      while (outcomes.size() < EDITS && random.nextBoolean()) {
        Edit edit = ModelBoard.edit(outcomes.size());
        outcomes.add(
            random.nextInt(8) == 0
                ? world.session.editLatest("k", edit)
                : world.session.edit(edit));
      }
      while (!world.requests.isEmpty()) {
        Request attempt = world.requests.remove();
        int fate = random.nextInt(odds);
        int lateMillis = random.nextInt(500);
        world.schedule(fate == 0 ? lateMillis : 10, () -> serve(attempt, fate, board));
        if (fate == 1) {
          world.schedule(lateMillis, () -> board.judge(attempt, false));
        }
      }
      world.pass(1);
    }
    world.pass(1_000); // For the late copies.

    var confirmed = new ArrayList<Integer>();
    for (int value = 0; value < EDITS; value++) {
      Outcome outcome = outcomes.get(value).getNow(null);
      assertThat(outcome).as("seed %d", seed).isNotNull().isNotInstanceOf(Outcome.Unknown.class);
      if (outcome instanceof Outcome.Confirmed yes) {
        confirmed.add(value);
        assertThat(yes.seq("east")).as("seed %d", seed).isEqualTo(confirmed.size());
      }
    }
    assertThat(board.applied)
        .as("seed %d", seed)
        .isEqualTo(confirmed)
        .hasSizeGreaterThan(EDITS / 2);
  }

  private static void serve(Request attempt, int fate, ModelBoard board) {
    switch (fate) {
      case 1 -> attempt.fail("unknown", "no_outcome");
      case 2 -> attempt.fail("refused", "overloaded");
      case 3 -> attempt.socket().listener.onClosed("reset");
      default -> attempt.answer(board.judge(attempt, fate == 4));
    }
  }
}
