package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.control.fleet.CreateBoardHandler.MIN_REPLICAS;

import java.util.List;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/**
 * Grows a directory that was founded on one seed as soon as the cluster has enough servers for a
 * board. A sole member needs an operator after each reboot, since nobody could contradict its disk.
 *
 * <p>Only a process that started without a cluster may run this. Any other may be on an old disk,
 * and a directory that had grown from that could not be told from the real one.
 */
public final class SoleSeedGrowth implements DirectoryMirror.Listener {
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock.Timer timer;

  public SoleSeedGrowth(
      ServerId self, DirectoryMirror mirror, DirectoryClient directory, Clock clock) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.timer = clock.timer(this::grow);
  }

  @Override
  public void onAdvanced(Event event) {
    if (isDue()) {
      timer.setWithin(0);
    }
  }

  private boolean isDue() {
    BoardEntry own = mirror.directory().boardOf(DirectoryApp.GROUP);
    return own != null
        && own.replicas() == 1
        && own.roster().contains(self)
        && mirror.directory().positions().stream()
                .filter(FleetPosition::isActive)
                .filter(server -> !server.isDown())
                .count()
            >= MIN_REPLICAS;
  }

  private void grow() {
    if (isDue()) {
      directory.submit(
          new DirectoryChange.Resize(DirectoryApp.NAME, MIN_REPLICAS, List.of()), unused -> {});
      timer.setAfter(RETRY_NANOS);
    }
  }
}
