package tessera.sim.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import tessera.api.Command;
import tessera.api.Request;
import tessera.directory.Directory;
import tessera.sim.world.SimulatedServer;

/**
 * Plays the operator who follows each {@code accept-loss} of the directory with the word that no
 * other server is missing. That word may be false, as a real one may.
 */
final class RecoveryCloser {
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_MILLIS = 400;

  private final SimulatedFleet fleet;
  private boolean isStarted;
  private boolean isOff;
  private int words;

  RecoveryCloser(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  void turnOff() {
    isOff = true;
  }

  int words() {
    return words;
  }

  void onSent(Request request) {
    if (!isStarted && request instanceof Command.AcceptLoss) {
      isStarted = true;
      step();
    }
  }

  private void step() {
    if (isOff) {
      return;
    }
    for (SimulatedServer server : fleet.servers()) {
      if (server.isRunning() && isDueOn(server)) {
        words++;
        var word = new Command.Remove(Directory.UNLISTED);
        server.inNextTurn(() -> server.service().submit(word, TIMEOUT_MILLIS, unused -> {}));
      }
    }
    fleet.world().after(PERIOD_NANOS, this::step);
  }

  private static boolean isDueOn(SimulatedServer server) {
    Directory copy = server.directory();
    return copy.awaitedServers().contains(Directory.UNLISTED)
        && copy.roster().contains(server.id());
  }
}
