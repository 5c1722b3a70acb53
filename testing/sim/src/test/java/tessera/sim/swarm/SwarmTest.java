package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import tessera.sim.world.RarePath;

final class SwarmTest {
  private static final int SEEDS = Integer.getInteger("tessera.seeds", 3000);

  /** With fewer seeds than this, the rarest paths may be missed by chance. */
  private static final int ENOUGH_FOR_EVERY_PATH = 1000;

  @Test
  void everyPromiseHoldsAndEveryRarePathIsTaken() throws InterruptedException, ExecutionException {
    var runner = new SeedRunner(3, failed -> {});

    runner.run(1, SEEDS, Runtime.getRuntime().availableProcessors());

    System.out.println(runner.summary(false));
    assertThat(runner.failures()).extracting(SeedRun::report).isEmpty();
    if (SEEDS >= ENOUGH_FOR_EVERY_PATH) {
      assertThat(RarePath.values()).filteredOn(path -> runner.seedsReaching(path) == 0).isEmpty();
    }
  }

  @Test
  void everyConfirmedEditStaysReadableBesideUneditedSurvivors()
      throws InterruptedException, ExecutionException {
    var runner = new SeedRunner(3, failed -> {});
    long first = SeedRun.FIRST_WITH_UNEDITED_SURVIVORS;

    runner.run(first, first + SEEDS / 30, Runtime.getRuntime().availableProcessors());

    assertThat(runner.failures()).extracting(SeedRun::report).isEmpty();
  }

  @Test
  void theLastCopyOfAHistoryIsKept() throws InterruptedException, ExecutionException {
    var runner = new SeedRunner(3, failed -> {});
    long first = SeedRun.FIRST_WITH_LAST_HISTORIES;

    runner.run(first, first + SEEDS / 100, Runtime.getRuntime().availableProcessors());

    assertThat(runner.failures()).extracting(SeedRun::report).isEmpty();
  }

  @Test
  void anEditThatArrivesDuringAReadIsNotDenied() {
    assertThat(SeedRun.of(SeedRun.FIRST_WITH_LAST_HISTORIES + 91, null).failure()).isNull();
  }

  @Test
  void rivalSidesBecomeOneAndEveryConfirmedEditStaysReadable()
      throws InterruptedException, ExecutionException {
    var runner = new SeedRunner(3, failed -> {});
    long first = SeedRun.FIRST_WITH_RIVAL_SIDES;

    runner.run(first, first + SEEDS / 9, Runtime.getRuntime().availableProcessors());

    assertThat(runner.failures()).extracting(SeedRun::report).isEmpty();
  }
}
