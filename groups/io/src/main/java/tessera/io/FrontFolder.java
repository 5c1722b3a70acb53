package tessera.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.log.FrontLog;
import tessera.log.LogSettings;
import tessera.runtime.Disk;
import tessera.runtime.Front;

/**
 * A server's {@link FrontLog} on real files, which the threads of all its logs share.
 *
 * <p>The files are the two segments of a {@link FileDisk}, and so have every guard that a log's
 * files have. That disk's writer goes from one write to the next without waking another thread. The
 * lock is never held during IO, so a stalled disk stalls no heartbeat. No log's own thread may
 * begin a write, since even an asynchronous one blocks on a frozen file system.
 */
public final class FrontFolder implements AutoCloseable {
  /** The name of the thread that writes it. */
  public static final String WRITER = "log-writer-f";

  static final String NAME = "front";

  private final Object lock = new Object();
  private final FileDisk files;
  private final FrontLog log;

  /** What the thread that holds the lock has left to do without it. */
  private List<Runnable> afterUnlock = new ArrayList<>();

  /**
   * Opens the front log of a data folder, creating its subfolder if necessary.
   *
   * @param declaredUnitBytes as for {@link WriteUnit#of}
   * @param settings those of a log that has the server to itself
   * @param fatal is called once, on any thread, if the disk fails
   */
  public FrontFolder(Path data, int declaredUnitBytes, LogSettings settings, Consumer<String> fatal)
      throws IOException {
    files = FileDisk.open(data.resolve(NAME), declaredUnitBytes, this::complete, fatal);
    synchronized (lock) {
      log = new FrontLog(files, settings, new SecureRandom(), new ThreadWriter());
    }
  }

  /** Returns the front log's folder for a log in the data folder, or in a subfolder of it. */
  static Path of(Path logFolder) throws IOException {
    Path above = logFolder.toAbsolutePath().resolve("..").normalize();
    boolean isLane = !CarefulFiles.isFolder(logFolder.resolve(NAME)) && LockedFolder.isLogs(above);
    return (isLane ? above : logFolder).resolve(NAME);
  }

  private void complete(Runnable completion) {
    List<Runnable> rest;
    synchronized (lock) {
      completion.run();
      rest = takeAfterUnlock();
    }
    rest.forEach(Runnable::run);
  }

  private List<Runnable> takeAfterUnlock() {
    if (afterUnlock.isEmpty()) {
      return List.of();
    }
    List<Runnable> rest = afterUnlock;
    afterUnlock = new ArrayList<>();
    return rest;
  }

  /** Rests on the writer's thread, which has nothing else to do meanwhile. */
  private final class ThreadWriter implements FrontLog.Writer {
    @Override
    public long nanos() {
      return System.nanoTime();
    }

    @Override
    public void write(long file, int offset, byte[] buffer, int length, Runnable synced) {
      // The writer may take its waker's core, and the other logs would then wait for the lock.
      afterUnlock.add(() -> files.writeFrom(file, offset, buffer, length, synced));
    }

    @Override
    public void after(long nanos, Runnable action) {
      long endNanos = nanos() + nanos;
      afterUnlock.add(
          () -> {
            while (endNanos - nanos() > 0) {
              LockSupport.parkNanos(endNanos - nanos());
            }
            complete(action);
          });
    }
  }

  /**
   * Adds a log. All must be added before any is recovered.
   *
   * @param disk gives the log's own disk, once the log is recovered
   */
  Front addLane(Supplier<FileDisk> disk) {
    synchronized (lock) {
      return new Locked(log.addLane(task -> afterUnlock.add(() -> disk.get().afterCheck(task))));
    }
  }

  private final class Locked implements Front {
    private final Front lane;

    Locked(Front lane) {
      this.lane = lane;
    }

    @Override
    public Disk files() {
      return files;
    }

    @Override
    public void onSynced(Listener listener) {
      synchronized (lock) {
        lane.onSynced(listener);
      }
    }

    @Override
    public long hold() {
      synchronized (lock) {
        return lane.hold();
      }
    }

    @Override
    public void releaseBefore(long serial) {
      synchronized (lock) {
        lane.releaseBefore(serial);
      }
    }

    @Override
    public void releaseAll() {
      complete(lane::releaseAll);
    }

    @Override
    public long add(int length, int changes, Consumer<ByteBuffer> source) {
      long serial;
      List<Runnable> rest;
      synchronized (lock) {
        serial = lane.add(length, changes, source);
        rest = takeAfterUnlock();
      }
      rest.forEach(Runnable::run);
      return serial;
    }
  }

  @Override
  public void close() {
    files.close();
  }
}
