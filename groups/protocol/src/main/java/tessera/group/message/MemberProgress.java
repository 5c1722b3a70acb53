package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * The progress of one member in one view of one group, as sent by a {@link
 * tessera.group.peer.ProgressBatcher}. The positions only grow, so these reports may arrive in any
 * order.
 *
 * @param synced the member's acknowledgement: every entry up to this position is on its disk
 * @param safe the position up to which entries are safe, and can be fetched from this member
 * @param wanted the position up to which it wants to be told at once when entries become safe
 * @param digest the hash of its application's state at {@code delivered}
 */
public record MemberProgress(
    int group, long view, long synced, long safe, long wanted, long delivered, long digest) {
  public static MemberProgress read(Decoder in) {
    return new MemberProgress(
        in.int31(), in.number(), in.number(), in.number(), in.number(), in.number(), in.fixed64());
  }

  public void write(Encoder out) {
    write(out, group, view, synced, safe, wanted, delivered, digest);
  }

  /** Writes a report without making one, since an edit causes about eight. */
  public static void write(
      Encoder out,
      int group,
      long view,
      long synced,
      long safe,
      long wanted,
      long delivered,
      long digest) {
    out.number(group).number(view).number(synced).number(safe).number(wanted);
    out.number(delivered).fixed64(digest);
  }
}
