package tessera.server.audit;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.io.FileSync;
import tessera.server.audit.AuditLog.Cursor;
import tessera.server.audit.AuditLog.Page;

/**
 * The journals in a data folder, each in a file. While the disk is full, their ends are in the
 * {@link JournalReserve}. One thread owns them, and may block in any method.
 */
final class JournalFiles {
  private static final Logger LOG = LoggerFactory.getLogger("Audit");
  private static final String SUFFIX = ".audit";
  private static final int NAME_CHARS = 16;
  private static final byte[] NOTHING = new byte[0];

  /** This is several times the longest possible line. */
  private static final int PAGE_BYTES = 256 << 10;

  private final Path folder;
  private final JournalReserve reserve;
  private final FileSync sync;
  private boolean isReserveAllocated;

  /** The ends of the journals that are in the reserve, and not yet in their own files. */
  private final Map<Long, byte[]> tails = new HashMap<>();

  /** How many bytes of each journal are synced. It is null until the folder has been checked. */
  private @Nullable NavigableMap<Long, Long> lengths;

  JournalFiles(Path folder, Path reserve, FileSync sync) {
    this.reserve = new JournalReserve(reserve, sync);
    this.sync = sync;
    this.folder = folder;
  }

  /** Returns each journal's length. The first call checks every file. */
  NavigableMap<Long, Long> lengths() throws IOException {
    if (lengths == null) {
      var found = new TreeMap<Long, Long>(Long::compareUnsigned);
      try (var paths = Files.newDirectoryStream(folder, "[0-9a-f]".repeat(NAME_CHARS) + SUFFIX)) {
        for (Path path : paths) {
          long journal =
              HexFormat.fromHexDigitsToLong(path.getFileName().toString(), 0, NAME_CHARS);
          try {
            found.put(journal, recover(journal));
          } catch (IOException e) {
            // Later actions must not wait for it. A peer's copy has the same bytes, and mends it.
            LOG.error("{} is left out until a peer sends it again: {}", path, e.toString());
          }
        }
      }
      syncFolder();
      lengths = found;
      try {
        reserve.load(piece -> addToTail(piece, found));
      } catch (IOException e) {
        LOG.warn("Cannot read the audit log's reserve; peers will send it again: {}", e.toString());
      }
      allocateReserve();
    }
    return lengths;
  }

  /**
   * Appends and syncs those of the bytes that the journal lacks, unless that would leave a gap.
   * Returns its length. If this throws, a later call overwrites whatever it wrote.
   *
   * @param isOwn whether it is this server's journal; the others get only half of the reserve
   */
  long append(long journal, long offset, byte[] bytes, boolean isOwn) throws IOException {
    long length = lengths().getOrDefault(journal, 0L);
    long end = offset + bytes.length;
    if (offset > length || end <= length) {
      return length;
    }
    byte[] rest = Arrays.copyOfRange(bytes, (int) (length - offset), bytes.length);
    try {
      moveTailToFile(journal);
      write(journal, length, rest);
    } catch (IOException full) {
      var piece = new JournalReserve.Piece(journal, length, rest);
      try {
        reserve.add(piece, isOwn ? JournalReserve.BYTES : JournalReserve.BYTES / 2);
      } catch (IOException also) {
        full.addSuppressed(also);
        throw full;
      }
      addToTail(piece, lengths());
      return end;
    }
    lengths().put(journal, end);
    allocateReserve();
    return end;
  }

  int reservedBytes() {
    return reserve.usedBytes();
  }

  /** Moves all that is in the reserve to the journals' own files. */
  void emptyReserve() throws IOException {
    for (long journal : List.copyOf(tails.keySet())) {
      moveTailToFile(journal);
    }
    reserve.clear();
  }

  /** Returns up to {@code maxBytes} of the synced part of a journal. */
  byte[] read(long journal, long offset, int maxBytes) throws IOException {
    long length = lengths().getOrDefault(journal, 0L);
    byte[] tail = tails.getOrDefault(journal, NOTHING);
    long tailOffset = length - tail.length;
    int count = (int) Math.max(0, Math.min(length - offset, maxBytes));
    int inFile = (int) Math.max(0, Math.min(tailOffset - offset, count));
    byte[] start = inFile == 0 ? NOTHING : readFile(journal, offset, inFile);
    if (start.length < inFile || inFile == count) {
      return start;
    }
    return joined(start, tail, (int) (offset + inFile - tailOffset), count - inFile);
  }

  /** Returns whether the piece has made its journal longer. */
  private boolean addToTail(JournalReserve.Piece piece, Map<Long, Long> lengths) {
    long known = lengths.getOrDefault(piece.journal(), 0L) - piece.offset();
    if (known < 0 || known >= piece.bytes().length) {
      return false;
    }
    byte[] tail = tails.getOrDefault(piece.journal(), NOTHING);
    int count = piece.bytes().length - (int) known;
    tails.put(piece.journal(), joined(tail, piece.bytes(), (int) known, count));
    lengths.put(piece.journal(), piece.offset() + piece.bytes().length);
    return true;
  }

