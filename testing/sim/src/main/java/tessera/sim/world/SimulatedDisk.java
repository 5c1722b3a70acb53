package tessera.sim.world;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static tessera.base.Invariants.invariant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import tessera.archive.Archive;
import tessera.archive.ArchiveFolder;
import tessera.archive.ArchiveSettings;
import tessera.archive.SharedRoom;
import tessera.group.GroupNode;
import tessera.log.FrontLog;
import tessera.log.LogSettings;
import tessera.runtime.Disk;
import tessera.runtime.Front;
import tessera.runtime.LogImages;
import tessera.runtime.UnwritableDisk;

/**
 * An in-memory disk with the worst behaviour that the {@link Disk} contract allows. On request it
 * also injects faults that the contract forbids. It outlives the processes that use it.
 */
public final class SimulatedDisk implements Disk {
  /** Runs a completion on the server's thread, later. */
  public interface Scheduler {
    void after(long delayNanos, Runnable completion);
  }

  /** What the disk durably held at one moment. */
  public static final class Image {
    private final TreeMap<Long, File> files = new TreeMap<>();
    private final Map<Integer, byte[]> marks = new TreeMap<>();
    private final Map<String, byte[]> archive = new TreeMap<>();
    private final TreeMap<Long, File> deleted = new TreeMap<>();
    private final List<LogImages.Bounds> logImages = new ArrayList<>();
    private final Extent lastWrite;
    private final Set<Long> damaged;

    private Image(Map<Long, File> files, Extent lastWrite, Set<Long> damaged) {
      this.damaged = new TreeSet<>(damaged);
      files.forEach((number, file) -> this.files.put(number, file.copy()));
      this.lastWrite = lastWrite;
    }
  }

  private record Extent(long segment, int offset, int length) {
    static final Extent NONE = new Extent(-1, 0, 0);
  }

  /**
   * An operation in progress: how it completes, and what a power loss in the middle of it leaves.
   */
  private record Operation(Runnable finish, Runnable interrupt) {}

  private static final long TYPICAL_NANOS = 200_000;
  private static final int ONE_SLOW_IN = 50;
  private static final int SLOW_FACTOR = 20;

  /** A log with tiny segments gets smaller sectors, so that a segment still holds many batches. */
  private static final int FEWEST_SECTORS = 32;

  private final RandomGenerator random;
  private final Scheduler scheduler;
  private final int sectorBytes;
  private final SimulatedBootMark bootMark = new SimulatedBootMark();
  private final TreeMap<Long, File> files = new TreeMap<>();
  private final Map<Integer, byte[]> marks = new TreeMap<>();
  private final OperationQueue writes = new OperationQueue();
  private final OperationQueue directory = new OperationQueue();
  private final OperationQueue reads = new OperationQueue();
  private final OperationQueue archiveWork = new OperationQueue();
  private final List<OperationQueue> queues = List.of(writes, directory, reads, archiveWork);
  private final SimulatedArchive archive =
      new SimulatedArchive(this::freeBytes, () -> this.capacityBytes);
  private Extent lastWrite = Extent.NONE;

  /** The write that a power loss has interrupted, until another is synced. */
  private Extent tornWrite = Extent.NONE;

  private LongConsumer lossListener = segment -> {};
  private Front front = Front.NONE;
  private long crashes;
  private boolean stalled;
  private long extraNanos;
  private boolean full;
  private boolean alwaysGarbles;
  private int sectorsPerWrite = 1;
  private long capacityBytes = 1L << 40;

  /** The segments that a fault has changed, and that the log has not deleted since. */
  private final Set<Long> damaged = new TreeSet<>();

  private final Set<LogImages.Bounds> logImages = new LinkedHashSet<>();
  private final Set<LogImages.Bounds> givenUp = new LinkedHashSet<>();

  /** The segments that the log has deleted, and that one of its images includes. */
  private final TreeMap<Long, File> deleted = new TreeMap<>();

