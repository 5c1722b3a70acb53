package tessera.log;

import static java.util.Objects.requireNonNull;
import static tessera.fuzz.Target.check;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.base.Metrics;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

/** An in-memory disk that holds a log of tiny segments. A target may change any of its bytes. */
final class MemoryDisk implements Disk {
  static final int SEGMENT_BYTES = 512;
  static final long SALT = new SplittableRandom(0).nextLong();

  private static final LogSettings SETTINGS =
      new LogSettings(SEGMENT_BYTES, SEGMENT_BYTES / 4, 1, 1 << 20, 1 << 20, 0, 0, 1);
  private static final int MAX_TURNS = 1_000;

  final TreeMap<Long, byte[]> files = new TreeMap<>();

  private final Queue<Runnable> callbacks = new ArrayDeque<>();

  MemoryDisk copy() {
    var copy = new MemoryDisk();
    files.forEach((segment, bytes) -> copy.files.put(segment, bytes.clone()));
    return copy;
  }

  /** Recovers the log, and gives it to {@code user}. Returns when all changes are synced. */
  void open(Consumer<Log> user) {
    var clock = new Clock();
    var log = SegmentedLog.recover(this, SETTINGS, clock, new SplittableRandom(0), new Metrics());
    user.accept(log);
    for (int turn = 0; turn == 0 || log.wantsFlush() || !callbacks.isEmpty(); turn++) {
      check(turn < MAX_TURNS, "the log comes to rest");
      for (int left = callbacks.size(); left > 0; left--) {
        callbacks.remove().run();
      }
      clock.runDueTimers();
      log.flush();
    }
  }

  private byte[] file(long segment) {
    return requireNonNull(files.get(segment), "only a segment that exists is used");
  }

  @Override
  public int sectorBytes() {
    return SEGMENT_BYTES / 32;
  }

  @Override
  public List<Long> segments() {
    return List.copyOf(files.keySet());
  }

  @Override
  public int sizeOf(long segment) {
    return file(segment).length;
  }

  @Override
  public byte[] readNow(long segment, int offset, int length) {
    return Arrays.copyOfRange(file(segment), offset, offset + length);
  }

  @Override
  public void create(long segment, int bytes, Consumer<Boolean> done) {
    boolean fits = bytes <= SEGMENT_BYTES;
    if (fits) {
      files.put(segment, new byte[bytes]);
    }
    callbacks.add(() -> done.accept(fits));
  }

  @Override
  public void write(long segment, int offset, byte[] bytes, Runnable synced) {
    System.arraycopy(bytes, 0, file(segment), offset, bytes.length);
    callbacks.add(synced);
  }

  @Override
  public void read(long segment, int offset, int length, Consumer<byte[]> done) {
    byte[] bytes = readNow(segment, offset, length);
    callbacks.add(() -> done.accept(bytes));
  }

  @Override
  public void delete(long segment, Runnable done) {
    files.remove(segment);
    callbacks.add(done);
  }
}
