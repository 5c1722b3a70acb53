package tessera.archive;

import java.util.ArrayList;
import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * What a pack's index says of consecutive entries of one stream that are in one block.
 *
 * @param after the ordinal before the first entry's
 * @param lastMillis the time of the last entry
 * @param start where the first entry is in the block's content
 * @param storedBytes about how much of the file the entries take, with this record
 */
record Run(
    long stream,
    long after,
    int count,
    long lastMillis,
    Pack.Block block,
    int start,
    int storedBytes) {

  long last() {
    return after + count;
  }

  Ranges ordinals() {
    return Ranges.of(after, last());
  }

  Run in(Pack.Block copy) {
    return new Run(stream, after, count, lastMillis, copy, start, storedBytes);
  }

  List<Entry> entriesIn(Encoder content) {
    var in = new Decoder(content.buffer(), start, content.size() - start);
    return entriesIn(in, content.buffer(), after, count);
  }

  /** Reads entries that share the decoder's array. */
  static List<Entry> entriesIn(Decoder in, byte[] array, long after, int count) {
    var entries = new ArrayList<Entry>(Math.min(count, in.remaining()));
    long millis = 0;
    for (int i = 0; i < count; i++) {
      millis += in.number();
      int length = in.skipBytes();
      entries.add(new Entry(after + 1 + i, millis, array, in.offset() - length, length));
    }
    return entries;
  }

  void write(Encoder out) {
    out.fixed64(stream).number(after).number(count).number(lastMillis);
    block.write(out);
    out.number(start).number(storedBytes);
  }

  static Run read(Decoder in) {
    var run =
        new Run(
            in.fixed64(),
            in.number(),
            in.int31(),
            in.number(),
            Pack.Block.read(in),
            in.int31(),
            in.int31());
    if (run.after < 0 || run.last() <= run.after) {
      throw new MalformedException("a run has no entries, or impossible ordinals");
    }
    return run;
  }
}
