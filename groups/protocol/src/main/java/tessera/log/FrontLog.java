package tessera.log;

import static tessera.runtime.Front.NO_WRITE;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.runtime.Disk;
import tessera.runtime.Front;

/**
 * Makes the latest changes of all of a server's busy logs durable with one write and one sync. Each
 * log would need two syncs of its own, and now makes them only ten times a second.
 *
 * <p>The writes take turns in two small files, each of which is overwritten in a circle. A write is
 * begun only when the one before is synced, and so it is that one's mark ({@link FrontReplay}).
 * Nothing is overwritten that a log still holds.
 *
 * <p>No log depends on it for progress. While it is closed, full or stalled, they sync their own
 * segments ({@link FrontFeed}).
 *
 * <p>The logs may have threads of their own. Its owner then sees to it that only one call, whether
 * from a log or from the disk, runs at a time.
 */
public final class FrontLog {
  static final int FILES = 2;

  /** More than this goes to a log's own segments, so that it holds up no other log. */
  public static final int MAX_WRITE_BYTES = 512 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(FrontLog.class);

  /** It stands for what an earlier process has written. */
  private static final long ALL_WRITES = -1;

  /** Carries out the writes and the rests between them, apart from any log's turns. */
  public interface Writer {
    long nanos();

    /** Works like {@link Disk#writeFrom(long, int, byte[], int, Runnable)}. */
    void write(long file, int offset, byte[] buffer, int length, Runnable synced);

    /** Runs the action later. Only the completion of a write calls this. */
    void after(long nanos, Runnable action);
  }

  private enum State {
    /** Waits until no log holds anything. */
    CLOSED,
    /** Makes the files, and an empty write in each. */
    OPENING,
    OPEN,
    /** There was no room for the files. */
    GIVEN_UP
  }

  private final Disk files;
  private final LogSettings settings;
  private final Writer writer;
  private final int fileBytes;
  private final int maxWriteBytes;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Long> unfitFiles = new ArrayList<>();
  private final List<Long> missingFiles = new ArrayList<>();

  /** How far each file has been written, counting all its laps. */
  private final long[] ends = new long[FILES];

  /** Where the latest writes begin, counted like {@link #ends}, by their serial numbers. */
  private final long[] starts;

  private final long firstSerial;
  private ByteBuffer next = newBuffer();
  private ByteBuffer inFlight = newBuffer();
  private int nextChanges;
  private long nextSerial;
  private long syncedSerial;
  private long openAtSerial;
  private boolean isBusy;
  private State state = State.CLOSED;

  /**
   * Takes a disk of its own, and writes nothing until all the logs have released it.
   *
   * @param settings those of a log that has the server to itself
   */
  public FrontLog(Disk files, LogSettings settings, RandomGenerator random, Writer writer) {
    this.files = files;
    this.settings = settings;
    this.writer = writer;
    int unit = files.writeUnitBytes();
    this.fileBytes = Math.max(4, settings.segmentBytes() / FILES / unit) * unit;
    this.maxWriteBytes = maxWriteBytes(fileBytes, unit);
    this.starts = new long[FILES * (fileBytes / unit + 1)];
    this.firstSerial = random.nextLong(1, Long.MAX_VALUE / 2);
    this.nextSerial = firstSerial;
    for (long file = 0; file < FILES; file++) {
      if (!files.segments().contains(file)) {
        missingFiles.add(file);
      } else if (files.sizeOf(file) != fileBytes || !isReadable(file)) {
        unfitFiles.add(file);
        missingFiles.add(file);
      }
    }
    files.onLoss(file -> onLost());
  }

