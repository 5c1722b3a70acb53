package tessera.group;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;

/**
 * The members that work together for a time.
 *
 * @param members a majority of the roster or more; the first starts with the ordering token
 */
public record View(long number, List<Member> members) {
  /** What comes before a group's first view. */
  public static final View NONE = new View(0, List.of());

  public View {
    members = List.copyOf(members);
  }

  public static View read(Decoder in) {
    return new View(in.number(), in.list(Member::read));
  }

  public void write(Encoder out) {
    out.number(number).list(members, Member::write);
  }
}