  private static byte[] joined(byte[] start, byte[] more, int from, int count) {
    return ByteBuffer.allocate(start.length + count).put(start).put(more, from, count).array();
  }

  private void moveTailToFile(long journal) throws IOException {
    byte[] tail = tails.get(journal);
    if (tail != null) {
      write(journal, lengths().getOrDefault(journal, 0L) - tail.length, tail);
      tails.remove(journal);
    }
  }

  private void write(long journal, long offset, byte[] bytes) throws IOException {
    try (var file = FileChannel.open(pathOf(journal), CREATE, WRITE)) {
      var rest = ByteBuffer.wrap(bytes);
      while (rest.hasRemaining()) {
        file.write(rest, offset + rest.position());
      }
      sync.force(file, pathOf(journal), false);
    }
    if (offset == 0) {
      syncFolder();
    }
  }

  private void allocateReserve() {
    if (!isReserveAllocated) {
      try {
        reserve.allocate();
        syncFolder();
        isReserveAllocated = true;
      } catch (IOException e) {
        LOG.debug("The audit log's reserve must wait for room: {}", e.toString());
      }
    }
  }

  /** Returns the entries from the cursor on, of as many journals as it takes to fill a page. */
  Page page(Cursor from) throws IOException {
    var entries = new ArrayList<byte[]>();
    long bytes = 0;
    Cursor next = from;
    while (next != null && bytes < PAGE_BYTES / 2) {
      Page part = pageOfOneJournal(next);
      entries.addAll(part.entries());
      bytes += part.entries().stream().mapToLong(entry -> entry.length).sum();
      next = part.next();
    }
    return new Page(entries, next);
  }

  /** Returns entries of the first journal that is not before the cursor. It skips damaged lines. */
  private Page pageOfOneJournal(Cursor from) throws IOException {
    Map.Entry<Long, Long> found = lengths().ceilingEntry(from.journal());
    var entries = new ArrayList<byte[]>();
    if (found == null) {
      return new Page(entries, null);
    }
    long journal = found.getKey();
    long offset = journal == from.journal() ? from.offset() : 0;
    byte[] bytes = read(journal, offset, PAGE_BYTES);
    int at = 0;
    for (int end; (end = JournalLines.endOfLine(bytes, at)) > 0; at = end) {
      byte[] json = JournalLines.jsonIn(bytes, at, end);
      if (json != null) {
        entries.add(json);
      }
    }
    if (bytes.length == PAGE_BYTES) {
      return new Page(entries, new Cursor(journal, offset + (at > 0 ? at : PAGE_BYTES)));
    }
    Long next = lengths().higherKey(journal);
    return new Page(entries, next == null ? null : new Cursor(next, 0));
  }

  /**
   * Cuts a journal back to its last line before any damage, so that a peer sends the rest again.
   * Whole lines after the damage may have no other copy, so such a file is first set aside.
   */
  private long recover(long journal) throws IOException {
    Path path = pathOf(journal);
    long sound = 0;
    for (boolean hasMore = true; hasMore; ) {
      byte[] bytes = readFile(journal, sound, PAGE_BYTES);
      int at = 0;
      int end;
      while ((end = JournalLines.endOfLine(bytes, at)) > 0
          && JournalLines.jsonIn(bytes, at, end) != null) {
        at = end;
      }
      sound += at;
      hasMore = at > 0;
      if (!hasMore && (end > 0 || bytes.length == PAGE_BYTES)) {
        setAside(path, sound);
      }
    }
    try (var file = FileChannel.open(path, WRITE)) {
      // The sync is needed even if nothing is cut: the last run may have crashed before its own.
      sync.force(file.truncate(sound), path, true);
    }
    return sound;
  }

  private void setAside(Path path, long damagedAt) throws IOException {
    Path copy = path.resolveSibling(path.getFileName() + ".damaged-at-" + damagedAt);
    try (var file = FileChannel.open(Files.copy(path, copy, REPLACE_EXISTING), WRITE)) {
      sync.force(file, copy, true);
    }
    LOG.warn("{} is damaged; it is kept as {}, and peers will send the rest again", path, copy);
  }

  private byte[] readFile(long journal, long offset, int maxBytes) throws IOException {
    try (var file = FileChannel.open(pathOf(journal), READ)) {
      return Channels.newInputStream(file.position(offset)).readNBytes(maxBytes);
    }
  }

  private void syncFolder() throws IOException {
    try (var entries = FileChannel.open(folder, READ)) {
      sync.force(entries, folder, true);
    }
  }

  private Path pathOf(long journal) {
    return folder.resolve(HexFormat.of().toHexDigits(journal) + SUFFIX);
  }
}
