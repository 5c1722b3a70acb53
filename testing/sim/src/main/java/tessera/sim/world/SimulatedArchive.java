package tessera.sim.world;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tessera.archive.ArchiveFolder;

/** The archive's files on a {@link SimulatedDisk}. It outlives the processes that use it. */
public final class SimulatedArchive {
  /** Chooses the reads that fail. A question for a file's size is a read of no bytes. */
  public interface ReadErrors {
    ReadErrors NONE = (name, offset, length) -> false;
    ReadErrors ALL = (name, offset, length) -> true;

    boolean hit(String name, long offset, int length);
  }

  /** Ends the work that a power loss interrupts. */
  private static final class PowerLoss extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A file's bytes never change, so images share them. */
  private final TreeMap<String, byte[]> files = new TreeMap<>();

  private final LongSupplier freeBytes;
  private final LongSupplier totalBytes;
  private long allowedBytes = ArchiveFolder.Space.NO_SHARE;
  private long usedBytes;
  private boolean reportsNoFreeSpace;
  private long changesBeforePowerLoss = Long.MAX_VALUE;
  private long quotaBytes = Long.MAX_VALUE;
  private boolean isUnwritable;
  private boolean failsNextFolderSync;
  private boolean isUnavailable;
  private ReadErrors readErrors = ReadErrors.NONE;

  SimulatedArchive(LongSupplier freeBytes, LongSupplier totalBytes) {
    this.freeBytes = freeBytes;
    this.totalBytes = totalBytes;
  }

  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** Gives the archive a share of at most half of the disk. It otherwise has none. */
  public void allow(long bytes) {
    allowedBytes = bytes;
  }

  /** Makes the disk's figures show no free space, although writes still succeed. */
  public void reportNoFreeSpace(boolean reportsNone) {
    reportsNoFreeSpace = reportsNone;
  }

  /** Refuses writes beyond this size of the archive, without any sign in the disk's figures. */
  public void setQuota(long bytes) {
    quotaBytes = bytes;
  }

  /** Sets whether no file can be made, as on a disk without a free inode. */
  public void setUnwritable(boolean isUnwritable) {
    this.isUnwritable = isUnwritable;
  }

  /** Has the next file take its name, and then report an error. */
  public void failNextFolderSync() {
    failsNextFolderSync = true;
  }

  /** Sets whether no file can be opened, as in a process without a free descriptor. */
  public void setUnavailable(boolean isUnavailable) {
    this.isUnavailable = isUnavailable;
  }

  /** Makes reads fail from now on. No byte changes. */
  public void setReadErrors(ReadErrors errors) {
    readErrors = errors;
  }

  private void requireReadable(String name, long offset, int length) throws IOException {
    if (readErrors.hit(name, offset, length)) {
      throw new IOException("Input/output error");
    }
  }

  /** Flips a bit of the file, cuts it short or removes it. */
  public void damage(String name, RandomGenerator random) {
    byte[] bytes = files.getOrDefault(name, new byte[0]).clone();
    int kind = random.nextInt(4);
    if (kind == 0 || bytes.length == 0) {
      remove(name);
    } else if (kind == 1) {
      put(name, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
    } else {
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      put(name, bytes);
    }
  }

  public Map<String, byte[]> image() {
    return new TreeMap<>(files);
  }

  public void restore(Map<String, byte[]> image) {
    names().forEach(this::remove);
    image.forEach(this::put);
  }

  /** Does the work up to a point at which the power fails. */
  void interrupt(Runnable work, RandomGenerator random) {
    changesBeforePowerLoss = random.nextInt(4);
    try {
      work.run();
    } catch (PowerLoss expected) {
      // The process is gone, so nothing else needs to be undone.
    }
    changesBeforePowerLoss = Long.MAX_VALUE;
  }

  private void put(String name, byte[] bytes) {
    remove(name);
    files.put(name, bytes);
    usedBytes += bytes.length;
  }

  public void remove(String name) {
    if (changesBeforePowerLoss-- <= 0) {
      throw new PowerLoss();
    }
    byte[] former = files.remove(name);
    usedBytes -= former == null ? 0 : former.length;
  }

  private void requireAvailable() throws IOException {
    if (isUnavailable) {
      throw new IOException("Too many open files");
    }
  }

  /** Opens the folder for one process, whose thread for it is {@code worker}. */
  ArchiveFolder open(BiConsumer<Runnable, Runnable> worker) {
    return new ArchiveFolder() {
      @Override
      public void run(Runnable work, Runnable done) {
        worker.accept(work, done);
      }

      @Override
      public List<String> list() throws IOException {
        requireAvailable();
        return names();
      }

      @Override
      public long sizeOf(String name) throws IOException {
        requireReadable(name, 0, 0);
        return files.getOrDefault(name, new byte[0]).length;
      }

      @Override
      public byte[] read(String name, long offset, int length) throws IOException {
        requireAvailable();
        requireReadable(name, offset, length);
        byte[] file = files.getOrDefault(name, new byte[0]);
        int start = (int) Math.min(offset, file.length);
        return Arrays.copyOfRange(file, start, start + length);
      }

      @Override
      public NewFile create(String name) throws IOException {
        requireAvailable();
        if (isUnwritable) {
          throw new IOException("No space left on device");
        }
        return new UnfinishedFile(name);
      }

      @Override
      public void delete(String name) {
        remove(name);
      }

      @Override
      public Space space() {
        long total = totalBytes.getAsLong();
        return new Space(
            allowedBytes == Space.NO_SHARE ? allowedBytes : Math.min(allowedBytes, total / 2),
            reportsNoFreeSpace ? 0 : freeBytes.getAsLong(),
            total);
      }
    };
  }

  private final class UnfinishedFile implements ArchiveFolder.NewFile {
    private final String name;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();

    UnfinishedFile(String name) {
      this.name = name;
    }

    @Override
    public void append(byte[] bytes, int length) throws IOException {
      if ((long) content.size() + length
          > Math.min(freeBytes.getAsLong(), quotaBytes - usedBytes)) {
        throw new ArchiveFolder.NoRoomException("No space left on device");
      }
      content.write(bytes, 0, length);
    }

    @Override
    public void commit() throws IOException {
      put(name, content.toByteArray());
      if (failsNextFolderSync) {
        failsNextFolderSync = false;
        throw new IOException("the folder cannot be synced");
      }
    }

    @Override
    public void abandon() {}
  }
}
