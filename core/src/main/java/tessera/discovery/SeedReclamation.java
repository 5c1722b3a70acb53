package tessera.discovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.api.Group;
import tessera.link.Claim;
import tessera.link.DatagramLinks;
import tessera.link.Occupant;
import tessera.runtime.Clock;

/**
 * Delivers late the refusal of an {@code init} that ran on seeds which were cut off from their
 * cluster. A running server of the first cluster reclaims such a seed, which fences the cluster
 * that it founded. An adoption then keeps that cluster's boards as copies. Once it has boards, only
 * a server with a working group reclaims it: one without may just have been forgotten when its
 * cluster was retired.
 *
 * <p>The first cluster is the one whose directory works without the seeds, or that lists a process
 * which {@linkplain SeedBootstrap#foundedSeconds has founded} the other. Only if neither holds do
 * the times of the foundings choose the side that serves until an operator decides.
 */
public final class SeedReclamation {
  /** A server that was frozen needs a moment to learn that its groups have ceased to work. */
  private static final long PROOF_NANOS = SECONDS.toNanos(3);

  private final ServerRegistration registration;
  private final SeedList seeds;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final BoardTable boards;
  private final ClusterCheck.Fencing fencing;
  private final Clock clock;
  private Consumer<String> fatal;

  /** Since when a group here has worked while a seed was to be reclaimed. */
  private long workingSinceNanos = Clock.NEVER;

  /** A claim counts once, or it would raise a fence again that an operator has lifted. */
  private @Nullable Occupant heeded;

  public SeedReclamation(
      ServerRegistration registration,
      SeedList seeds,
      DatagramLinks links,
      DirectoryMirror mirror,
      BoardTable boards,
      ClusterCheck.Fencing fencing,
      Clock clock,
      Consumer<String> fatal) {
    this.registration = registration;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.boards = boards;
    this.fencing = fencing;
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

  /** Checks, as it must often do, whether this server was reclaimed, and if so fences it. */
  void poll() {
    boolean isWorking = seeds.foreign().stream().anyMatch(this::hasRightTo) && hasWorkingGroup();
    workingSinceNanos = isWorking ? Math.min(workingSinceNanos, clock.nanos()) : Clock.NEVER;

    Directory copy = mirror.directory();
    Occupant reclaimant = links.reclaimant();
    // A lone stray is left to the ClusterCheck, which stops it.
    if (reclaimant != null
        && !reclaimant.equals(heeded)
        && copy.cluster() != 0
        && (registration.hasJoined() || hasWorkingGroup())) {
      heeded = reclaimant;
      if (!copy.isRestored()
          && ClusterId.lineageOf(reclaimant.cluster())
              != ClusterId.lineageOf(registration.cluster())) {
        fencing.onReplacedBy(reclaimant, true);
      }
    }
  }

  boolean hasWorkingGroup() {
    return boards.all().stream().anyMatch(it -> it.group().status() == Group.Status.MEMBER);
  }

  /** A server that has not joined since it started may be a stray, and so has no right to any. */
  boolean hasRightTo(Address seed) {
    Directory copy = mirror.directory();
    Occupant occupant = links.occupantOf(seed);
    return registration.hasJoined()
        && occupant != null
        && ServerCaller.isClaimed(copy, occupant.server(), occupant.advertised())
        && (occupant.facts().founded() == 0
            || occupant.facts().founded() >= copy.founded()
            || directoryWorksWithoutSeeds())
        && !isRestored(seed);
  }

  private boolean directoryWorksWithoutSeeds() {
    Board replica = boards.get(DirectoryApp.GROUP);
    return replica != null
        && replica.group().status() == Group.Status.MEMBER
        && replica.group().roster().size() > 1
        && seeds.areMost(seeds.foreign());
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
        && !fencing.isFenced()
        && (occupant.claim() != Claim.IN_USE || workingSinceNanos <= clock.nanos() - PROOF_NANOS);
  }
}