  public SimulatedDisk(RandomGenerator random, Scheduler scheduler, LogSettings log) {
    this.random = random;
    this.scheduler = scheduler;
    this.sectorBytes = Math.min(SECTOR_BYTES, log.segmentBytes() / FEWEST_SECTORS);
  }

  @Override
  public int sectorBytes() {
    return sectorBytes;
  }

  @Override
  public int writeUnitBytes() {
    return sectorsPerWrite * sectorBytes;
  }

  /** Makes this a device that writes, and so tears, several sectors at once. */
  public void writeAtOnce(int sectors) {
    sectorsPerWrite = sectors;
  }

  /** It belongs to the machine, so nothing that happens to the disk changes it. */
  @Override
  public SimulatedBootMark bootMark() {
    return bootMark;
  }

  /** Returns a process's front log, whose files are on this disk. */
  public FrontLog newFrontLog(LogSettings settings, RandomGenerator ofProcess, LongSupplier clock) {
    return new FrontLog(
        this,
        settings,
        ofProcess,
        new FrontLog.Writer() {
          @Override
          public long nanos() {
            return clock.getAsLong();
          }

          @Override
          public void write(long file, int offset, byte[] buffer, int length, Runnable synced) {
            writeFrom(file, offset, buffer, length, synced);
          }

          @Override
          public void after(long nanos, Runnable action) {
            afterUnlessCrashed(nanos, action);
          }
        });
  }

  /** Sets the front log that a log on this disk finds when it is next opened. */
  public void use(Front front) {
    this.front = front;
  }

  @Override
  public Front front() {
    return front;
  }

  @Override
  public List<Long> segments() {
    return new ArrayList<>(files.keySet());
  }

  @Override
  public int sizeOf(long segment) {
    return file(segment).size;
  }

  @Override
  public byte[] readNow(long segment, int offset, int length) {
    return file(segment).get(offset, length);
  }

  @Override
  public void create(long segment, int bytes, Consumer<Boolean> done) {
    create(segment, bytes, new byte[0], done);
  }

  @Override
  public void create(long segment, int bytes, byte[] trailer, Consumer<Boolean> done) {
    directory.add(
        () -> done.accept(allocate(segment, bytes, trailer)),
        maybe(() -> allocate(segment, bytes, trailer)));
  }

  private boolean allocate(long segment, int bytes, byte[] trailer) {
    invariant(!files.containsKey(segment), "a segment is created once");
    if (bytes > freeBytes()) {
      return false;
    }
    var file = new File(bytes + trailer.length, bytes);
    file.put(bytes, trailer, 0, trailer.length);
    files.put(segment, file);
    return true;
  }

  @Override
  public void write(long segment, int offset, byte[] bytes, Runnable synced) {
    File file = file(segment);
    write(segment, offset, bytes, synced, () -> tear(file, offset, bytes));
  }

  @Override
  public void writeFrom(
      long segment, int offset, byte[] buffer, int length, Mark mark, Runnable synced) {
    File file = file(segment);
    byte[] bytes = Arrays.copyOf(buffer, length);
    write(segment, offset, bytes, mark, synced, () -> tear(file, offset, bytes));
  }

  @Override
  public void writeInCopy(
      long segment, int offset, byte[] buffer, int length, Mark mark, Runnable synced) {
    File file = file(segment);
    byte[] bytes = Arrays.copyOf(buffer, length);
    write(segment, offset, bytes, mark, synced, maybe(() -> file.put(offset, bytes, 0, length)));
  }

  private void write(
      long segment, int offset, byte[] bytes, Mark mark, Runnable synced, Runnable tearBytes) {
    File file = file(segment);
    boolean isInFile = mark.offset() < file.size;
    Runnable marked =
        () -> {
          marks.put(mark.slot(), mark.bytes());
          if (isInFile) {
            putMark(file, mark.offset(), mark.bytes());
          }
          synced.run();
        };
    Runnable torn =
        () -> {
          tearBytes.run();
          if (isInFile) {
            tear(file, mark);
          }
          tearCopy(mark);
        };
    write(segment, offset, bytes, marked, torn);
  }

