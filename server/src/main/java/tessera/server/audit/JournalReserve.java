package tessera.server.audit;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.io.GuardedFolder;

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
  private final UnitCopy unitCopy;
  private final String name;
  private final GuardedFolder files;
  private int usedBytes;

  /** The start of the file that may hold needed pieces, but could not be judged. */
  private int unjudgedBytes;

  JournalReserve(Path path, UnitCopy unitCopy) {
    this.unitCopy = unitCopy;
    this.path = path;
    this.name = String.valueOf(path.getFileName());
    this.files = new GuardedFolder(path.resolveSibling(""), name::equals);
  }

  Path path() {
    return path;
  }

  /** Allocates whatever is missing of the file. */
  void allocate() throws IOException {
    files.change(
        name,
        file -> {
          if (file.size() < BYTES) {
            unitCopy.write(file, path, file.size(), new byte[(int) (BYTES - file.size())]);
          }
        });
  }

  /** See {@link GuardedFolder#putBack()}. */
  boolean putBack() {
    return files.putBack();
  }

  /**
   * Offers every sound piece in order. Those that are needed will not be overwritten. Nor will
   * those that cannot be read, or whose journal cannot be, until a later call has judged them.
   */
  void load(LongPredicate isUnread, Predicate<Piece> isNeeded) throws IOException {
    unjudgedBytes = BYTES;
    int unjudged = 0;
    int end = 0;
    for (Piece piece; (piece = pieceAt(end)) != null; ) {
      end += HEADER_BYTES + piece.bytes().length;
      if (isUnread.test(piece.journal())) {
        unjudged = end;
      } else if (isNeeded.test(piece)) {
        usedBytes = Math.max(usedBytes, end);
      }
    }
    unjudgedBytes = unjudged;
  }

  boolean isJudged() {
    return unjudgedBytes == 0;
  }

  private @Nullable Piece pieceAt(int start) throws IOException {
    if (files.names().isEmpty()) {
      return null;
    }
    var header = ByteBuffer.wrap(files.read(name, start, HEADER_BYTES));
    int length = header.limit() < HEADER_BYTES ? 0 : header.getInt(Integer.BYTES);
    if (length <= 0 || length > BYTES) {
      return null;
    }
    var in = ByteBuffer.wrap(files.read(name, start, HEADER_BYTES + length));
    if (in.limit() < HEADER_BYTES + length || in.getInt() != checksum(in, 0, in.getInt())) {
      return null;
    }
    return new Piece(
        in.getLong(), in.getLong(), Arrays.copyOfRange(in.array(), HEADER_BYTES, in.limit()));
  }

  /** Adds and syncs a piece, unless more than {@code maxBytes} of the file would then be in use. */
  void add(Piece piece, int maxBytes) throws IOException {
    int length = piece.bytes().length;
    int start = Math.max(usedBytes, unjudgedBytes);
    if (start + HEADER_BYTES + length > maxBytes) {
      throw new IOException(path + " is full");
    }
    var out = ByteBuffer.allocate(HEADER_BYTES + length).putInt(0).putInt(length);
    out.putLong(piece.journal()).putLong(piece.offset()).put(piece.bytes());
    try (var file = FileChannel.open(path, WRITE)) {
      unitCopy.write(file, path, start, out.putInt(0, checksum(out, 0, length)).array());
    }
    usedBytes = start + out.limit();
  }

  int usedBytes() {
    return usedBytes;
  }

  /** Notes that the journals' own files now have all the pieces. */
  void clear() {
    usedBytes = 0;
  }

  private static int checksum(ByteBuffer piece, int start, int length) {
    var checksum = new CRC32C();
    checksum.update(piece.slice(start + Integer.BYTES, HEADER_BYTES - Integer.BYTES + length));
    return (int) checksum.getValue();
  }
}
