package tessera.sim.world;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.List;
import java.util.Set;

/**
 * What one process does on SIGTERM, in the order of the real server's shutdown hook. It begins to
 * hand over, and serves on during its notice. Then it takes no new connection, answers the requests
 * under way, closes its watches, and exits when no group needs it.
 *
 * <p>Each step runs in a turn of the process, so a pause delays it and a crash cancels it.
 */
final class SimulatedShutdown {
  /** How long the gateway waits for the requests under way. */
  private static final long DRAIN_NANOS = 5 * SECONDS;

  private static final long POLL_NANOS = 5 * MILLIS;

  private final World world;
  private final SimulatedProcess life;
  private final Set<Connection> connections;
  private final Runnable exit;
  private boolean isListening = true;

  SimulatedShutdown(
      World world, SimulatedProcess life, Set<Connection> connections, Runnable exit) {
    this.world = world;
    this.life = life;
    this.connections = connections;
    this.exit = exit;
  }

  void begin(long noticeNanos) {
    life.post(
        () -> {
          life.node().gracefulShutdown().begin();
          after(noticeNanos, this::stopListening);
        });
  }

  boolean isListening() {
    return isListening;
  }

  private void stopListening() {
    isListening = false;
    drain(world.nanos() + DRAIN_NANOS);
  }

  private void drain(long deadlineNanos) {
    if (world.nanos() < deadlineNanos && !connections.stream().allMatch(Connection::isWatch)) {
      after(POLL_NANOS, () -> drain(deadlineNanos));
      return;
    }
    life.emit(this::closeWatches);
    life.node().gracefulShutdown().finish(() -> world.after(0, exit));
  }

  private void closeWatches() {
    List<Connection> watches = connections.stream().filter(Connection::isWatch).toList();
    watches.forEach(Connection::onServerCrashed);
  }

  private void after(long delayNanos, Runnable step) {
    world.after(delayNanos, () -> life.post(step));
  }
}
