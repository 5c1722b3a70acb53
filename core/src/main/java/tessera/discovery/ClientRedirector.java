package tessera.discovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.runtime.Clock;

/**
 * Decides when a server that is far behind refuses an edit and names another server. The answer to
 * a forwarded edit would return through the same congested input, so that is quicker for a client
 * that can move. Those have all moved after a short while, and the others' edits are forwarded.
 *
 * <p>Nothing is refused while another server is stopping, slow or being drained. Its clients or its
 * boards are then what this server has been given, and they were promised that no edit fails.
 */
final class ClientRedirector {
  private static final long REFUSING_NANOS = SECONDS.toNanos(2);

  /** A server that has kept up for this long may send its clients elsewhere again. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(5);

  private final DirectoryMirror mirror;
  private final Router router;
  private final Clock clock;
  private long refusingUntilNanos = Clock.NEVER;
  private long lastBehindNanos;

  ClientRedirector(DirectoryMirror mirror, Router router, Clock clock) {
    this.mirror = mirror;
    this.router = router;
    this.clock = clock;
  }

  /** Returns the server to which an edit's client is sent, or null if the edit is to be taken. */
  @Nullable ServerId targetFor(Route route) {
    ServerId target = router.redirectTargetFor(route);
    if (target == null) {
      if (clock.nanos() - lastBehindNanos > RECOVERY_NANOS) {
        refusingUntilNanos = Clock.NEVER;
      }
      return null;
    }
    lastBehindNanos = clock.nanos();
    refusingUntilNanos = Math.min(refusingUntilNanos, clock.nanos() + REFUSING_NANOS);
    return clock.nanos() < refusingUntilNanos
            && mirror.directory().positions().stream().noneMatch(this::isHandingOver)
        ? target
        : null;
  }

  private boolean isHandingOver(FleetPosition server) {
    return server.lanes().stream().anyMatch(router::isSlowPeer)
        || (server.duty() != FleetPosition.Duty.ACTIVE
            && mirror.directory().replicasOn(server.id()) > 0);
  }
}