  /** A bad sector that is left may look to the next start like a last write that is hidden. */
  private boolean isReadable(long file) {
    try {
      files.readNow(file, 0, fileBytes);
      return files.unreadableSectors(file).isEmpty();
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  /** Adds a log. All must be added before any is recovered. */
  public Front addLane(Consumer<Runnable> itsThread) {
    var lane = new Lane(itsThread);
    lanes.add(lane);
    return lane;
  }

  private final class Lane implements Front {
    private final Consumer<Runnable> thread;
    private Listener listener = (serial, isCounted) -> {};
    private long heldFrom = ALL_WRITES;
    private long lastAddedTo;
    private long firstAwaited = Long.MAX_VALUE;

    Lane(Consumer<Runnable> thread) {
      this.thread = thread;
    }

    @Override
    public Disk files() {
      return files;
    }

    @Override
    public void onSynced(Listener listener) {
      this.listener = listener;
    }

    @Override
    public long hold() {
      if (state != State.OPEN) {
        return NO_WRITE;
      }
      if (heldFrom == NO_WRITE) {
        heldFrom = lastInBothFiles();
      }
      return lastInBothFiles();
    }

    @Override
    public void releaseBefore(long serial) {
      heldFrom = serial;
    }

    @Override
    public void releaseAll() {
      heldFrom = NO_WRITE;
      proceed();
    }

    @Override
    public long add(int length, int changes, Consumer<ByteBuffer> source) {
      if (state != State.OPEN || length > maxWriteBytes - next.position() || !hasRoomForNext()) {
        return NO_WRITE;
      }
      reserve(length);
      source.accept(next);
      nextChanges += changes;
      lastAddedTo = nextSerial;
      firstAwaited = Math.min(firstAwaited, lastAddedTo);
      proceed();
      return lastAddedTo;
    }

    /** Returns whether this log was waiting for the write. */
    boolean tell(long serial, boolean isCounted) {
      if (serial < firstAwaited) {
        return false;
      }
      firstAwaited = lastAddedTo > serial ? lastAddedTo : Long.MAX_VALUE;
      Listener told = listener;
      thread.accept(() -> told.onSynced(serial, isCounted));
      return true;
    }
  }

  /** Returns the first of the latest synced writes, of which each file has one. */
  private long lastInBothFiles() {
    return syncedSerial - (FILES - 1);
  }

  private boolean hasRoomForNext() {
    long oldest = lastInBothFiles();
    for (int i = 0; i < lanes.size(); i++) {
      long held = lanes.get(i).heldFrom;
      oldest = held == NO_WRITE ? oldest : Math.min(oldest, held);
    }
    long oldestInFile = oldest + Math.floorMod(nextSerial - oldest, FILES);
    return startOfNext() + maxWriteBytes - starts[slotOf(oldestInFile)] <= fileBytes;
  }

  private long startOfNext() {
    long end = ends[fileOf(nextSerial)];
    int left = fileBytes - (int) (end % fileBytes);
    return left < maxWriteBytes ? end + left : end;
  }

  private static int maxWriteBytes(int fileBytes, int unit) {
    return Math.min(MAX_WRITE_BYTES, fileBytes / unit / 4 * unit);
  }

  /** Tells recovery where {@link #startOfNext} was, after a write that ends at this offset. */
  static int startAfter(int end, int fileBytes, int unit) {
    int start = end + Math.floorMod(-end, unit);
    return fileBytes - start < maxWriteBytes(fileBytes, unit) ? 0 : start;
  }

  private static int fileOf(long serial) {
    return (int) (serial % FILES);
  }

  private int slotOf(long serial) {
    return (int) (serial % starts.length);
  }

  private void proceed() {
    if (isBusy) {
      return;
    }
    if (state == State.CLOSED && lanes.stream().allMatch(lane -> lane.heldFrom == NO_WRITE)) {
      state = State.OPENING;
      openAtSerial = nextSerial + FILES - 1;
    }
    if (state == State.OPENING && !missingFiles.isEmpty()) {
      makeFile(missingFiles.remove(0));
    } else if (state == State.OPENING || next.position() > FrontWrite.HEADER_BYTES) {
      write();
    }
  }

  private void makeFile(long file) {
    isBusy = true;
    if (unfitFiles.contains(file)) {
      files.delete(file, () -> {});
    }
    files.create(
        file,
        fileBytes,
        made -> {
          if (!made) {
            LOG.warn("The disk has no room for the front log; edits are slower until a restart");
            state = State.GIVEN_UP;
          }
          resume();
        });
  }

  @SuppressWarnings("ByteBufferBackingArray") // Both buffers are allocated here.
  private void write() {
    long serial = nextSerial;
    long start = startOfNext();
    int offset = (int) (start % fileBytes);
    FrontWrite.complete(next.array(), next.position(), serial, offset);
    // Whole sectors are written, which mends bad ones, and needs no read.
    int padding = Math.floorMod(-next.position(), files.sectorBytes());
    reserve(padding);
    int length = next.position() + padding;
    Arrays.fill(next.array(), next.position(), length, (byte) 0);
    starts[slotOf(serial)] = start;
    ends[fileOf(serial)] = start + length + Math.floorMod(-length, files.writeUnitBytes());
    long restEndNanos = writer.nanos() + settings.restNanosAfter(nextChanges);

    ByteBuffer free = inFlight;
    inFlight = next;
    next = free;
    clearNext();
    nextSerial++;
    isBusy = true;
    writer.write(
        fileOf(serial), offset, inFlight.array(), length, () -> onWritten(serial, restEndNanos));
  }

  private void onWritten(long serial, long restEndNanos) {
    if (state != State.CLOSED) {
      syncedSerial = serial;
      // This comes before any acknowledgement, so that an older copy of the files is found out.
      files.bootMark().set(firstSerial, serial);
      state = serial >= openAtSerial ? State.OPEN : State.OPENING;
      boolean isCounted = false;
      for (int i = 0; i < lanes.size(); i++) {
        isCounted |= lanes.get(i).tell(serial, !isCounted);
      }
    }
    long restNanos = restEndNanos - writer.nanos();
    if (restNanos > 0) {
      writer.after(restNanos, this::resume);
    } else {
      resume();
    }
  }

  private void resume() {
    isBusy = false;
    proceed();
  }

  /** Another program has destroyed writes. The logs still have them, and will sync them soon. */
  private void onLost() {
    if (state != State.GIVEN_UP) {
      state = State.CLOSED;
      clearNext();
      proceed();
    }
  }

  private void clearNext() {
    next.position(FrontWrite.HEADER_BYTES);
    nextChanges = 0;
  }

  private void reserve(int bytes) {
    if (next.remaining() < bytes) {
      int wanted = Math.max(next.position() + bytes, Math.min(2 * next.capacity(), maxWriteBytes));
      next = ByteBuffer.allocate(wanted).put(next.flip());
    }
  }

  private static ByteBuffer newBuffer() {
    return ByteBuffer.allocate(FrontWrite.HEADER_BYTES).position(FrontWrite.HEADER_BYTES);
  }
}
