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
 * @param eraBeganMillis the coordinator's wall clock if this is the first view of its {@linkplain
 *     Roster#era era}, and otherwise 0. It is always 0 in a log of disk format 7 or earlier
 * @param certainProgress in such a view, the {@link Application#progress} of what the coordinator
 *     had delivered. The lost servers may have had other entries in place of the later ones
 * @param isOfFormat8 whether such a view was logged in disk format 8, which boards no longer replay
 */
public record View(
    long number,
    List<Member> members,
    Configuration configuration,
    long eraBeganMillis,
    long certainProgress,
    boolean isOfFormat8) {
  /** Written before the number, which is never negative, to signal that a time follows. */
  private static final long BEGINS_ERA = -2;

  private static final long BEGINS_ERA_IN_FORMAT_8 = -1;

  /** The placeholder for the time before a group's first view. */
  public static final View NONE = new View(0, List.of(), Configuration.of(new Roster(List.of())));

  public View {
    members = List.copyOf(members);
  }

  public View(long number, List<Member> members, Configuration configuration) {
    this(number, members, configuration, 0, 0, false);
  }

  public static View read(Decoder in) {
    long first = in.number();
    boolean beginsEra = first == BEGINS_ERA || first == BEGINS_ERA_IN_FORMAT_8;
    long eraBeganMillis = beginsEra ? in.number() : 0;
    long certainProgress = beginsEra ? in.number() : 0;
    long number = beginsEra ? in.number() : first;
    return new View(
        number,
        in.list(Member::read),
        Configuration.read(in),
        eraBeganMillis,
        certainProgress,
        first == BEGINS_ERA_IN_FORMAT_8);
  }

  public void write(Encoder out) {
    if (beginsEra()) {
      out.number(isOfFormat8 ? BEGINS_ERA_IN_FORMAT_8 : BEGINS_ERA)
          .number(eraBeganMillis)
          .number(certainProgress);
    }
    configuration.write(out.number(number).list(members, Member::write));
  }

  /** Returns the roster that is in effect once this view is installed. */
  public Roster roster() {
    return configuration.latest();
  }

  /** Whether entries that follow the previous view may have been delivered elsewhere, and lost. */
  public boolean beginsEra() {
    return eraBeganMillis != 0;
  }
}
