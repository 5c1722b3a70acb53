package tessera.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tessera.log.FrontLog;

/**
 * Has the event loops themselves begin the front log's writes, and poll for their ends. That is for
 * loops with cores of their own, where a writer thread would have to wait for a busy core twice in
 * each write. See journal/decisions/front-log.md.
 *
 * <p>It handles only a write that goes well. Any other is repeated by the {@link FileDisk}, which
 * waits for room, mends files and reports losses. Beginning a write can block while the file system
 * is stalled, so after a slow or failed write the {@link FileDisk} has them all for a while.
 */
final class PolledWriter implements FrontLog.Writer, AutoCloseable {
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(100);
  private static final long BACK_OFF_NANOS = SECONDS.toNanos(10);
  private static final long EIO = -5;

  /** What is to be done next. The front log has one write or one rest at a time. */
  private sealed interface Step {}

  private record Write(long file, int offset, byte[] bytes, int length, Runnable synced)
      implements Step {}

  private record Begun(Write write, Target target, long sinceNanos) implements Step {}

  private record Rest(long endNanos, Runnable then) implements Step {}

  /** A file as the disk has it open, and as these writes have. */
  private record Target(SegmentFile file, AsyncWrite.File direct) {}

  private final FileDisk disk;
  private final Executor completions;
  private final AtomicBoolean isDriven = new AtomicBoolean();

  // These pass from thread to thread with the step.
  private final Map<Long, Target> targets = new HashMap<>();
  private Optional<AsyncWrite> async = Optional.empty();
  private long backOffEndNanos = System.nanoTime();
  private volatile @Nullable Step step;

  PolledWriter(FileDisk disk, Executor completions) {
    this.disk = disk;
    this.completions = completions;
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public void write(long file, int offset, byte[] bytes, int length, Runnable synced) {
    step = new Write(file, offset, bytes, length, synced);
  }

  @Override
  public void after(long nanos, Runnable then) {
    step = new Rest(System.nanoTime() + nanos, then);
  }

  /** Returns whether some loop must go on calling {@link #drive}. */
  boolean isBusy() {
    return step != null;
  }

  /** Takes the steps that are due, unless another loop is doing that. */
  void drive() {
    if (isBusy() && !isDriven.get() && isDriven.compareAndSet(false, true)) {
      try {
        while (takeStep()) {}
      } finally {
        isDriven.set(false);
      }
    }
  }

  private boolean takeStep() {
    Step next = step;
    if (next instanceof Write write) {
      begin(write);
    } else if (next instanceof Rest rest && System.nanoTime() - rest.endNanos() >= 0) {
      step = null;
      completions.execute(rest.then());
      return true;
    } else if (next instanceof Begun begun) {
      long result = async.orElseThrow().poll();
      if (result != AsyncWrite.UNDER_WAY) {
        step = null;
        end(begun, result);
        return true;
      }
    }
    return false;
  }

  private void begin(Write write) {
    long nanos = System.nanoTime();
    Target target = targets.get(write.file());
    if (target != null
        && !isBackingOff()
        && disk.isWorking()
        && target.direct().begin(write.offset(), write.bytes(), write.length())) {
      step = new Begun(write, target, nanos);
    } else {
      step = null;
      leaveToDisk(write);
    }
  }

  private void end(Begun begun, long result) {
    Write write = begun.write();
    backOffIfSlowSince(begun.sinceNanos());
    if (result == EIO) {
      disk.fail(new IOException("a write of the front log failed: Input/output error"));
    } else if (result == write.length() && begun.target().direct().isInPlace()) {
      begun.target().file().noteWrite(write.offset(), write.bytes(), write.length());
      completions.execute(write.synced());
    } else {
      backOff();
      leaveToDisk(write);
    }
  }

  private void leaveToDisk(Write write) {
    long sinceNanos = System.nanoTime();
    disk.writeAnd(
        write.file(),
        write.offset(),
        write.bytes(),
        write.length(),
        file -> {
          backOffIfSlowSince(sinceNanos);
          boolean isWanted = targets.containsKey(write.file()) || !isBackingOff();
          if (isWanted && !reopenIfReplaced(write.file(), file)) {
            backOff();
          }
        },
        write.synced());
  }

  private void backOffIfSlowSince(long sinceNanos) {
    if (System.nanoTime() - sinceNanos > SLOW_NANOS) {
      backOff();
    }
  }

  private void backOff() {
    backOffEndNanos = System.nanoTime() + BACK_OFF_NANOS;
  }

  private boolean isBackingOff() {
    return System.nanoTime() - backOffEndNanos < 0;
  }

  /** Runs on the disk's thread, which has just checked the file. Returns whether it is open. */
  private boolean reopenIfReplaced(long number, SegmentFile file) {
    Target old = targets.get(number);
    if (old != null && old.file().equals(file)) {
      return true;
    } else if (old != null) {
      targets.remove(number);
      old.direct().close();
    }
    async = async.or(() -> AsyncWrite.setUp(FrontLog.MAX_WRITE_BYTES));
    if (async.isPresent()) {
      AsyncWrite.File opened = async.get().open(file.path(), file.size());
      if (isKnownInPlace(file) && opened.isInPlace()) {
        targets.put(number, new Target(file, opened));
      } else {
        opened.close();
      }
    }
    return targets.containsKey(number);
  }

  private static boolean isKnownInPlace(SegmentFile file) {
    try {
      return file.isInPlace();
    } catch (IOException unknown) {
      return false;
    }
  }

  /** The disk must be closed, and no loop may be running. */
  @Override
  public void close() {
    async.ifPresent(AsyncWrite::close);
    targets.values().forEach(target -> target.direct().close());
  }
}
