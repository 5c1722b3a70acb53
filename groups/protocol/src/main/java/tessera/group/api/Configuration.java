package tessera.group.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * A roster that is known to be installed and, during a roster change, the next roster, which is not
 * yet known to be installed.
 *
 * <p>Until the next roster is known to be installed, every view change judges its reports against
 * the old roster, needs a majority of both rosters to log its view, and starts no further roster
 * change. Two competing next rosters, whose majorities need not intersect, can therefore never both
 * take effect. The majorities of a swap's own two rosters need not intersect either, so a view
 * change that carries a swap on needs a quorum of reports from both.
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

  public boolean isSwap() {
    return next != null && next.swapsOneOf(installed);
  }

  public boolean includes(ServerId server) {
    return installed.contains(server) || latest().contains(server);
  }

  /**
   * Returns this configuration updated with the knowledge that the given roster is installed. That
   * roster replaces the configuration unless it is older than {@link #latest}.
   */
  public Configuration given(Roster known) {
    return latest().isLaterThan(known) ? this : of(known);
  }

  /**
   * Chooses the members of a view with this configuration, or returns nothing if the candidates are
   * not a majority of both rosters. The first candidate is the coordinator, and is kept even if it
   * is leaving the roster. Any other leaving member is kept only if the majorities need it.
   *
   * @param isReliable whether a candidate can be counted on to flush
   */
  public Optional<List<Member>> installersAmong(
      List<Member> members, Predicate<Member> isReliable) {
    List<Member> staying =
        members.stream()
            .filter(each -> each.equals(members.get(0)) || latest().contains(each.server()))
            .toList();
    if (areMajorityOfBoth(staying.stream().filter(isReliable).toList())) {
      return Optional.of(staying);
    }
    return Optional.of(members.stream().filter(each -> includes(each.server())).toList())
        .filter(this::areMajorityOfBoth);
  }

  /** Returns whether the server that the next roster adds, if any, is one of these. */
  public boolean hasNewcomerAmong(List<Member> members) {
    return latest().servers().stream()
        .filter(server -> !installed.contains(server))
        .allMatch(server -> members.stream().anyMatch(each -> each.server().equals(server)));
  }

  public boolean areMajorityOfBoth(List<Member> members) {
    return areMajority(members, installed) && areMajority(members, latest());
  }

  private static boolean areMajority(List<Member> members, Roster roster) {
    return members.stream().filter(each -> roster.contains(each.server())).count()
        >= roster.majority();
  }
}
