package tessera.server.audit;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.io.CarefulFiles;
import tessera.io.FileSync;
import tessera.io.GuardedFolder;
import tessera.server.audit.AuditLog.Cursor;
import tessera.server.audit.AuditLog.Page;
import tessera.server.audit.AuditLog.Span;

/**
 * The journals in a data folder, each in a file. While the disk is full, their ends are in the
 * {@link JournalReserve}. A damaged line is never passed on, and is overwritten by a peer's copy.
 * One thread owns them, and may block in any method.
 */
final class JournalFiles {
  private static final Logger LOG = LoggerFactory.getLogger("Audit");
  private static final String SUFFIX = ".audit";
  private static final int NAME_CHARS = 16;
  private static final Pattern NAME =
      Pattern.compile("[0-9a-f]".repeat(NAME_CHARS) + Pattern.quote(SUFFIX));
  private static final byte[] NOTHING = new byte[0];

  /** This is several times the longest possible line. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int LINE_BYTES = PAGE_BYTES / 2;

  private final Path folder;
  private final GuardedFolder files;
  private final JournalReserve reserve;
  private final UnitCopy unitCopy;
  private final FileSync sync;
  private boolean isReserveAllocated;

  /** The ends of the journals that are in the reserve, and not yet in their own files. */
  private final Map<Long, byte[]> tails = new HashMap<>();

  /** How many bytes of each journal are synced. It is null until the folder has been checked. */
  private @Nullable NavigableMap<Long, Long> lengths;

  /** The journals that could not be checked yet. Later actions must not wait for them. */
  private final Set<Long> unread = new LinkedHashSet<>();

  /** Where the first line that is known to be damaged begins, in each journal that has one. */
  private final Map<Long, Long> damagedAt = new HashMap<>();

  /** The files that another program has shortened, and that have not been looked at since. */
  private final Set<String> shortened = ConcurrentHashMap.newKeySet();

  JournalFiles(Path folder, Path reserve, int writeUnitBytes, FileSync sync) {
    this.unitCopy = new UnitCopy(Path.of(reserve + ".unit"), writeUnitBytes, sync);
    this.reserve = new JournalReserve(reserve, unitCopy);
    this.sync = sync;
    this.folder = folder;
    this.files = new GuardedFolder(folder, NAME.asMatchPredicate());
  }

  /** See {@link GuardedFolder#putBack()}. Unlike the rest, this is called by a guard's thread. */
  boolean putBack() {
    boolean areJournalsInPlace = files.putBack();
    return reserve.putBack() && areJournalsInPlace;
  }

  /** Sets the listener that is told, on any thread, when {@link #damage} has news. */
  void onShortened(Runnable listener) {
    files.onShortened(
        name -> {
          shortened.add(name);
          listener.run();
        });
  }

  /** Returns each journal's length. The first call checks every file. */
  NavigableMap<Long, Long> lengths() throws IOException {
    if (lengths == null) {
      files.names().forEach(name -> unread.add(journalOf(name)));
      syncFolder();
      repairTornWrite();
      lengths = new TreeMap<>(Long::compareUnsigned);
      check(lengths);
      allocateReserve();
    }
    return lengths;
  }

  private void repairTornWrite() {
    try {
      unitCopy.repair(name -> NAME.matcher(name).matches() ? folder.resolve(name) : reserve.path());
    } catch (IOException e) {
      LOG.error("What a loss of power may have torn is left to the peers: {}", e.toString());
    }
  }

  /** Tries the files again that could not be read, and returns whether none is left. */
  boolean checkAgain() throws IOException {
    if (!isChecked()) {
      check(lengths());
    }
    return isChecked();
  }

  private boolean isChecked() {
    return lengths != null && unread.isEmpty() && reserve.isJudged();
  }

