package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.board.BoardTable;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.link.Claim;
import tessera.link.DatagramLinks;
import tessera.link.Occupant;
import tessera.runtime.Clock;

/**
 * Delivers late the refusal of an {@code init} that ran on seeds which were cut off from their
 * cluster. A running server of the older cluster reclaims such a seed, which stops the cluster that
 * it founded. Once that cluster has boards, it takes a server with a working group to do so: one
 * without may just have been forgotten when its cluster was retired.
 */
public final class SeedReclamation {
  /** A server that was frozen needs a moment to learn that its groups have ceased to work. */
  private static final long PROOF_NANOS = SECONDS.toNanos(3);

  private static final long NOTICE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** How often a founder tells its cluster before it stops, since a hello may be lost. */
  private static final int NOTICES = 3;

  private final ServerRegistration registration;
  private final SeedList seeds;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final Clock clock;
  private Consumer<String> fatal;

  /** Since when a group here has worked while a seed was to be reclaimed. */
  private long workingSinceNanos = Clock.NEVER;

  public SeedReclamation(
      ServerRegistration registration,
      SeedList seeds,
      DatagramLinks links,
      DirectoryMirror mirror,
      BoardTable boards,
      Clock clock,
      Consumer<String> fatal) {
    this.registration = registration;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.boards = boards;
    this.clock = clock;
    this.fatal = fatal;
    links.useForeignClaims(this::claimOnForeigner);
  }

  /**
   * Sets how this server ends once it is found to be in the wrong cluster. A supervisor should not
   * start it again, because it would serve that cluster until it was found once more.
   */
  public void endWith(Consumer<String> fatal) {
    this.fatal = fatal;
  }

  void endForGood(String why) {
    fatal.accept(why);
  }

  /**
   * Checks, as it must often do, whether this server was reclaimed, and if so begins to stop it.
   */
  boolean stopsThisServer() {
    boolean isWorking =
        seeds.foreign().stream().anyMatch(this::hasRightTo)
            && boards.all().stream().anyMatch(it -> it.group().status() == Group.Status.MEMBER);
    workingSinceNanos = isWorking ? Math.min(workingSinceNanos, clock.nanos()) : Clock.NEVER;

    Directory copy = mirror.directory();
    Occupant reclaimant = links.reclaimant();
    if (reclaimant == null
        || copy.cluster() == 0
        || copy.founded() < reclaimant.facts().founded()
        || copy.isRestored()) {
      return false;
    } else if (reclaimant.cluster() == copy.cluster()) {
      fatal.accept(
          "init founded this server's cluster on "
              + reclaimant.server()
              + ", a seed of another cluster that still runs: see that seed's log");
    } else {
      Roster roster = copy.roster();
      boolean isFounder = roster.epoch() == 0 && roster.contains(seeds.ownName());
      stopAfter(
          isFounder ? NOTICES : 0,
          "this server is a seed of another cluster, which still runs on "
              + reclaimant.server()
              + ": give it an empty folder to rejoin, or stop all of that cluster's servers");
    }
    return true;
  }

  /** A server that has not joined since it started may be a stray, and so has no right to any. */
  boolean hasRightTo(Address seed) {
    Directory copy = mirror.directory();
    Occupant occupant = links.occupantOf(seed);
    return registration.hasJoined()
        && occupant != null
        && ServerCaller.isClaimed(copy, occupant.server(), occupant.advertised())
        && (occupant.facts().founded() == 0 || occupant.facts().founded() >= copy.founded())
        && !isRestored(seed);
  }

  /** Whether a seed that this server is too weak to reclaim still ran after a given time. */
  boolean isDefiedBy(Address seed, long nanos) {
    Occupant occupant = links.occupantOf(seed);
    return occupant != null
        && occupant.claim() == Claim.IN_USE
        && occupant.heardNanos() > nanos
        && workingSinceNanos == Clock.NEVER;
  }

  /** A recovery keeps the lineage too, so a caller that could meet one must rule that out first. */
  boolean isRestored(Address seed) {
    Occupant occupant = links.occupantOf(seed);
    return occupant != null
        && (occupant.claim() == Claim.SUPERSEDED
            || ClusterId.lineageOf(occupant.cluster())
                == ClusterId.lineageOf(registration.cluster()));
  }

  private Claim claimOnForeigner(Address advertised) {
    if (seeds.foreign().stream().anyMatch(seed -> reclaims(seed, advertised))) {
      return Claim.RECLAIMED;
    }
    Directory copy = mirror.directory();
    return copy.isRestored() ? Claim.SUPERSEDED : copy.hasBoards() ? Claim.IN_USE : Claim.NONE;
  }

  private boolean reclaims(Address seed, Address advertised) {
    Occupant occupant = links.occupantOf(seed);
    return occupant != null
        && occupant.advertised().equals(advertised)
        && occupant.facts().founded() != 0
        && hasRightTo(seed)
        && (occupant.claim() != Claim.IN_USE || workingSinceNanos <= clock.nanos() - PROOF_NANOS);
  }

  private void stopAfter(int notices, String reason) {
    if (notices == 0) {
      fatal.accept(reason);
      return;
    }
    links.useClaims((server, address) -> Claim.RECLAIMED);
    mirror.directory().positions().forEach(it -> links.call(it.id(), it.server().address()));
    clock.timer(() -> stopAfter(notices - 1, reason)).setAfter(NOTICE_INTERVAL_NANOS);
  }
}