  private static void putMark(File file, int offset, byte[] bytes) {
    file.put(offset, bytes, 0, bytes.length);
    file.unreadable.remove(offset);
  }

  /** Keeps the old mark, the new one or neither, as the salted checksum in the mark decides. */
  private void tear(File file, Mark mark) {
    switch (fatesOf(mark) % 3) {
      case 0 -> putMark(file, mark.offset(), mark.bytes());
      case 1 -> putMark(file, mark.offset(), new byte[mark.bytes().length]);
      default -> {}
    }
  }

  private void tearCopy(Mark mark) {
    switch (fatesOf(mark) / 3) {
      case 0 -> marks.put(mark.slot(), mark.bytes());
      case 1 -> marks.remove(mark.slot());
      default -> {}
    }
  }

  private static int fatesOf(Mark mark) {
    return Math.floorMod(Arrays.hashCode(mark.bytes()), 3 * 3);
  }

  @Override
  public byte[] readMarkCopy(int slot) {
    return marks.getOrDefault(slot, new byte[0]);
  }

  /** Makes a slot unreadable in every segment and in the copy, until it is written again. */
  public void loseMark(int slot) {
    marks.remove(slot);
    files.forEach(
        (segment, file) -> {
          if (file.size > file.trailerStart) {
            spoilSector(segment, file.size - (MARK_SLOTS - slot) * sectorBytes);
          }
        });
  }

  private void write(long segment, int offset, byte[] bytes, Runnable synced, Runnable torn) {
    File file = file(segment);
    invariant(offset + bytes.length <= file.size, "a write stays inside its segment");
    file.written.set(offset, offset + bytes.length);
    for (int sector : List.copyOf(file.unreadable.subMap(offset, offset + bytes.length).keySet())) {
      invariant(sector + sectorBytes <= offset + bytes.length, "a bad sector is written whole");
      file.unreadable.remove(sector);
    }
    writes.add(
        () -> {
          file.put(offset, bytes, 0, bytes.length);
          file.syncedEnd = Math.max(file.syncedEnd, offset + bytes.length);
          lastWrite = new Extent(segment, offset, bytes.length);
          tornWrite = Extent.NONE;
          synced.run();
        },
        () -> {
          tornWrite = new Extent(segment, offset, bytes.length);
          torn.run();
        });
  }

  /**
   * Tears a write. It keeps nothing, everything or pieces, because a device writes sectors in any
   * order. It may also destroy the sectors that were being written.
   */
  private void tear(File file, int offset, byte[] bytes) {
    if (alwaysGarbles) {
      garbleSectors(file, offset, offset + bytes.length);
      return;
    }
    switch (random.nextInt(6)) {
      case 0 -> {}
      case 1 -> file.put(offset, bytes, 0, bytes.length);
      case 2 -> file.put(offset, bytes, 0, random.nextInt(bytes.length + 1));
      case 3, 4 -> {
        file.put(offset, bytes, 0, bytes.length);
        garbleSectors(file, offset, offset + bytes.length);
      }
      default -> {
        int piece = 1 + random.nextInt(1 + bytes.length / 2);
        for (int from = 0; from < bytes.length; from += piece) {
          if (random.nextBoolean()) {
            file.put(offset + from, bytes, from, Math.min(piece, bytes.length - from));
          }
        }
      }
    }
  }

  /** Fills most of the sectors that overlap the range with noise or zeros, from end to end. */
  private void garbleSectors(File file, int from, int to) {
    int unit = writeUnitBytes();
    for (int start = from - from % unit; start < to; start += unit) {
      if (alwaysGarbles || random.nextInt(4) > 0) {
        byte[] garbage = new byte[Math.min(unit, file.size - start)];
        if (random.nextBoolean()) {
          random.nextBytes(garbage);
        }
        file.put(start, garbage, 0, garbage.length);
      }
    }
  }

  @Override
  public void read(long segment, int offset, int length, Consumer<byte[]> done) {
    byte[] bytes = readNow(segment, offset, length);
    reads.add(() -> done.accept(bytes), () -> {});
  }

