package tessera.group.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;

/**
 * The members that work together for a time.
 *
 * @param members a majority of the roster or more; the first starts with the ordering token
 * @param configuration the roster that its coordinator knew, and the one that it brings in, if any
 */
public record View(long number, List<Member> members, Configuration configuration) {
  /** What comes before a group's first view. */
  public static final View NONE = new View(0, List.of(), Configuration.of(new Roster(List.of())));

  public View {
    members = List.copyOf(members);
  }

  public static View read(Decoder in) {
    return new View(in.number(), in.list(Member::read), Configuration.read(in));
  }

  public void write(Encoder out) {
    configuration.write(out.number(number).list(members, Member::write));
  }

  /** The roster that is in force once this view is installed. */
  public Roster roster() {
    return configuration.latest();
  }
}
