package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.ServerIdentity;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/**
 * Stops this server, at its start or at any later time, if most of its seeds belong to another
 * cluster and that shows its own to be the wrong one. There are three such cases:
 *
 * <ul>
 *   <li>The seeds' cluster was restored from a backup of this one.
 *   <li>The seeds' cluster has taken the places of most of this one's directory.
 *   <li>These seeds were never seen in this cluster. The data folder is a stray, or this server
 *       joined on the word of a wrong seed while the right ones were silent.
 * </ul>
 *
 * <p>Otherwise the list of seeds is merely out of date, which must not stop a healthy fleet. A seed
 * that the operator has removed from this cluster counts in none of the cases.
 */
public final class ClusterCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterCheck.class);
  private static final long STARTING_POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(250);

  private final ServerIdentity identity;
  private final ServerRegistration registration;
  private final SeedList seeds;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final Consumer<String> fatal;
  private final Clock.Timer timer;
  private boolean hasWarned;

  public ClusterCheck(
      ServerIdentity identity,
      ServerRegistration registration,
      SeedList seeds,
      DatagramLinks links,
      DirectoryMirror mirror,
      Clock clock,
      Consumer<String> fatal) {
    this.identity = identity;
    this.registration = registration;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.fatal = fatal;
    this.timer = clock.timer(this::poll);
  }

  public void start() {
    timer.setAfter(0);
  }

  private void poll() {
    boolean hasJoined = registration.hasJoined();
    timer.setAfter(hasJoined ? POLL_NANOS : STARTING_POLL_NANOS);
    List<Address> foreign = seeds.foreign();
    if (seeds.areMost(foreign)) {
      onForeign(foreign);
    } else if (hasJoined && !hasSeenSeeds()) {
      if (seeds.areMost(seeds.others().stream().filter(this::isOurs).toList())) {
        identity.onSeedsSeen(seeds.digest());
      } else if (mirror.isWhole()) {
        seeds.hurry(); // Keepers are few, and a wrong choice should end soon.
      }
    }
  }

  private void onForeign(List<Address> foreign) {
    if (seeds.areMost(foreign.stream().filter(this::disprovesOwnCluster).toList())) {
      timer.cancel();
      fatal.accept(
          "the data folder belongs to another cluster than the seeds at " + foreign + " do");
    } else if (!hasWarned) {
      hasWarned = true;
      LOG.warn("The seeds at {} now belong to another cluster; update --seeds", foreign);
    }
  }

  private boolean disprovesOwnCluster(Address seed) {
    FleetPosition listed = listedAt(seed);
    if (listed != null && listed.duty() == FleetPosition.Duty.REMOVED) {
      return false;
    }
    return ClusterIds.lineageOf(links.clusterAt(seed)) == ClusterIds.lineageOf(identity.cluster())
        || (listed == null ? !hasSeenSeeds() : isDirectoryTaken());
  }

  private boolean isDirectoryTaken() {
    Directory copy = mirror.directory();
    long taken =
        copy.roster().servers().stream()
            .map(copy::position)
            .filter(member -> member != null && links.isForeign(member.server().address()))
            .count();
    return taken > copy.roster().size() - copy.roster().majority();
  }

  private boolean hasSeenSeeds() {
    return identity.seenSeeds() == seeds.digest();
  }

  private boolean isOurs(Address seed) {
    return links.clusterAt(seed) == identity.cluster() || listedAt(seed) != null;
  }

  /** An address may have had several servers, of which all but the last were removed. */
  private @Nullable FleetPosition listedAt(Address address) {
    FleetPosition listed = null;
    for (FleetPosition position : mirror.directory().positions()) {
      if (position.server().address().equals(address)
          && (listed == null || listed.duty() == FleetPosition.Duty.REMOVED)) {
        listed = position;
      }
    }
    return listed;
  }
}
