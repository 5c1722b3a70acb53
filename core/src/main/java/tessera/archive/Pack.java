package tessera.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;

/**
 * Reads an immutable file of entries, which are sorted by stream and ordinal. The file has blocks
 * of entries, and among them the pages of its index, which list the {@link Run}s. It ends with a
 * block that lists the pages, and that block's length. Only that list is kept in memory.
 *
 * <p>A <em>damaged</em> block was read, and fails its checksum. It counts as an empty one, and
 * marks the pack for rewriting. An <em>unreadable</em> block may be sound, so nothing is concluded
 * from it, and the pack stays for as long as that block is wanted.
 */
final class Pack {
  /** Where a block is in the file. */
  record Block(long offset, int length) {
    void write(Encoder out) {
      out.number(offset).number(length);
    }

    static Block read(Decoder in) {
      return new Block(in.number(), in.int31());
    }
  }

  /** A page of the index, and the run with which it begins. */
  record Page(long stream, long after, Block block) {
    void write(Encoder out) {
      block.write(out.fixed64(stream).number(after));
    }

    static Page read(Decoder in) {
      return new Page(in.fixed64(), in.number(), Block.read(in));
    }

    boolean beginsBeyond(long otherStream, long ordinal) {
      return stream > otherStream || (stream == otherStream && after >= ordinal);
    }
  }

  /** Says that the disk does not give a part of this pack at present. */
  static final class UnreadableException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableException(String file, IOException cause) {
      super("the history's file " + file + " cannot be read: " + cause.getMessage(), cause);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Pack.class);
  private static final long UNKNOWN_SIZE = -1;
  private static final int MAX_VACANCIES = 16;

  /** Stands for the file itself among the unreadable blocks. */
  private static final Block INODE = new Block(0, 0);

  private final ArchiveFolder folder;
  private final BlockCodec codec;
  private final PackName name;
  private final String file;

  /** The blocks whose latest read has failed. */
  private final Set<Block> unreadable = new LinkedHashSet<>();

  /**
   * For the streams that were last looked for in vain, ordinals that this pack does not have. A
   * reader of old entries would otherwise read the index of every later pack for each of its pages.
   */
  private final Map<Long, Ranges.Range> vacancies = new LinkedHashMap<>();

  private long bytes;
  private boolean hasReadabilityChanged;
  private List<Page> pages = List.of();
  private boolean isDamaged;

  Pack(ArchiveFolder folder, BlockCodec codec, PackName name, long bytes) {
    this.folder = folder;
    this.codec = codec;
    this.name = name;
    this.file = name.file();
    this.bytes = bytes;
  }

  /** Opens a pack that an earlier process has written, even if it cannot be read now. */
  static Pack found(ArchiveFolder folder, BlockCodec codec, PackName name) {
    var pack = new Pack(folder, codec, name, UNKNOWN_SIZE);
    pack.tryToRead(INODE);
    return pack;
  }

  PackName name() {
    return name;
  }

  long bytes() {
    return Math.max(0, bytes);
  }

  boolean isDamaged() {
    return isDamaged;
  }

  boolean isPartlyUnreadable() {
    return !unreadable.isEmpty();
  }

  /** Returns whether the latest read of the block has failed. */
  boolean isUnreadable(Block block) {
    return unreadable.contains(block);
  }

  void retryUnreadable() {
    List.copyOf(unreadable).forEach(this::tryToRead);
  }

  /** Returns whether a block has failed or recovered since the last call. */
  boolean pollReadabilityChange() {
    boolean hasChanged = hasReadabilityChanged;
    hasReadabilityChanged = false;
    return hasChanged;
  }

  List<Page> pages() throws IOException {
    if (pages.isEmpty()) { // A sound pack has a page.
      pages = readPages();
    }
    return pages;
  }

  /** Reads the list of pages from the file, even if it is in memory. */
  List<Page> readPages() throws IOException {
    bytesOf(INODE);
    long end = bytes - Integer.BYTES;
    byte[] trailer = bytesOf(new Block(end, Integer.BYTES));
    int length = trailer.length == 0 ? 0 : ByteBuffer.wrap(trailer).getInt();
    return read(
        new Block(end - length, length),
        (content, size) -> {
          var in = new Decoder(content, 0, size);
          Formats.requireReadable("the archive's file " + file, in.number());
          return in.list(Page::read);
        });
  }

  List<Run> runsOn(Page page) throws IOException {
    return read(page.block(), (content, size) -> new Decoder(content, 0, size).list(Run::read));
  }

