package tessera.sim.world;

import static tessera.sim.world.EventQueue.MICROS;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.runtime.Workers;

/**
 * Simulates a server's worker threads. A job runs atomically, either immediately or at any time
 * before its completion is reported, so code that fails to wait for it sees a board that is too old
 * or too new. Each process has workers available for a different fraction of the time.
 */
final class SimulatedWorkers implements Workers {
  private static final long LONGEST_NANOS = 2_000 * MICROS;

  private final World world;
  private final RandomGenerator random;
  private final Consumer<Runnable> post;
  private final int willingInFour;

  SimulatedWorkers(World world, RandomGenerator random, Consumer<Runnable> post) {
    this.world = world;
    this.random = random;
    this.post = post;
    this.willingInFour = random.nextInt(5);
  }

  @Override
  public boolean areWilling() {
    return world.hasWorkers() && random.nextInt(4) < willingInFour;
  }

  @Override
  public Job start(Runnable work, Runnable done) {
    var job =
        new Job() {
          private boolean isDone;

          @Override
          public void finish() {
            if (!isDone) {
              isDone = true;
              work.run();
            }
          }
        };
    if (random.nextBoolean()) {
      job.finish();
    }
    world.after(
        random.nextLong(LONGEST_NANOS),
        () ->
            post.accept(
                () -> {
                  job.finish();
                  done.run();
                }));
    return job;
  }
}
