package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import tessera.runtime.BootMark;

/**
 * A {@link BootMark} in a locked file on a tmpfs, which is named for the log's folder. The file is
 * mapped, so setting the mark takes no system call and cannot fail.
 *
 * <p>A mark that was restored from a copy would speak for an old disk. So the mark is sealed with
 * its file's time of change, which the kernel renews at any other program's write and lets nobody
 * set. A mark with a broken seal counts as blank.
 */
final class MappedBootMark implements BootMark, Closeable {
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int WRITER = 0;
  private static final int BATCH = Long.BYTES;
  private static final int SEAL = 2 * Long.BYTES;
  private static final int BYTES = 3 * Long.BYTES;

  private final FileChannel file;
  private final ByteBuffer memory;
  private final FolderPlace place;

  private MappedBootMark(FileChannel file, FolderPlace place) throws IOException {
    this.place = place;
    this.file = file;
    this.memory = file.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
  }

  /**
   * Opens or creates the mark of a log's folder.
   *
   * @throws IOException unless the mark is in memory, and is this user's and this process's alone
   */
  static MappedBootMark open(Path tmpfs, Path folder) throws IOException {
    if (!Files.getFileStore(tmpfs).type().equals("tmpfs")) {
      throw new IOException(tmpfs + " is not a tmpfs");
    }
    Path path = pathOf(tmpfs, folder);
    var ownerOnly = PosixFilePermissions.fromString("rw-------");
    FileChannel file =
        FileChannel.open(
            path,
            Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(ownerOnly));
    try {
      if (!Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException(path + " belongs to another user");
      }
      if (file.tryLock() == null) {
        throw new IOException(path + " is in use by another server");
      }
      long size = file.size();
      if (size < BYTES) {
        // A full tmpfs must fail here, and not later.
        file.write(ByteBuffer.allocate((int) (BYTES - size)), size);
      }
      var mark = new MappedBootMark(file, FolderPlace.of(folder, path));
      long seal = sealOf(path);
      // A server of disk format 11 leaves a mark without a seal, which must outlast its upgrade.
      if (size != SEAL && mark.load(SEAL) != seal) {
        mark.set(0, 0);
      }
      mark.store(SEAL, seal);
      return mark;
    } catch (IOException | OverlappingFileLockException e) {
      file.close();
      throw new IOException(e.getMessage(), e);
    }
  }

  private static long sealOf(Path path) throws IOException {
    return ((FileTime) Files.getAttribute(path, "unix:ctime", NOFOLLOW_LINKS)).to(NANOSECONDS);
  }

  static Path pathOf(Path tmpfs, Path folder) throws IOException {
    byte[] name = folder.toRealPath().toString().getBytes(UTF_8);
    return tmpfs.resolve("tessera-" + UUID.nameUUIDFromBytes(name));
  }

  /** Returns a mark that knows only its place, for when the tmpfs cannot be used. */
  static BootMark standIn(Path tmpfs, Path folder) throws IOException {
    FolderPlace place = FolderPlace.of(folder, pathOf(tmpfs, folder));
    return BootMark.forgetful(place.exact(), place.byName());
  }

  @Override
  public long place() {
    return place.exact();
  }

  @Override
  public long placeByName() {
    return place.byName();
  }

  @Override
  public long writer() {
    return load(WRITER);
  }

  @Override
  public long batch() {
    return load(BATCH);
  }

  @Override
  public void set(long writer, long batch) {
    store(WRITER, writer);
    store(BATCH, batch);
  }

  private long load(int offset) {
    return (long) LONGS.getVolatile(memory, offset);
  }

  /** Reads first, because a page that is mapped in by a write renews the file's time of change. */
  private void store(int offset, long value) {
    if (load(offset) != value) {
      LONGS.setVolatile(memory, offset, value);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
