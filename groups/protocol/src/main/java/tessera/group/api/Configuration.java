package tessera.group.api;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * A roster that is known to be installed, and perhaps a successor that is not.
 *
 * <p>Until the successor is known to be installed, every view change judges its reports by the old
 * roster, needs a majority of both to log its view, and changes the roster no further. Two rival
 * successors, whose majorities need not meet, can therefore never both come into force.
 */
public record Configuration(Roster installed, @Nullable Roster next) {
  public static Configuration of(Roster installed) {
    return new Configuration(installed, null);
  }

  public static Configuration read(Decoder in) {
    return new Configuration(Roster.read(in), in.flag() ? Roster.read(in) : null);
  }

  public void write(Encoder out) {
    installed.write(out);
    out.flag(next != null);
    if (next != null) {
      next.write(out);
    }
  }

  public Roster latest() {
    return next != null ? next : installed;
  }

  public boolean includes(ServerId server) {
    return installed.contains(server) || latest().contains(server);
  }

  /** What remains of this for one who knows that roster to be installed. */
  public Configuration given(Roster known) {
    return known.epoch() >= latest().epoch() ? of(known) : this;
  }

  /**
   * Those of these members that a view of this configuration should have, if they are enough. The
   * first, its coordinator, is always among them; any other leaver only if it is needed.
   */
  public Optional<List<Member>> installersAmong(List<Member> members) {
    List<Member> staying =
        members.stream()
            .filter(each -> each.equals(members.get(0)) || latest().contains(each.server()))
            .toList();
    if (areMajorityOfBoth(staying)) {
      return Optional.of(staying);
    }
    return Optional.of(members.stream().filter(each -> includes(each.server())).toList())
        .filter(this::areMajorityOfBoth);
  }

  private boolean areMajorityOfBoth(List<Member> members) {
    return areMajority(members, installed) && areMajority(members, latest());
  }

  private static boolean areMajority(List<Member> members, Roster roster) {
    return members.stream().filter(each -> roster.contains(each.server())).count()
        >= roster.majority();
  }
}