  @Override
  public void delete(long segment, Runnable done) {
    directory.add(
        () -> {
          unlink(segment);
          done.run();
        },
        maybe(() -> unlink(segment)));
  }

  private void unlink(long segment) {
    File file = files.remove(segment);
    if (file != null && isInLogImage(segment)) {
      deleted.put(segment, file);
    }
    damaged.remove(segment);
  }

  private boolean isInLogImage(long segment) {
    return logImages.stream().anyMatch(image -> image.includes(segment));
  }

  @Override
  public LogImages images() {
    return new LogImages() {
      @Override
      public List<Bounds> all() {
        return List.copyOf(logImages);
      }

      @Override
      public void add(Bounds image) {
        logImages.add(image);
      }

      @Override
      public Disk open(Bounds image) {
        var own = new TreeMap<>(deleted);
        own.putAll(files);
        own.keySet().removeIf(segment -> !image.includes(segment));
        return new SomeFiles(own, sectorBytes);
      }

      @Override
      public boolean isLastWriteGivenUp(Bounds image) {
        return givenUp.contains(image);
      }

      @Override
      public void remove(Bounds image) {
        givenUp.remove(image);
        logImages.remove(image);
        deleted.keySet().removeIf(segment -> !isInLogImage(segment));
      }
    };
  }

  private record SomeFiles(Map<Long, File> files, int sectorBytes) implements UnwritableDisk {
    @Override
    public List<Long> segments() {
      return List.copyOf(files.keySet());
    }

    @Override
    public int sizeOf(long segment) {
      return Objects.requireNonNull(files.get(segment)).size;
    }

    @Override
    public byte[] readNow(long segment, int offset, int length) {
      return Objects.requireNonNull(files.get(segment)).get(offset, length);
    }

    @Override
    public List<Integer> unreadableSectors(long segment) {
      return List.copyOf(Objects.requireNonNull(files.get(segment)).unreadable.keySet());
    }
  }

  /** Cuts the power: work under way is left half done, and its callbacks never run. */
  public void crash() {
    crashes++;
    lossListener = segment -> {};
    queues.forEach(OperationQueue::interrupt);
  }

  /** Runs an action of the disk's current process later. */
  public void afterUnlessCrashed(long nanos, Runnable action) {
    long crashesBefore = crashes;
    scheduler.after(
        nanos,
        () -> {
          if (crashes == crashesBefore) {
            action.run();
          }
        });
  }

  /** From now on, a power loss destroys every sector that the write under way touches. */
  public void garbleEveryTornWrite() {
    alwaysGarbles = true;
  }

  /**
   * Sets whether the disk is stalled. A stalled disk accepts operations and completes none. A crash
   * does not end the stall.
   */
  public void stall(boolean stalled) {
    this.stalled = stalled;
    queues.forEach(OperationQueue::start);
  }

  /** Stalls only writes and their syncs. */
  public void stallWrites(boolean stalled) {
    writes.isStalled = stalled;
    writes.start();
  }

  /** Sets whether reads fail. The archive gets the errors, and a running log's reads wait. */
  public void failReads(boolean fail) {
    archive.setReadErrors(
        fail ? SimulatedArchive.ReadErrors.ALL : SimulatedArchive.ReadErrors.NONE);
    reads.isStalled = fail;
    reads.start();
  }

  /** Stalls only the creation and deletion of segments. Writes and reads go on. */
  public void stallDirectory(boolean stalled) {
    directory.isStalled = stalled;
    directory.start();
  }