  /** Returns the stream's runs that overlap the range, in ascending order. */
  List<Run> runsOf(long stream, long after, long last) throws IOException {
    Ranges.Range known = vacancies.get(stream);
    if (known != null && known.after() <= after && last <= known.last()) {
      return List.of();
    }
    List<Page> all = pages();
    int first = 0;
    for (int beyond = all.size(); beyond - first > 1; ) {
      int middle = (first + beyond) >>> 1;
      if (all.get(middle).beginsBeyond(stream, after + 1)) {
        beyond = middle;
      } else {
        first = middle;
      }
    }
    var found = new ArrayList<Run>();
    long vacantThrough = Long.MAX_VALUE;
    int next = first;
    for (; next < all.size() && !all.get(next).beginsBeyond(stream, last); next++) {
      for (Run run : runsOn(all.get(next))) {
        if (run.stream() == stream && run.last() > after) {
          vacantThrough = Math.min(vacantThrough, run.after());
          if (run.after() < last) {
            found.add(run);
          }
        }
      }
    }
    if (next < all.size() && all.get(next).stream() == stream) {
      vacantThrough = Math.min(vacantThrough, all.get(next).after());
    }
    if (vacantThrough > after && !isDamaged) {
      noteVacancy(stream, new Ranges.Range(after, vacantThrough));
    }
    return found;
  }

  private void noteVacancy(long stream, Ranges.Range ordinals) {
    vacancies.put(stream, ordinals);
    if (vacancies.size() > MAX_VACANCIES) {
      vacancies.remove(vacancies.keySet().iterator().next());
    }
  }

  /** Returns a reader of runs, which decompresses a block once for the runs that share it. */
  RunReader reader() {
    return new RunReader();
  }

  final class RunReader {
    private @Nullable Block block;

    /** Is empty if the block is damaged. */
    private List<Encoder> content = List.of();

    private Encoder buffer = new Encoder(0);

    /** The entries are valid until the next call. */
    List<Entry> entriesOf(Run run) throws IOException {
      if (!run.block().equals(block)) {
        content = read(run.block(), this::join);
        block = run.block();
      }
      return content.isEmpty() ? List.of() : parse(content.get(0), run::entriesIn);
    }

    private List<Encoder> join(byte[] columns, int size) {
      buffer = buffer.buffer().length < size ? new Encoder(size + size / 8) : buffer.clear();
      return List.of(Columns.join(columns, size, buffer));
    }
  }

  private <T> List<T> read(Block block, BlockCodec.Parser<List<T>> parser) throws IOException {
    return parse(
        bytesOf(block), stored -> codec.decode(stored, name.placeOf(block.offset), parser));
  }

  /** Verifies a block's checksum. */
  void check(Block block) throws IOException {
    var unused = storedFormOf(block);
  }

  /** Returns a block as it is stored, unless it is damaged. */
  Optional<byte[]> storedFormOf(Block block) throws IOException {
    byte[] stored = bytesOf(block);
    boolean isSound = BlockCodec.isSound(stored, name.placeOf(block.offset));
    isDamaged |= !isSound;
    return isSound ? Optional.of(stored) : Optional.empty();
  }

  private void tryToRead(Block block) {
    try {
      bytesOf(block);
    } catch (UnreadableException e) {
      LOG.debug("A block stays unreadable", e);
    }
  }

  private byte[] bytesOf(Block block) throws UnreadableException {
    try {
      byte[] stored = readFile(block);
      hasReadabilityChanged |= unreadable.remove(block);
      return stored;
    } catch (IOException e) {
      var failure = new UnreadableException(file, e);
      if (unreadable.isEmpty()) {
        LOG.warn("Peers must stand in, because {}", failure.getMessage());
      }
      hasReadabilityChanged |= unreadable.add(block);
      throw failure;
    }
  }

  private byte[] readFile(Block block) throws IOException {
    if (bytes == UNKNOWN_SIZE) {
      bytes = folder.sizeOf(file);
    }
    boolean isInFile =
        block.offset >= 0
            && block.length > 0
            && block.length <= Math.min(BlockCodec.MAX_BYTES, bytes - block.offset);
    return isInFile ? folder.read(file, block.offset, block.length) : new byte[0];
  }

  private <I, T> List<T> parse(I input, Function<I, List<T>> parser) {
    try {
      return parser.apply(input);
    } catch (MalformedException e) {
      isDamaged = true;
      return List.of();
    }
  }
}
