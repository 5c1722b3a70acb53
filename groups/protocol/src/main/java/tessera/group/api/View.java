package tessera.group.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;

/**
 * A numbered set of server incarnations that order and deliver messages together until the next
 * view change.
 *
 * @param members at least a majority of the roster. The first member starts with the ordering token
 * @param configuration the installed roster that the view's coordinator knew, and the roster that
 *     this view installs, if any
 */
public record View(long number, List<Member> members, Configuration configuration) {
  /** The placeholder for the time before a group's first view. */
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

  /** Returns the roster that is in effect once this view is installed. */
  public Roster roster() {
    return configuration.latest();
  }
}
