package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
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
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import tessera.runtime.BootMark;

/**
 * A {@link BootMark} in a locked file on a tmpfs, which is named for the log's folder. The file is
 * mapped, so setting the mark takes no system call and cannot fail.
 */
final class MappedBootMark implements BootMark, Closeable {
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /** A container may lack the first, and a cloned machine may differ only in the second. */
  private static final List<Path> NAMES_OF_MACHINE =
      List.of(Path.of("/etc/machine-id"), Path.of("/proc/sys/kernel/hostname"));

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int WRITER = 0;
  private static final int BATCH = Long.BYTES;
  private static final int BYTES = 2 * Long.BYTES;

  private final FileChannel file;
  private final ByteBuffer memory;
  private final long place;

  private MappedBootMark(FileChannel file, long place) throws IOException {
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
      if (file.size() < BYTES) {
        file.write(ByteBuffer.allocate(BYTES), 0); // A full tmpfs must fail here, and not later.
      }
      return new MappedBootMark(file, placeOf(path));
    } catch (IOException | OverlappingFileLockException e) {
      file.close();
      throw new IOException(e.getMessage(), e);
    }
  }

  static Path pathOf(Path tmpfs, Path folder) throws IOException {
    byte[] name = folder.toRealPath().toString().getBytes(UTF_8);
    return tmpfs.resolve("tessera-" + UUID.nameUUIDFromBytes(name));
  }

  private static long placeOf(Path mark) throws IOException {
    var names = new ByteArrayOutputStream();
    for (Path name : NAMES_OF_MACHINE) {
      if (Files.isReadable(name)) {
        Files.copy(name, names);
      }
    }
    names.writeBytes(mark.toString().getBytes(UTF_8));
    return UUID.nameUUIDFromBytes(names.toByteArray()).getLeastSignificantBits(); // It is never 0.
  }

  @Override
  public long place() {
    return place;
  }

  @Override
  public long writer() {
    return (long) LONGS.getVolatile(memory, WRITER);
  }

  @Override
  public long batch() {
    return (long) LONGS.getVolatile(memory, BATCH);
  }

  @Override
  public void set(long writer, long batch) {
    LONGS.setVolatile(memory, WRITER, writer);
    LONGS.setVolatile(memory, BATCH, batch);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
