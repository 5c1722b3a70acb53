package tessera.control.fleet;

import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.api.Event;
import tessera.base.ActiveFormat;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.runtime.Clock;

/**
 * Keeps this server's format and the directory's equal, by raising whichever is behind. The
 * directory is behind only if it has lost edits, and boards may then have entries of the later
 * format already.
 */
public final class FormatFollower implements DirectoryMirror.Listener {
  /** A peer often brings the news a moment before the mirror does. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  private final ActiveFormat format;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Clock.Timer timer;

  public FormatFollower(
      ActiveFormat format, DirectoryMirror mirror, DirectoryClient directory, Clock clock) {
    this.format = format;
    this.mirror = mirror;
    this.directory = directory;
    this.timer = clock.timer(this::remindDirectory);
    format.addListener(this::review);
  }

  @Override
  public void onAdvanced(Event event) {
    format.raiseTo(mirror.directory().format());
    review();
  }

  private void review() {
    if (isDirectoryBehind()) {
      timer.setWithin(PATIENCE_NANOS);
    }
  }

  private boolean isDirectoryBehind() {
    return mirror.directory().cluster() != 0 && mirror.directory().format() < format.number();
  }

  private void remindDirectory() {
    if (isDirectoryBehind()) {
      directory.submit(new DirectoryChange.RecordFormat(format.number()), outcome -> review());
    }
  }
}
