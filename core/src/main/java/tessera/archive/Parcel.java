package tessera.archive;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Compresses consecutive entries for their way to another archive. They travel as one block of a
 * pack would be stored, so neither side's protocol thread looks into them.
 */
final class Parcel {
  private Parcel() {}

  static byte[] pack(List<Entry> entries, BlockCodec codec) {
    var columns = new Columns();
    long millis = 0;
    for (Entry entry : entries) {
      columns.add(entry, millis);
      millis = entry.millis();
    }
    var out = new Encoder(columns.size() / 2);
    codec.encode(columns.parts(), BlockCodec.LEVEL, placeOf(entries.get(0).ordinal() - 1), out);
    return out.toBytes();
  }

  /** Throws a {@link tessera.base.MalformedException} unless these entries follow {@code after}. */
  static List<Entry> unpack(byte[] parcel, long after, int count, BlockCodec codec) {
    Encoder content =
        codec.decode(
            parcel,
            placeOf(after),
            (columns, size) -> Columns.join(columns, size, new Encoder(size)));
    return Run.entriesIn(
        new Decoder(content.buffer(), 0, content.size()), content.buffer(), after, count);
  }

  private static int placeOf(long after) {
    return Long.hashCode(after);
  }
}