  /**
   * Sets whether the disk is full, as if other programs had used all its space. No segment can be
   * created on a full disk.
   */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Limits the size of all files. Unlike with {@link #setFull}, deleting one makes room. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Makes every operation take this much longer. */
  public void slowDown(long extraNanos) {
    this.extraNanos = extraNanos;
  }

  public SimulatedArchive archive() {
    return archive;
  }

  /** Opens the archive's folder for a process, which takes its callbacks through the inbox. */
  public ArchiveFolder openArchiveFolder(Consumer<Runnable> inbox) {
    return archive.open(
        (work, done) ->
            archiveWork.add(
                () -> {
                  work.run();
                  inbox.accept(done);
                },
                () -> archive.interrupt(work, random)));
  }

  /** Opens a process's archive. It has tiny packs if its log has tiny segments. */
  public Archive openArchive(GroupNode stack, Consumer<Runnable> inbox) {
    ArchiveSettings settings =
        sectorBytes < SECTOR_BYTES ? ArchiveSettings.small() : ArchiveSettings.forHeap(4L << 30);
    return new Archive(
        openArchiveFolder(inbox),
        new SharedRoom(),
        settings,
        stack.log(),
        stack.clock(),
        stack.random(),
        stack.metrics());
  }

  private long freeBytes() {
    return full ? 0 : Math.max(0, capacityBytes - usedBytes() - archive.usedBytes());
  }

  /** Returns the size of the segments without their trailers, which are next to nothing. */
  public long usedBytes() {
    long bytes = 0;
    for (File file : files.values()) {
      bytes += Math.min(file.size, file.trailerStart);
    }
    return bytes;
  }

  /**
   * Flips a bit of synced data that is followed by a later synced write, so recovery can detect
   * that the disk is damaged. The padding between writes is never chosen. Returns false if there is
   * no such data. See also {@link #flipBitInLastWrite()}.
   */
  public boolean flipBit() {
    long candidates = 0;
    for (long segment : files.keySet()) {
      candidates += verifiableBytes(segment).cardinality();
    }
    if (candidates == 0) {
      return false;
    }
    long chosen = random.nextLong(candidates);
    for (long segment : files.keySet()) {
      BitSet vouched = verifiableBytes(segment);
      if (chosen < vouched.cardinality()) {
        flipBit(segment, vouched.stream().skip(chosen).findFirst().orElseThrow());
        break;
      }
      chosen -= vouched.cardinality();
    }
    return true;
  }

  private BitSet verifiableBytes(long segment) {
    File file = file(segment);
    return file.written.get(0, segment == lastWrite.segment ? lastWrite.offset : file.syncedEnd);
  }

  /**
   * Flips a bit of the newest synced write, if any. Unless another write follows it, no recovery
   * can tell this from a torn tail, and the write is lost silently: count the disk as an old one.
   */
  public boolean flipBitInLastWrite() {
    if (!files.containsKey(lastWrite.segment)) {
      return false;
    }
    flipBit(lastWrite.segment, lastWrite.offset + random.nextInt(lastWrite.length));
    return true;
  }

  /** As {@link #flipBitInLastWrite()}, but within that text. False if the write lacks it. */
  public boolean flipBitInLastWrite(String text) {
    byte[] written = readNow(lastWrite.segment, lastWrite.offset, lastWrite.length);
    int at = new String(written, ISO_8859_1).indexOf(text);
    if (at >= 0) {
      flipBit(lastWrite.segment, lastWrite.offset + at + random.nextInt(text.length()));
    }
    return at >= 0;
  }

  /** Flips a bit of one chosen byte. */
  public void flipBit(long segment, int offset) {
    damaged.add(segment);
    byte[] one = readNow(segment, offset, 1);
    one[0] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    file(segment).put(offset, one, 0, 1);
  }

  /** Overwrites bytes with zeros, which stay readable. */
  public void blank(long segment, int offset, int length) {
    damaged.add(segment);
    file(segment).put(offset, new byte[length], 0, length);
  }

  /** Gives a segment the content that it had earlier, as a device that forgets writes would. */
  public void putBack(long segment, byte[] earlier) {
    damaged.add(segment);
    file(segment).put(0, earlier, 0, earlier.length);
  }

  /** Makes the sector with this byte unreadable, until all of it is written. */
  public void spoilSector(long segment, int offset) {
    damaged.add(segment);
    int start = offset - offset % sectorBytes;
    file(segment).unreadable.putIfAbsent(start, readNow(segment, start, sectorBytes));
    file(segment).put(start, new byte[sectorBytes], 0, sectorBytes);
  }

  /** Makes the sectors unreadable that lie between these fractions of those with batches. */
  public void spoilContent(double from, double to) {
    contentBetween(from, to).forEach(sector -> spoilSector(sector.segment(), sector.offset()));
  }

  /** Works like {@link #spoilContent}, but leaves zeros that can be read. */
  public void blankContent(double from, double to) {
    contentBetween(from, to).forEach(it -> blank(it.segment(), it.offset(), it.length()));
  }

  private List<Extent> contentBetween(double from, double to) {
    var used = new ArrayList<Extent>();
    files.forEach(
        (segment, file) -> {
          for (int at = 0; at < file.trailerStart; at += sectorBytes) {
            if (!Arrays.equals(file.get(at, sectorBytes), new byte[sectorBytes])) {
              used.add(new Extent(segment, at, sectorBytes));
            }
          }
        });
    return used.subList((int) Math.ceil(from * used.size()), (int) Math.ceil(to * used.size()));
  }

  /** Makes any one sector unreadable, whether or not it has been written. */
  public void spoilAnySector() {
    if (!files.isEmpty()) {
      long segment = segments().get(random.nextInt(files.size()));
      spoilSector(segment, random.nextInt(sizeOf(segment)));
    }
  }

  /** Makes sectors of the last write unreadable, whether it was torn or synced. */
  public void spoilLastWrite() {
    if (!spoilTornWrite()) {
      spoilLastSyncedWrite();
    }
  }

  public void spoilLastSyncedWrite() {
    spoilSome(lastWrite);
  }

  /** Makes sectors of the last write unreadable if it was torn, and returns whether it was. */
  public boolean spoilTornWrite() {
    spoilSome(tornWrite);
    return !tornWrite.equals(Extent.NONE);
  }

  private void spoilSome(Extent write) {
    if (files.containsKey(write.segment)) {
      int one = write.offset + random.nextInt(write.length);
      spoilSector(write.segment, one);
      for (int at = write.offset; at < write.offset + write.length; at += sectorBytes) {
        if (random.nextBoolean()) {
          spoilSector(write.segment, at);
        }
      }
    }
  }

  /** Does what the operator's command does to a stopped server's images. */
  public void giveUpLastWrites() {
    givenUp.addAll(logImages);
  }

  /** Gives each unreadable sector the content back that it had. */
  public void recoverSectors() {
    for (Map<Long, File> some : List.of(files, deleted)) {
      for (File file : some.values()) {
        file.unreadable.forEach((sector, bytes) -> file.put(sector, bytes, 0, bytes.length));
        file.unreadable.clear();
      }
    }
  }

  @Override
  public List<Integer> unreadableSectors(long segment) {
    return List.copyOf(file(segment).unreadable.keySet());
  }

  /** Removes a segment without the log's knowledge. */
  public void lose(long segment) {
    damaged.add(segment);
    files.remove(segment);
  }

  /** Shortens a segment without the log's knowledge. */
  public void truncate(long segment, int size) {
    damaged.add(segment);
    File file = file(segment);
    int cut = Math.max(0, file.size - size);
    file.put(size, new byte[cut], 0, cut);
    file.size = size;
    file.syncedEnd = Math.min(file.syncedEnd, size);
  }

  @Override
  public void onLoss(LongConsumer listener) {
    lossListener = listener;
  }

  /**
   * Destroys a segment from this offset on under a running log, as a clean-up job or an old copy of
   * the file would, and tells the log as a real disk does.
   */
  public void destroy(long segment, int offset) {
    int size = sizeOf(segment);
    truncate(segment, offset);
    file(segment).size = size;
    lossListener.accept(segment);
  }

  /** Whether any damage is still there. */
  public boolean isDamaged() {
    return !damaged.isEmpty();
  }

  /** Notes that nothing which was damaged will be read again. */
  void forgetDamage() {
    damaged.clear();
  }

  public Image image() {
    var image = new Image(files, lastWrite, damaged);
    image.marks.putAll(marks);
    image.logImages.addAll(logImages);
    deleted.forEach((number, file) -> image.deleted.put(number, file.copy()));
    image.archive.putAll(archive.image());
    return image;
  }

  /** Crashes the disk and rolls it back to the image. */
  public void restore(Image image) {
    wipe();
    image.files.forEach((number, file) -> files.put(number, file.copy()));
    marks.putAll(image.marks);
    logImages.addAll(image.logImages);
    image.deleted.forEach((number, file) -> deleted.put(number, file.copy()));
    archive.restore(image.archive);
    lastWrite = image.lastWrite;
    damaged.clear();
    damaged.addAll(image.damaged);
  }

  /** Crashes the disk and empties it. */
  public void wipe() {
    crash();
    files.clear();
    deleted.clear();
    logImages.clear();
    givenUp.clear();
    tornWrite = Extent.NONE;
    archive.restore(Map.of());
    marks.clear();
    damaged.clear();
    lastWrite = Extent.NONE;
  }

  private File file(long segment) {
    return Objects.requireNonNull(files.get(segment), "no such segment");
  }

  private Runnable maybe(Runnable effect) {
    return () -> {
      if (random.nextBoolean()) {
        effect.run();
      }
    };
  }

  /** Operations that are carried out one at a time. */
  private final class OperationQueue {
    private final ArrayDeque<Operation> queue = new ArrayDeque<>();
    private boolean busy;
    private boolean isStalled;

    void add(Runnable finish, Runnable interrupt) {
      queue.add(new Operation(finish, interrupt));
      start();
    }

    void start() {
      if (busy || stalled || isStalled || queue.isEmpty()) {
        return;
      }
      busy = true;
      long typical = random.nextInt(ONE_SLOW_IN) == 0 ? SLOW_FACTOR * TYPICAL_NANOS : TYPICAL_NANOS;
      afterUnlessCrashed(typical / 2 + random.nextLong(typical) + extraNanos, this::finish);
    }

    private void finish() {
      busy = false;
      if (!stalled) {
        queue.remove().finish.run();
        start();
      }
    }

    void interrupt() {
      if (!queue.isEmpty()) {
        queue.element().interrupt.run();
      }
      queue.clear();
      busy = false;
    }
  }

  /**
   * A segment's bytes. Pages of zeros take no memory, which matters in a large fleet because most
   * of a log of small writes is padding.
   */
  private static final class File {
    private static final int PAGE_BYTES = 256;
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    final int trailerStart;
    int size;
    int syncedEnd;
    final BitSet written = new BitSet();

    /** What each bad sector had. */
    final TreeMap<Integer, byte[]> unreadable = new TreeMap<>();

    private final Int2ObjectHashMap<byte[]> pages = new Int2ObjectHashMap<>();

    File(int size, int trailerStart) {
      this.trailerStart = trailerStart;
      this.size = size;
    }

    void put(int offset, byte[] source, int from, int length) {
      for (int done = 0; done < length; ) {
        int index = (offset + done) / PAGE_BYTES;
        int start = (offset + done) % PAGE_BYTES;
        int count = Math.min(length - done, PAGE_BYTES - start);
        byte[] page = pages.getOrDefault(index, ZEROS);
        if (!Arrays.equals(page, start, start + count, source, from + done, from + done + count)) {
          page = page.clone(); // Pages are shared, so they never change.
          System.arraycopy(source, from + done, page, start, count);
          pages.put(index, page);
        }
        done += count;
      }
    }

    byte[] get(int offset, int length) {
      byte[] bytes = new byte[length];
      for (int done = 0; done < length; ) {
        int start = (offset + done) % PAGE_BYTES;
        int count = Math.min(length - done, PAGE_BYTES - start);
        System.arraycopy(
            pages.getOrDefault((offset + done) / PAGE_BYTES, ZEROS), start, bytes, done, count);
        done += count;
      }
      return bytes;
    }

    File copy() {
      var copy = new File(size, trailerStart);
      copy.syncedEnd = syncedEnd;
      copy.written.or(written);
      copy.unreadable.putAll(unreadable);
      copy.pages.putAll(pages);
      return copy;
    }
  }
}
