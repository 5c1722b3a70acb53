package tessera.sim.world;

import static tessera.sim.world.EventQueue.MICROS;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.runtime.Workers;

/**
 * A server's other threads. A job is done in one go, at once or at any time until it is reported,
 * so whatever forgets to wait for it sees a board that is too old or too new. Each life has them
 * for a share of its own of the time.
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