  private void check(Map<Long, Long> lengths) {
    for (long journal : List.copyOf(unread)) {
      try {
        long length = recover(journal);
        unread.remove(journal);
        if (length >= lengths.getOrDefault(journal, 0L)) { // A peer may have sent it meanwhile.
          lengths.put(journal, length);
          tails.remove(journal);
        }
      } catch (IOException e) {
        LOG.error("{} is left out until it can be read: {}", pathOf(journal), e.toString());
      }
    }
    try {
      reserve.load(unread::contains, piece -> addToTail(piece, lengths));
    } catch (IOException e) {
      LOG.error("The audit log's reserve is not used until it can be read: {}", e.toString());
    }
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
    mend(journal, offset, bytes);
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

  /** Overwrites damage with these bytes, if they cover its start. */
  private void mend(long journal, long offset, byte[] bytes) throws IOException {
    long from = damagedAt.getOrDefault(journal, -1L);
    long to = Math.min(offset + bytes.length, bytesInFile(journal));
    if (from >= offset && from < to) {
      write(journal, from, Arrays.copyOfRange(bytes, (int) (from - offset), (int) (to - offset)));
      findDamage(journal);
    }
  }

  private long bytesInFile(long journal) throws IOException {
    return lengths().getOrDefault(journal, 0L) - tails.getOrDefault(journal, NOTHING).length;
  }

  private void findDamage(long journal) throws IOException {
    var found = new TreeSet<Long>();
    long end = scan(journal, found::add);
    if (files.sizeOf(nameOf(journal)) < bytesInFile(journal)) {
      found.add(end);
    }
    damagedAt.compute(journal, (unused, before) -> found.pollFirst());
  }

  Map<Long, Long> damage() {
    for (String name : List.copyOf(shortened)) {
      shortened.remove(name);
      try {
        findDamage(journalOf(name));
      } catch (IOException e) {
        damagedAt.put(journalOf(name), 0L);
      }
    }
    return Map.copyOf(damagedAt);
  }

  /**
   * Copies each run of sound lines that follows damage into a journal of its own, which can be
   * passed on. Its id depends only on where the run begins, so all holders make the same journal.
   */
  void salvage(long journal) throws IOException {
    long runStart = -1;
    long runEnd = -1;
    Cursor next =
        damagedAt.containsKey(journal) ? new Cursor(journal, damagedAt.get(journal)) : null;
    while (next != null && next.journal() == journal) {
      Page page = pageOfOneJournal(next);
      for (Span span : page.spans()) {
        if (span.isSound()) {
          runStart = span.from() == runEnd ? runStart : span.from();
          runEnd = span.to();
          long run = Hashing.xxh3_64().hashLongLongToLong(journal, runStart);
          byte[] lines = readUnchecked(journal, span.from(), (int) (runEnd - span.from()));
          append(run, span.from() - runStart, lines, false);
        }
      }
      next = page.next();
    }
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

  /** Returns up to {@code maxBytes} of the synced part of a journal, and stops before damage. */
  byte[] read(long journal, long offset, int maxBytes) throws IOException {
    int before = (int) Math.min(offset, LINE_BYTES);
    byte[] around = readUnchecked(journal, offset - before, before + maxBytes + LINE_BYTES);
    int start = Math.min(before, around.length);
    int end = Math.min(before + maxBytes, around.length);
    int damaged = JournalLines.firstDamaged(around, JournalLines.startOfLine(around, start));
    if (damaged >= 0) {
      onDamage(journal, offset - before + damaged);
      end = Math.max(start, Math.min(end, damaged));
    }
    return Arrays.copyOfRange(around, start, end);
  }

  private byte[] readUnchecked(long journal, long offset, int maxBytes) throws IOException {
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
    Path path = pathOf(journal);
    files.change(nameOf(journal), file -> unitCopy.write(file, path, offset, bytes));
    if (offset == 0) {
      syncFolder();
    }
  }

  private void allocateReserve() {
    if (!isReserveAllocated) {
      try {
        reserve.allocate();
        unitCopy.allocate();
        syncFolder();
        isReserveAllocated = true;
      } catch (IOException e) {
        LOG.debug("The audit log's reserve must wait for room: {}", e.toString());
      }
    }
  }

  /** Returns the entries from the cursor on, of as many journals as it takes to fill a page. */
  Page page(Cursor from) throws IOException {
    var spans = new ArrayList<Span>();
    if (from.equals(Cursor.START)) {
      checkAgain();
      unread.forEach(journal -> spans.add(new Span(journal, 0, 1, false)));
    }
    var entries = new ArrayList<byte[]>();
    long bytes = 0;
    Cursor next = from;
    while (next != null && bytes < PAGE_BYTES / 2) {
      Page part = pageOfOneJournal(next);
      entries.addAll(part.entries());
      spans.addAll(part.spans());
      bytes += part.spans().stream().mapToLong(span -> span.to() - span.from()).sum();
      next = part.next();
    }
    return new Page(entries, spans, next);
  }

  /** Returns entries of the first journal that is not before the cursor. It skips damaged lines. */
  private Page pageOfOneJournal(Cursor from) throws IOException {
    Map.Entry<Long, Long> found = lengths().ceilingEntry(from.journal());
    var entries = new ArrayList<byte[]>();
    if (found == null) {
      return new Page(entries, List.of(), null);
    }
    long journal = found.getKey();
    long offset = journal == from.journal() ? from.offset() : 0;
    var spans = new ArrayList<Span>();
    byte[] bytes = readPageOrNothing(journal, offset);
    int at = 0;
    for (int end; (end = JournalLines.endOfLine(bytes, at)) > 0; at = end) {
      byte[] json = JournalLines.jsonIn(bytes, at, end);
      extend(spans, new Span(journal, offset + at, offset + end, json != null));
      if (json != null) {
        entries.add(json);
      } else {
        onDamage(journal, offset + at);
      }
    }
    long end =
        at > 0 ? offset + at : bytes.length == PAGE_BYTES ? offset + PAGE_BYTES : found.getValue();
    if (at == 0 && end > offset) {
      spans.add(new Span(journal, offset, end, false));
    }
    if (end < found.getValue()) {
      return new Page(entries, spans, new Cursor(journal, end));
    }
    Long next = lengths().higherKey(journal);
    return new Page(entries, spans, next == null ? null : new Cursor(next, 0));
  }

  private byte[] readPageOrNothing(long journal, long offset) {
    try {
      return readUnchecked(journal, offset, PAGE_BYTES);
    } catch (IOException e) {
      LOG.error("A part of {} cannot be read, and is left out: {}", pathOf(journal), e.toString());
      return NOTHING;
    }
  }

  private static void extend(List<Span> spans, Span next) {
    int last = spans.size() - 1;
    if (last >= 0 && spans.get(last).isSound() == next.isSound()) {
      spans.set(last, new Span(next.journal(), spans.get(last).from(), next.to(), next.isSound()));
    } else {
      spans.add(next);
    }
  }

  /** Reports at least the first damaged line, and returns where the last whole line ends. */
  private long scan(long journal, LongConsumer onDamage) throws IOException {
    long checked = 0;
    for (boolean hasMore = true; hasMore; ) {
      byte[] bytes = readFile(journal, checked, PAGE_BYTES);
      int inLines = JournalLines.startOfLine(bytes, bytes.length);
      hasMore = bytes.length == PAGE_BYTES;
      boolean isNoLine = hasMore && inLines == 0;
      int damaged = isNoLine ? 0 : JournalLines.firstDamaged(bytes, 0);
      if (damaged >= 0) {
        onDamage.accept(checked + damaged);
      }
      checked += isNoLine ? PAGE_BYTES : inLines;
    }
    return checked;
  }

  /** Looks for damage, cuts off a last line that is unfinished, and returns the length. */
  private long recover(long journal) throws IOException {
    Path path = pathOf(journal);
    long length = scan(journal, offset -> onDamage(journal, offset));
    // The sync is needed even if nothing is cut: the last run may have crashed before its own.
    files.change(
        nameOf(journal),
        file -> {
          if (file.size() > length) {
            unitCopy.truncate(file, path, length);
          }
          sync.force(file, path, true);
        });
    return length;
  }

  /** The file is copied first, since a peer's copy may be damaged in a later line. */
  private void onDamage(long journal, long offset) {
    if (!damagedAt.containsKey(journal)) {
      try {
        setAside(pathOf(journal), offset);
      } catch (IOException e) {
        LOG.warn("{} is damaged, and cannot be copied: {}", pathOf(journal), e.toString());
      }
    }
    damagedAt.merge(journal, offset, Math::min);
  }

  private void setAside(Path path, long offset) throws IOException {
    Path copy = path.resolveSibling(path.getFileName() + ".damaged-at-" + offset);
    if (CarefulFiles.exists(copy)) {
      if (Files.mismatch(path, copy) < 0) {
        return;
      }
      CarefulFiles.setAside(copy, ".earlier");
    }
    try (var file = FileChannel.open(Files.copy(path, copy), WRITE)) {
      sync.force(file, copy, true);
    }
    LOG.warn("{} is damaged; it is kept as {}, and peers will send the rest again", path, copy);
  }

  private byte[] readFile(long journal, long offset, int maxBytes) throws IOException {
    return files.read(nameOf(journal), offset, maxBytes);
  }

  private void syncFolder() throws IOException {
    try (var entries = FileChannel.open(folder, READ)) {
      sync.force(entries, folder, true);
    }
  }

  private Path pathOf(long journal) {
    return folder.resolve(nameOf(journal));
  }

  private static long journalOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, 0, NAME_CHARS);
  }

  private static String nameOf(long journal) {
    return HexFormat.of().toHexDigits(journal) + SUFFIX;
  }
}
