package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Address;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * A seed's answer to a server that wants to join: which keepers to use, or when to come back. The
 * times are handed out at a fixed rate, so that the more servers wait, the less often each asks.
 */
public final class JoinAdmission {
  private static final long SLOT_NANOS = MILLISECONDS.toNanos(25);

  /**
   * Five seeds have a slot for each of 3,200 servers within this time. Servers do not spread evenly
   * over the seeds, so a longer wait would delay many for nothing.
   */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(16);

  /**
   * Until the fleet has all its keepers, a seed itself feeds this many newcomers at a time. Each
   * monitors the directory's members until it has registered.
   */
  private static final int MAX_NEWCOMERS = 4;

  /** A newcomer that has not registered after this long may have died, and loses its place. */
  private static final long NEWCOMER_NANOS = SECONDS.toNanos(15);

  private static final int KEEPERS_NAMED = 3;

  /** One server in this time may go past its keepers early, however many have lost theirs. */
  private static final long BYPASS_NANOS = SECONDS.toNanos(4);

  private final DirectoryMirror mirror;
  private final SeedList seeds;
  private final AddressDistributor addresses;
  private final Clock clock;

  /** When each newcomer was admitted. */
  private final Map<ServerId, Long> newcomers = new HashMap<>();

  private long lastSlotNanos;
  private long nextBypassNanos;

  public JoinAdmission(
      DirectoryMirror mirror, SeedList seeds, AddressDistributor addresses, Clock clock) {
    this.seeds = seeds;
    this.mirror = mirror;
    this.addresses = addresses;
    this.clock = clock;
  }

  public Answer answer(Command.Join join) {
    if (!mirror.isWhole() || mirror.directory().cluster() == 0) {
      return comeBack("the seed does not know the cluster yet");
    } else if (!join.seeds().isEmpty() && !isListed(join) && !knowsMostSeedsOf(join)) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.NOT_POSSIBLE,
          "its cluster knows too few of the seeds " + join.seeds() + "; check --seeds");
    } else if (!mirror.isKeeper(join.server())) {
      List<ServerId> parents = new KeeperTree(mirror).parentsOf(join.server(), join.zone());
      return new Report.Sites(addresses.sitesOf(parents.stream().limit(KEEPERS_NAMED).toList()));
    }
    return isRegistered(join.server()) || admit(join.server())
        ? new Answer.Reached(mirror.seq())
        : comeBack("many servers are joining");
  }

  public Answer answerBypass() {
    if (clock.nanos() < nextBypassNanos) {
      return RoutingRefusals.overloaded("other servers have lost their keepers too");
    }
    nextBypassNanos = clock.nanos() + BYPASS_NANOS;
    return new Answer.Reached(mirror.seq());
  }

  private boolean isListed(Command.Join join) {
    FleetPosition position = mirror.directory().position(join.server());
    return position != null && position.server().address().equals(join.address());
  }

  /** A removed server counts too, because lists of seeds are often out of date. */
  private boolean knowsMostSeedsOf(Command.Join join) {
    List<Address> asked = join.seeds();
    return 2 * asked.stream().filter(seed -> knows(seed, join.server())).count() > asked.size();
  }

  /** One name that two clusters happen to share must not let a stranger in. */
  private boolean knows(Address seed, ServerId joiner) {
    return seeds.include(seed) || isOnRecord(seed) || (belongs(joiner) && hasMovedTo(seed));
  }

  /**
   * Whether one of this cluster's servers is in session at an address that it has yet to register.
   * Seeds that are replaced together would otherwise wait for each other.
   */
  private boolean hasMovedTo(Address address) {
    ServerId server = seeds.inSessionAt(address);
    return server != null && belongs(server);
  }

  /** A removed server is still expected back for as long as this one lists it as a seed. */
  private boolean belongs(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position != null
        && (position.duty() != FleetPosition.Duty.REMOVED
            || seeds.include(position.server().address())
            || seeds.answered().servers().contains(server));
  }

  private boolean isOnRecord(Address address) {
    List<Address> forms = List.of(address, seeds.resolved(address));
    return mirror.directory().positions().stream()
        .anyMatch(position -> forms.contains(position.server().address()));
  }

  private boolean admit(ServerId newcomer) {
    newcomers.keySet().removeIf(this::isRegistered);
    newcomers.values().removeIf(nanos -> clock.nanos() - nanos > NEWCOMER_NANOS);
    if (newcomers.size() < MAX_NEWCOMERS) {
      newcomers.putIfAbsent(newcomer, clock.nanos());
    }
    return newcomers.containsKey(newcomer);
  }

  private boolean isRegistered(ServerId server) {
    return mirror.directory().position(server) != null;
  }

  private Answer comeBack(String reason) {
    long waitNanos =
        Math.min(Math.max(0, lastSlotNanos - clock.nanos()) + SLOT_NANOS, MAX_WAIT_NANOS);
    lastSlotNanos = clock.nanos() + waitNanos;
    return new Answer.Refused(
        Answer.Refused.Reason.OVERLOADED, reason, (int) NANOSECONDS.toMillis(waitNanos));
  }
}
