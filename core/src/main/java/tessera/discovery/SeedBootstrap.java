package tessera.discovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.ServerIdentity;
import tessera.group.api.Group;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.link.Claim;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * A seed's part in founding the cluster. On request it founds the directory's group, and then
 * creates the directory's board in that group.
 */
public final class SeedBootstrap implements DirectoryMirror.Listener {
  /** A time after any real founding, which takes no more room in a hello than a real one. */
  private static final long LATEST_SECONDS = (1L << 35) - 1;

  private final ServerId self;
  private final ServerIdentity identity;
  private final SeedList seeds;
  private final ClusterPin pin;
  private final DirectoryMirror mirror;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final Clock clock;
  private final long listeningNanos;
  private boolean isFounder;

  /** An adoption may take a founder to another one. */
  private long firstCluster;

  public SeedBootstrap(
      ServerId self,
      ServerIdentity identity,
      SeedList seeds,
      ClusterPin pin,
      DirectoryMirror mirror,
      ReplicaManager groups,
      BoardTable boards,
      Clock clock,
      long listeningNanos) {
    this.self = self;
    this.identity = identity;
    this.seeds = seeds;
    this.pin = pin;
    this.mirror = mirror;
    this.groups = groups;
    this.boards = boards;
    this.clock = clock;
    this.listeningNanos = listeningNanos;
    boards.addListener(this::createIfDirectory);
    mirror.addListener(this);
  }

  @Override
  public void onAdvanced(Event event) {
    if (firstCluster == 0) {
      firstCluster = mirror.directory().cluster();
    }
  }

  /**
   * Returns the time of the founding that this server tells other clusters. A process that took
   * part in it has had no other cluster, so any that lists it is the older one, whatever the clocks
   * said.
   */
  public long foundedSeconds() {
    long recorded = mirror.directory().founded();
    return isFounder && recorded != 0 && identity.cluster() == firstCluster
        ? LATEST_SECONDS
        : recorded;
  }

  /**
   * Attempts to found the directory's group. Once the group exists, the answer is its {@link
   * Report.Location}. The asker must record that roster, because its own seeds may be other ones.
   */
  public Answer tryFounding(Request.FoundCluster request) {
    // This holds even if the group exists. A seed that died in the first founding forms it again
    // with two that were wiped.
    Optional<String> objection =
        identity.cluster() == 0
            ? pin.objectionTo(request).or(() -> objectionTo(request))
            : Optional.empty();
    if (objection.isPresent()) {
      // A refusal would send the request on to the next seed, which may have no objection.
      return new Answer.Invalid(Answer.Invalid.Reason.NOT_POSSIBLE, self + " " + objection.get());
    }
    Board replica = boards.get(DirectoryApp.GROUP);
    if (replica != null && isInterruptedAlone(replica.group())) {
      replica.group().vouch(); // The request would have founded a cluster on an empty disk too.
    }
    if (replica != null && replica.isCreated()) {
      Roster roster = replica.group().roster();
      return new Report.Location(
          DirectoryApp.NAME,
          DirectoryApp.GROUP.number(),
          roster.epoch(),
          roster.servers(),
          roster.isDecreed(),
          List.of());
    }
    if (identity.cluster() == 0 && !seeds.knowOfACluster()) {
      seeds.hurry();
      Optional<String> obstacle = obstacle();
      if (obstacle.isPresent()) {
        return RoutingRefusals.noMajority(self + " " + obstacle.get());
      }
      groups.foundUnanimously(DirectoryApp.GROUP, seeds.founders());
    }
    return new Answer.Created(false);
  }

  /** Whether a sole seed has rebooted during the founding. It can take no command yet. */
  private boolean isInterruptedAlone(Group group) {
    return mirror.directory().cluster() == 0
        && group.roster().equals(new Roster(List.of(self)))
        && group.status() == Group.Status.CATCHING_UP;
  }

  /** Says why another cluster may still count on this seed, if it may. */
  private Optional<String> objectionTo(Request.FoundCluster request) {
    // A restore is meant to replace a cluster that has lost its directory, whose survivors stop.
    boolean isRestore = request.step() == Request.FoundCluster.Step.BEGIN_RESTORE;
    ServerId claimant = seeds.claimant(isRestore ? Claim.INVITED : Claim.LISTED);
    if (claimant != null) {
      return Optional.of(
          "is listed in a cluster that still runs on "
              + claimant
              + ", or to which that server is pinned: let it rejoin that cluster, or stop all of that cluster's servers first");
    }
    return clock.nanos() < listeningNanos ? Optional.of("has only just started") : Optional.empty();
  }

  private Optional<String> obstacle() {
    if (!seeds.silent().isEmpty()) {
      return Optional.of("waits for the seeds at " + seeds.silent());
    } else if (!seeds.founders().contains(self)) {
      return Optional.of("is not among its own seeds");
    }
    return seeds.ambiguity();
  }

  /**
   * Creates the directory's board. Any member may do so, because the group exists only on request
   * and only the first creation takes effect.
   */
  private void createIfDirectory(Board board) {
    Group group = board.group();
    if (!board.isCreated()
        && group.id().equals(DirectoryApp.GROUP)
        && group.status() == Group.Status.MEMBER) {
      isFounder |= identity.cluster() == 0;
      board.create(DirectoryApp.NAME, DirectoryApp.NAME, "{}".getBytes(UTF_8));
    }
  }
}
