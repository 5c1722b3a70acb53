package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.BooleanSupplier;
import tessera.base.Member;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/**
 * Tells the directory when this server's disk is full, so that it is given no replicas, and moves
 * to it are planned again. A full server is up and usually the lightest, so it would otherwise be
 * the first choice every time.
 */
public final class RoomReporter {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * How long the disk must have had room before that is reported. Giving up a move frees the very
   * room that the next one would fill, so the time doubles whenever the disk soon fills again.
   */
  private static final long FIRST_PROBATION_NANOS = SECONDS.toNanos(5);

  private static final long MAX_PROBATION_NANOS = HOURS.toNanos(1);

  private final Member self;
  private final BooleanSupplier isDiskFull;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock clock;
  private final Clock.Timer timer;
  private long probationNanos;
  private long lastFullNanos;

  /** Whether the disk is full or on probation. */
  private boolean lacksRoom;

  private boolean isReporting;

  public RoomReporter(
      Member self,
      BooleanSupplier isDiskFull,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Clock clock) {
    this.self = self;
    this.isDiskFull = isDiskFull;
    this.mirror = mirror;
    this.directory = directory;
    this.clock = clock;
    this.timer = clock.timer(this::poll);
  }

  public void start() {
    timer.setAfter(POLL_NANOS);
  }

  private void poll() {
    timer.setAfter(POLL_NANOS);
    assess();
    FleetPosition own = mirror.directory().position(self.server());
    if (!isReporting
        && own != null
        && own.server().member().equals(self)
        && own.hasRoomOn(self.server().lane()) == lacksRoom) {
      isReporting = true;
      directory.submit(
          new DirectoryChange.ReportRoom(self, !lacksRoom),
          outcome -> directory.afterMirroring(outcome, () -> isReporting = false));
    }
  }

  private void assess() {
    long sinceFullNanos = clock.nanos() - lastFullNanos;
    if (!isDiskFull.getAsBoolean()) {
      lacksRoom &= sinceFullNanos < probationNanos;
      return;
    }
    if (!lacksRoom) {
      probationNanos =
          sinceFullNanos > 2 * MAX_PROBATION_NANOS
              ? FIRST_PROBATION_NANOS
              : Math.max(FIRST_PROBATION_NANOS, Math.min(2 * probationNanos, MAX_PROBATION_NANOS));
    }
    lacksRoom = true;
    lastFullNanos = clock.nanos();
  }
}
