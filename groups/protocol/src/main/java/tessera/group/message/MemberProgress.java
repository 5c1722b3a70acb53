package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * How far a member has come in one view of one group: a line of a {@link
 * tessera.group.peer.ProgressBatcher}. Each figure only grows, so these may come in any order.
 *
 * @param synced its acknowledgement: everything up to here is on its disk
 * @param digest its application's digest at {@code delivered}
 */
public record MemberProgress(
    int group, long view, long synced, long safe, long delivered, long digest) {
  public static MemberProgress read(Decoder in) {
    return new MemberProgress(
        in.int31(), in.number(), in.number(), in.number(), in.number(), in.fixed64());
  }

  public void write(Encoder out) {
    out.number(group).number(view).number(synced).number(safe).number(delivered).fixed64(digest);
  }
}
