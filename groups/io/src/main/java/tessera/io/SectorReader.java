package tessera.io;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static tessera.runtime.Disk.MARK_SLOTS;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one file of the log, and tells a bad sector from storage that fails for a while. Both give
 * the same error. But a bad sector is one server's loss, which its peers repair, while shared
 * storage fails on all of them together and loses nothing.
 *
 * <p>The page cache fails at up to hundreds of sectors for one bad one, so a failed read is
 * repeated past it. A sector counts as bad only if it fails every try for ten seconds, although the
 * device gives another sector of its file past the page cache. A large area must stay the same for
 * over a minute. Any other failure is thrown after ten seconds. Even a bad sector may recover,
 * which {@link tessera.runtime.LogImages} allows for. Any thread may read.
 */
final class SectorReader {
  private static final Logger LOG = LoggerFactory.getLogger(SectorReader.class);

  /** The JDK keeps a native buffer as large as a thread's largest read. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** A power loss can spoil the sectors of the largest batch, and those of its marks. */
  private static final int FEW_SECTORS = 260;

  /** The pauses between the tries double from the first to the last. */
  private static final long FIRST_PAUSE_MILLIS = 10;

  private static final long LAST_PAUSE_MILLIS = 5_120;
  private static final long LAST_PAUSE_FOR_AREA_MILLIS = 8 * LAST_PAUSE_MILLIS;

  /** A file, its device, and the passing of time there. */
  interface Source {
    /** Works like {@link FileChannel#read(ByteBuffer, long)}. */
    int read(ByteBuffer target, long position) throws IOException;

    /** Works like {@link #read}, and asks the device itself. */
    default int readPastCache(Path path, ByteBuffer target, long position) throws IOException {
      return DirectFile.readSector(path, target, position);
    }

    /** Returns whether the device fails at a sector that the page cache may have. */
    default boolean failsPastCache(Path path, int sector) {
      return DirectFile.failsAt(path, sector);
    }

    default boolean canReadPastCache(Path path) {
      return DirectFile.isPossible(path);
    }

