package tessera.sim.world;

import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.util.List;
import java.util.Set;

/**
 * Simulates a process's response to SIGTERM, in the same order as the real server's shutdown hook.
 * The process starts handing over, and keeps serving during its notice period. It then refuses new
 * connections, answers the requests in progress, closes its watches, and exits when no group needs
 * it.
 *
 * <p>Each step runs in a turn of lane 0, so a pause delays it and a crash cancels it.
 */
final class SimulatedShutdown {
  /** How long the gateway waits for the requests under way. */
  private static final long DRAIN_NANOS = 5 * SECONDS;

  private static final long POLL_NANOS = 5 * MILLIS;

  private final World world;
  private final SimulatedLane lane;
  private final Set<Connection> connections;
  private final Runnable exit;
  private boolean isListening = true;

  SimulatedShutdown(World world, SimulatedLane lane, Set<Connection> connections, Runnable exit) {
    this.world = world;
    this.lane = lane;
    this.connections = connections;
    this.exit = exit;
  }

  void begin(long noticeNanos) {
    lane.post(
        () -> {
          lane.node().gracefulShutdown().begin();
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
    lane.emit(this::closeWatches);
    lane.node().gracefulShutdown().finish(() -> world.after(0, exit));
  }

  private void closeWatches() {
    List<Connection> watches = connections.stream().filter(Connection::isWatch).toList();
    watches.forEach(Connection::onServerCrashed);
  }

  private void after(long delayNanos, Runnable step) {
    world.after(delayNanos, () -> lane.post(step));
  }
}
