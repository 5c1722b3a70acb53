package tessera.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import tessera.io.FileSync;

/**
 * A file that is allocated in advance, and takes what the journals cannot while the disk is full.
 * The log is allocated in advance too, so an action can take effect on such a disk.
 *
 * <p>It holds a sequence of pieces, each with a checksum, a length, a journal and an offset. They
 * are never erased, only overwritten: a journal's bytes never change, so an old piece is harmless.
 * Every method blocks, and one thread owns it.
 */
final class JournalReserve {
  static final int BYTES = 1 << 20;

  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  /** Bytes of a journal. */
  @SuppressWarnings("ArrayRecordComponent")
  record Piece(long journal, long offset, byte[] bytes) {}

  private final Path path;
  private final FileSync sync;
  private int usedBytes;

  JournalReserve(Path path, FileSync sync) {
    this.sync = sync;
    this.path = path;
  }

  /** Allocates whatever is missing of the file. */
  void allocate() throws IOException {
    try (var file = FileChannel.open(path, CREATE, WRITE)) {
      long size = file.size();
      if (size < BYTES) {
        write(file, ByteBuffer.allocate((int) (BYTES - size)), size);
      }
    }
  }

  /** Offers every sound piece in order. Those that are needed will not be overwritten. */
  void load(Predicate<Piece> isNeeded) throws IOException {
    var in = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    while (in.remaining() >= HEADER_BYTES) {
      int start = in.position();
      int checksum = in.getInt();
      int length = in.getInt();
      long journal = in.getLong();
      long offset = in.getLong();
      if (length <= 0 || length > in.remaining() || checksum != checksum(in, start, length)) {
        return;
      }
      var bytes = new byte[length];
      in.get(bytes);
      if (isNeeded.test(new Piece(journal, offset, bytes))) {
        usedBytes = in.position();
      }
    }
  }

  /** Adds and syncs a piece, unless more than {@code maxBytes} of the file would then be in use. */
  void add(Piece piece, int maxBytes) throws IOException {
    int length = piece.bytes().length;
    if (usedBytes + HEADER_BYTES + length > maxBytes) {
      throw new IOException(path + " is full");
    }
    var out = ByteBuffer.allocate(HEADER_BYTES + length).putInt(0).putInt(length);
    out.putLong(piece.journal()).putLong(piece.offset()).put(piece.bytes());
    try (var file = FileChannel.open(path, WRITE)) {
      write(file, out.putInt(0, checksum(out, 0, length)).flip(), usedBytes);
    }
    usedBytes += out.limit();
  }

  int usedBytes() {
    return usedBytes;
  }

  /** Notes that the journals' own files now have all the pieces. */
  void clear() {
    usedBytes = 0;
  }

  private void write(FileChannel file, ByteBuffer bytes, long at) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, at + bytes.position());
    }
    sync.force(file, path, false);
  }

  private static int checksum(ByteBuffer piece, int start, int length) {
    var checksum = new CRC32C();
    checksum.update(piece.slice(start + Integer.BYTES, HEADER_BYTES - Integer.BYTES + length));
    return (int) checksum.getValue();
  }
}