    default void pause(long millis) throws InterruptedIOException {
      try {
        MILLISECONDS.sleep(millis);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }

  /** Carries out the reads of open files. */
  interface Device {
    Source open(Path path, FileChannel channel);
  }

  private interface SectorRead {
    byte[] at(int sector) throws IOException;
  }

  private final Path path;
  private final Source file;
  private final int size;

  /** The bad sectors that no read has succeeded on since. */
  private final Set<Integer> bad = new ConcurrentSkipListSet<>();

  private final Set<Integer> everBad = new ConcurrentSkipListSet<>();

  SectorReader(Path path, Source file, int size) {
    this.path = path;
    this.file = file;
    this.size = size;
  }

  /**
   * Returns zeros for bytes beyond the end of the file, and for those of {@link #badSectors}.
   *
   * @throws UnreadableFileException if anything else cannot be read
   */
  byte[] read(int offset, int length) throws IOException {
    return read(offset, length, this::readSector);
  }

  /** Takes every sector that fails for a bad one. That is for callers who destroy nothing. */
  byte[] readWithoutWaiting(int offset, int length) throws IOException {
    return read(offset, length, this::readSectorOrZeros);
  }

  private byte[] readSectorOrZeros(int sector) throws IOException {
    try {
      return readOnce(sector, SECTOR_BYTES);
    } catch (UnreadableFileException e) {
      everBad.add(sector);
      return new byte[SECTOR_BYTES];
    }
  }

  private byte[] read(int offset, int length, SectorRead afterError) throws IOException {
    try {
      return readOnce(offset, length);
    } catch (UnreadableFileException e) {
      var bytes = ByteBuffer.allocate(length);
      while (bytes.hasRemaining()) {
        int from = offset + bytes.position();
        int inSector = from % SECTOR_BYTES;
        int count = Math.min(SECTOR_BYTES - inSector, bytes.remaining());
        bytes.put(afterError.at(from - inSector), inSector, count);
      }
      return bytes.array();
    }
  }

  /** Works like {@link #read}, but fails at the first error. */
  byte[] readOnce(int offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    try {
      for (int done = 0, count = 0; count >= 0 && done < length; done += count) {
        var chunk = ByteBuffer.wrap(bytes, done, Math.min(CHUNK_BYTES, length - done));
        count = readAnyWay(chunk, (long) offset + done);
      }
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableFileException(path, e);
    }
    if (!bad.isEmpty()) {
      bad.removeIf(sector -> sector + SECTOR_BYTES > offset && sector < offset + length);
    }
    return bytes;
  }

  private int readAnyWay(ByteBuffer target, long position) throws IOException {
    int start = target.position();
    try {
      return file.read(target, position);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException cached) {
      try {
        int count = file.readPastCache(path, target.position(start), position);
        if (count > 0) {
          return count;
        }
      } catch (IOException direct) {
        cached.addSuppressed(direct);
      }
      throw cached;
    }
  }

  /** Returns the offsets of the sectors for which a read has given zeros, in ascending order. */
  List<Integer> badSectors() {
    return List.copyOf(everBad);
  }

  private byte[] readSector(int sector) throws IOException {
    while (true) {
      try {
        return readOnce(sector, SECTOR_BYTES);
      } catch (UnreadableFileException failure) {
        if (bad.contains(sector)) {
          return new byte[SECTOR_BYTES];
        }
        awaitVerdict(sector, failure);
      }
    }
  }

  /** Returns once the sector has been read, or counts as bad. */
  private void awaitVerdict(int sector, UnreadableFileException failure) throws IOException {
    List<Integer> suspects = failingSectors();
    int count = suspects.size();
    boolean isArea = count > fewSectors();
    boolean isOutage =
        isArea && ((long) count * SECTOR_BYTES >= size || !file.canReadPastCache(path));
    for (long millis = FIRST_PAUSE_MILLIS;
        millis <= (isArea && !isOutage ? LAST_PAUSE_FOR_AREA_MILLIS : LAST_PAUSE_MILLIS);
        millis *= 2) {
      file.pause(millis);
      if (canRead(sector, SECTOR_BYTES)) {
        return;
      }
      isOutage = isOutage || isRestOnlyCached(suspects);
      suspects = isOutage ? List.of() : stillFailing(suspects);
      isOutage |= isArea && suspects.size() < count;
    }
    if (isOutage || !suspects.contains(sector)) {
      throw failure;
    }
    LOG.warn("{} has {} bad sectors, from offset {} on", path, suspects.size(), suspects.get(0));
    everBad.addAll(suspects);
    bad.addAll(suspects);
  }

  /** Recovery can do without the marks, so all of their small file may be bad. */
  private int fewSectors() {
    return Math.min(FEW_SECTORS, Math.max(MARK_SLOTS, size / SECTOR_BYTES / 3));
  }

  private boolean isRestOnlyCached(List<Integer> suspects) {
    return IntStream.iterate(0, sector -> sector < size, sector -> sector + SECTOR_BYTES)
        .filter(sector -> Collections.binarySearch(suspects, sector) < 0)
        .limit(1)
        .anyMatch(sector -> file.failsPastCache(path, sector));
  }

  private List<Integer> failingSectors() throws IOException {
    var failing = new ArrayList<Integer>();
    for (int from = 0; from < size; from += CHUNK_BYTES) {
      int end = Math.min(size, from + CHUNK_BYTES);
      if (!canRead(from, end - from)) {
        for (int sector = from; sector < end; sector += SECTOR_BYTES) {
          if (!canRead(sector, SECTOR_BYTES)) {
            failing.add(sector);
          }
        }
      }
    }
    return failing;
  }

  private List<Integer> stillFailing(List<Integer> sectors) throws IOException {
    var failing = new ArrayList<Integer>();
    for (int sector : sectors) {
      if (!canRead(sector, SECTOR_BYTES)) {
        failing.add(sector);
      }
    }
    return failing;
  }

  private boolean canRead(int offset, int length) throws IOException {
    try {
      readOnce(offset, length);
      return true;
    } catch (UnreadableFileException e) {
      return false;
    }
  }
}
