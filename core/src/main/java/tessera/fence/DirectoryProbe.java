package tessera.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/** Finds out whether this server's own directory works, at most about once a second. */
public final class DirectoryProbe {
  /** What a read barrier has shown. */
  public enum Health {
    SILENT,
    /** It answers, but has one member, which proves nothing: any stray server can do that. */
    ALONE,
    WORKS
  }

  /** This outlasts a view change, and the handshakes of a server that has just started. */
  static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  private static final long FRESH_NANOS = SECONDS.toNanos(1);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock clock;
  private final Clock.Timer retry;
  private final List<Consumer<Health>> waiting = new ArrayList<>();
  private Health health = Health.SILENT;
  private long cluster;
  private long freshUntilNanos;
  private long deadlineNanos;

  public DirectoryProbe(DirectoryMirror mirror, DirectoryClient directory, Clock clock) {
    this.mirror = mirror;
    this.directory = directory;
    this.clock = clock;
    this.retry = clock.timer(this::ask);
  }

  /** Calls back within {@link #PATIENCE_NANOS}, and possibly within this call. */
  public void check(Consumer<Health> then) {
    if (clock.nanos() < freshUntilNanos && cluster == mirror.directory().cluster()) {
      then.accept(health);
      return;
    }
    waiting.add(then);
    if (waiting.size() == 1) {
      deadlineNanos = clock.nanos() + PATIENCE_NANOS;
      ask();
    }
  }

  private void ask() {
    directory.catchUp(
        deadlineNanos,
        () -> conclude(mirror.directory().roster().size() > 1 ? Health.WORKS : Health.ALONE),
        refused -> {
          if (clock.nanos() + 2 * RETRY_NANOS < deadlineNanos) {
            retry.setAfter(RETRY_NANOS);
          } else {
            conclude(Health.SILENT);
          }
        });
  }

  private void conclude(Health found) {
    health = found;
    cluster = mirror.directory().cluster();
    freshUntilNanos = clock.nanos() + FRESH_NANOS;
    var due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(then -> then.accept(found));
  }
}
