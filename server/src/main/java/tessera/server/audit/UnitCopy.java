package tessera.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.io.FileSync;

/**
 * Protects synced records from the next write. A loss of power may destroy every unit of the device
 * that a write touches, and the audit log's files are not padded. So the other bytes of a write's
 * first and last unit are synced to a file of their own first, and a start puts them back.
 *
 * <p>One write is under way at a time, so one copy serves all files. Every method blocks.
 */
final class UnitCopy {
  /** A checksum and a length. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** This holds the header, a file's name, and two offsets and lengths. */
  private static final int OVERHEAD_BYTES = 512;

  private final Path path;
  private final int unitBytes;
  private final FileSync sync;

  UnitCopy(Path path, int unitBytes, FileSync sync) {
    this.path = path;
    this.unitBytes = unitBytes;
    this.sync = sync;
  }

  /** Takes the room for any copy, so that a full disk has it. The caller syncs the folder. */
  void allocate() throws IOException {
    try (var file = FileChannel.open(path, CREATE, WRITE)) {
      long lacking = 2L * unitBytes + OVERHEAD_BYTES - file.size();
      if (lacking > 0) {
        put(file, path, file.size(), new byte[(int) lacking]);
      }
    }
  }

  /** Writes to the open file that has this path, and syncs it. */
  void write(FileChannel file, Path target, long offset, byte[] bytes) throws IOException {
    tryToSave(target, offset, offset + bytes.length);
    put(file, target, offset, bytes);
    discard();
  }

  /** Shortens the file, which rewrites its last unit. */
  void truncate(FileChannel file, Path target, long length) throws IOException {
    tryToSave(target, length, file.size());
    sync.force(file.truncate(length), target, true);
    discard();
  }

  /** A write must not wait for its copy, which only a loss of power at this moment would need. */
  private void tryToSave(Path target, long from, long to) {
    try {
      save(target, from, to);
    } catch (IOException e) {
      LoggerFactory.getLogger("Audit").debug("{} is written without a copy", target, e);
    }
  }

  private void save(Path target, long from, long to) throws IOException {
    var out = new Encoder().string(String.valueOf(target.getFileName()));
    long start = from - from % unitBytes;
    out.number(start).bytes(read(target, start, (int) (from - start)));
    out.number(to).bytes(read(target, to, Math.floorMod(-to, unitBytes)));
    byte[] body = out.toBytes();
    var copy = ByteBuffer.allocate(HEADER_BYTES + body.length);
    try (var file = FileChannel.open(path, WRITE)) {
      put(file, path, 0, copy.putInt(checksumOf(body)).putInt(body.length).put(body).array());
    }
  }

  /** A build without this class may change the files, and must not leave the copy out of date. */
  private void discard() {
    try (var file = FileChannel.open(path, WRITE)) {
      file.write(ByteBuffer.allocate(HEADER_BYTES), 0);
    } catch (IOException e) {
      LoggerFactory.getLogger("Audit").debug("{} stays until the next write", path, e);
    }
  }

  /**
   * Puts back what the last process's unfinished write has destroyed. Call it before any write.
   *
   * @param locate gives the path of the file with a name
   */
  void repair(Function<String, Path> locate) throws IOException {
    var header = ByteBuffer.wrap(Arrays.copyOf(read(path, 0, HEADER_BYTES), HEADER_BYTES));
    int checksum = header.getInt();
    int length = header.getInt();
    if (length <= 0 || length > Files.size(path)) {
      return;
    }
    byte[] body = read(path, HEADER_BYTES, length);
    if (checksum == checksumOf(body)) { // Otherwise the write had not begun.
      var in = new Decoder(body);
      Path target = locate.apply(in.string());
      putBack(target, in.number(), in.bytes());
      putBack(target, in.number(), in.bytes());
      discard();
    }
  }

  private void putBack(Path target, long offset, byte[] bytes) throws IOException {
    if (Files.exists(target) && Files.size(target) >= offset && !has(target, offset, bytes)) {
      try (var file = FileChannel.open(target, WRITE)) {
        put(file, target, offset, bytes);
      }
    }
  }

  private static boolean has(Path target, long offset, byte[] bytes) {
    try {
      return Arrays.equals(read(target, offset, bytes.length), bytes);
    } catch (IOException torn) {
      return false;
    }
  }

  /** Returns fewer bytes if the file ends before them, or does not exist. */
  private static byte[] read(Path path, long offset, int length) throws IOException {
    var bytes = ByteBuffer.allocate(length);
    try (var file = FileChannel.open(path, READ)) {
      for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
        count = file.read(bytes, offset + bytes.position());
      }
      return Arrays.copyOf(bytes.array(), bytes.position());
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }

  private void put(FileChannel file, Path target, long offset, byte[] bytes) throws IOException {
    for (var rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      file.write(rest, offset + rest.position());
    }
    sync.force(file, target, false);
  }

  private static int checksumOf(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
