package tessera.archive;

import static tessera.fuzz.Target.check;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.fuzz.Target;

/**
 * Fuzzes what the archive decodes once a checksum has passed. An input is a stream's ranges, a
 * pack's list of pages, one page, and the content of the block that the page refers to.
 */
public final class PackTarget implements Target {
  @Override
  public List<byte[]> seeds() {
    var block = new Pack.Block(0, 40);
    var out = new Encoder();
    Ranges.of(0, 3).plus(Ranges.of(7, 9)).write(out);
    out.list(List.of(new Pack.Page(5, 3, block)), Pack.Page::write);
    out.list(List.of(new Run(5, 3, 2, 11, block, 0, 30)), Run::write);
    var entries = new Columns();
    entries.add(new Entry(4, 10, new byte[30]), 0);
    entries.add(new Entry(5, 11, new byte[1]), 10);
    entries.parts().forEach(part -> out.raw(part.buffer(), 0, part.size()));
    return List.of(out.toBytes());
  }

  @Override
  public boolean feed(byte[] input) {
    try {
      var in = new Decoder(input);
      Ranges ranges = Ranges.read(in);
      in.list(Pack.Page::read);
      List<Run> runs = in.list(Run::read);
      byte[] columns = in.rest();
      Encoder content = Columns.join(columns, columns.length, new Encoder());
      for (Run run : runs) {
        Ranges found = Ranges.of(run.entriesIn(content));
        check(found.equals(run.ordinals()), "a run has the entries that the index names");
        check(
            ranges.minus(found).plus(ranges.within(found)).equals(ranges),
            "a set is the sum of its parts");
      }
      return true;
    } catch (MalformedException e) {
      return false;
    }
  }
}
