package tessera.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;

/**
 * Reads an immutable file of entries, which are sorted by stream and ordinal. The file has blocks
 * of entries, and among them the pages of its index, which list the {@link Run}s. It ends with a
 * block that lists the pages, and that block's length. Only that list is kept in memory.
 *
 * <p>A damaged block reads as an empty one, and marks the pack.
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

  private final ArchiveFolder folder;
  private final BlockCodec codec;
  private final PackName name;
  private final String file;
  private final long bytes;
  private @Nullable List<Page> pages;
  private boolean isDamaged;

  Pack(ArchiveFolder folder, BlockCodec codec, PackName name, long bytes) {
    this.folder = folder;
    this.codec = codec;
    this.name = name;
    this.file = name.file();
    this.bytes = bytes;
  }

  PackName name() {
    return name;
  }

  long bytes() {
    return bytes;
  }

  boolean isDamaged() {
    return isDamaged;
  }

  List<Page> pages() throws IOException {
    if (pages == null) {
      pages = readPages();
    }
    return pages;
  }

  /** Reads the list of pages from the file, even if it is in memory. */
  List<Page> readPages() throws IOException {
    long end = Math.max(0, bytes - Integer.BYTES);
    int length = ByteBuffer.wrap(folder.read(file, end, Integer.BYTES)).getInt();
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
    for (int i = first; i < all.size() && !all.get(i).beginsBeyond(stream, last); i++) {
      for (Run run : runsOn(all.get(i))) {
        if (run.stream() == stream && run.after() < last && run.last() > after) {
          found.add(run);
        }
      }
    }
    return found;
  }

  /** Returns a reader of runs, which decompresses a block once for the runs that share it. */
  RunReader reader() {
    return new RunReader();
  }

  final class RunReader {
    private @Nullable Block block;

    /** Is empty if the block is damaged. */
    private List<Encoder> content = List.of();

    private final Encoder buffer = new Encoder(0);

    /** The entries are valid until the next call. */
    List<Entry> entriesOf(Run run) throws IOException {
      if (!run.block().equals(block)) {
        content =
            read(
                run.block(),
                (columns, size) -> List.of(Columns.join(columns, size, buffer.clear())));
        block = run.block();
      }
      return content.isEmpty() ? List.of() : parse(content.get(0), run::entriesIn);
    }
  }

  private <T> List<T> read(Block block, BlockCodec.Parser<List<T>> parser) throws IOException {
    return parse(
        bytesOf(block), stored -> codec.decode(stored, name.placeOf(block.offset), parser));
  }

  /** Verifies a block's checksum. */
  void check(Block block) throws IOException {
    isDamaged |= !BlockCodec.isSound(bytesOf(block), name.placeOf(block.offset));
  }

  private byte[] bytesOf(Block block) throws IOException {
    boolean isInFile =
        block.offset >= 0
            && block.length >= 0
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
