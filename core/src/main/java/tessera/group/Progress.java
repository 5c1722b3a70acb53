package tessera.group;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * How far a member has come in one view of one group: a line of a {@link ProgressFeed}. Each figure
 * only grows, so these may come in any order.
 *
 * @param synced its acknowledgement: everything up to here is on its disk
 * @param digest its application's digest at {@code delivered}
 */
record Progress(int group, long view, long synced, long safe, long delivered, long digest) {
  static Progress read(Decoder in) {
    return new Progress(
        in.int31(), in.number(), in.number(), in.number(), in.number(), in.fixed64());
  }

  void write(Encoder out) {
    out.number(group).number(view).number(synced).number(safe).number(delivered).fixed64(digest);
  }
}
