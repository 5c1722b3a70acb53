package tessera.server.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tessera.directory.ServerEntry;
import tessera.runtime.Clock;

/**
 * Finds out when the journals of a lost disk have been copied again. Nobody records which those
 * were, so it asks each neighbour that runs until that one has nothing left to send.
 */
final class JournalRefill {
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(200);

  private final JournalReplicator.Fleet fleet;
  private final Consumer<ServerId> ask;
  private final Clock.Timer timer;
  private final Set<ServerId> finished = new HashSet<>();

  /** Only a server that is monitored is ever suspected. */
  private List<ServerId> monitored = List.of();

  private Runnable listener = () -> {};
  private boolean hasBegun;
  private boolean isDone;

  JournalRefill(JournalReplicator.Fleet fleet, Consumer<ServerId> ask, Clock clock) {
    this.fleet = fleet;
    this.ask = ask;
    this.timer = clock.timer(this::step);
  }

  /** Begins to ask at the first call. */
  boolean isDone(Runnable onDone) {
    listener = onDone;
    if (!hasBegun) {
      hasBegun = true;
      timer.setWithin(0);
    }
    return isDone;
  }

  void onFinished(ServerId neighbour) {
    if (hasBegun && !isDone && finished.add(neighbour)) {
      timer.setWithin(0);
    }
  }

  private void step() {
    timer.setAfter(REPEAT_NANOS);
    if (fleet.isListedAsDown().getAsBoolean()) {
      return; // Nobody would think of sending it anything.
    }
    List<ServerId> unfinished =
        fleet.placement().get().candidates().stream()
            .map(ServerEntry::id)
            .filter(server -> !finished.contains(server))
            .toList();
    monitorOnly(unfinished);
    List<ServerId> awaited = unfinished.stream().filter(fleet.isSuspected().negate()).toList();
    awaited.forEach(ask);
    if (awaited.isEmpty()) {
      isDone = true;
      timer.cancel();
      monitorOnly(List.of());
      listener.run();
    }
  }

  private void monitorOnly(List<ServerId> servers) {
    servers.stream().filter(it -> !monitored.contains(it)).forEach(fleet.monitor());
    monitored.stream().filter(it -> !servers.contains(it)).forEach(fleet.release());
    monitored = servers;
  }
}
