package tessera.discovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Succession;
import tessera.base.Address;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.group.ServerIdentity;
import tessera.link.DatagramLinks;
import tessera.link.Occupant;
import tessera.runtime.Clock;

/**
 * Takes this server out of service, at its start or at any later time, if most of its seeds belong
 * to another cluster and that shows its own to be the wrong one. There are three such cases:
 *
 * <ul>
 *   <li>The seeds' cluster has taken the places of most of this one's directory.
 *   <li>The seeds' cluster was restored from a backup, and this one's directory does not answer.
 *       Names and addresses prove no more than that, since the restore may be a trial.
 *   <li>These seeds were never seen in this cluster. The data folder is a stray, or this server
 *       joined on the word of a wrong seed while the right ones were silent.
 * </ul>
 *
 * <p>If another cluster has replaced this one, the server is fenced and keeps running, because it
 * may hold edits that the other lacks. A stray stops. A seed whose directory is related to this one
 * by recoveries does not count as another cluster here.
 *
 * <p>In any other case the list of seeds is merely out of date, which must not stop a healthy
 * fleet. A seed that the operator has removed from this cluster counts in none of the cases. An
 * excerpt does not show which those are, so its server first asks a keeper.
 *
 * <p>A running cluster makes its seeds refuse {@code init}, unless they are cut off from it. If
 * they have founded a cluster that way, it is they who are fenced ({@link SeedReclamation}).
 */
public final class ClusterCheck {
  /** What the check needs of the fence. */
  public interface Fencing {
    /** Whether only recoveries of the directory may have given the seed another id. */
    boolean mayBeKin(Occupant seed);

    boolean isFenced();

    /**
     * Fences this server because of a server of a cluster that has replaced or reclaimed its own.
     *
     * @param isProven false if that follows only from the silence of this cluster's directory
     */
    void onReplacedBy(Occupant seed, boolean isProven);
  }

  /** What one foreign seed shows about this server's cluster. */
  private enum Evidence {
    NONE,
    WRONG_CLUSTER,
    REPLACED,
    REPLACED_UNLESS_DIRECTORY_ANSWERS
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClusterCheck.class);
  private static final long STARTING_POLL_NANOS = MILLISECONDS.toNanos(50);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(250);

  /**
   * How long this server's own directory has to answer, once the seeds are seen to be foreign. The
   * former seeds may have been its keepers, and it takes a while to find others.
   */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(30);

  private static final long CALL_NANOS = SECONDS.toNanos(3);

  private final ServerIdentity identity;
  private final ServerRegistration registration;
  private final SeedReclamation reclamation;
  private final SeedList seeds;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final DirectoryForwarder forwarder;
  private final Fencing fencing;
  private final Clock clock;
  private final Clock.Timer timer;

  /** When each seed had last answered as it was reported. One that is off must not fence again. */
  private final Map<Address, Long> reportedNanos = new HashMap<>();

  /** The present doubt, for as long as most seeds are foreign. */
  private @Nullable Inquiry inquiry;

  public ClusterCheck(
      ServerIdentity identity,
      ServerRegistration registration,
      SeedReclamation reclamation,
      SeedList seeds,
      DatagramLinks links,
      DirectoryMirror mirror,
      DirectoryClient directory,
      DirectoryForwarder forwarder,
      Fencing fencing,
      Clock clock) {
    this.identity = identity;
    this.registration = registration;
    this.reclamation = reclamation;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.directory = directory;
    this.forwarder = forwarder;
    this.fencing = fencing;
    this.clock = clock;
    this.timer = clock.timer(this::poll);
  }

  /** Lists the servers of a copy of the directory. */
  public static Report.Roll rollOf(Directory copy) {
    var members = new ArrayList<Report.Site>();
    var removed = new ArrayList<Report.Site>();
    for (FleetPosition position : copy.positions()) {
      (position.duty() == FleetPosition.Duty.REMOVED ? removed : members)
          .add(
              new Report.Site(
                  position.id(), position.server().address(), position.server().zone()));
    }
    Succession succession = copy.succession();
    boolean hasReplaced = succession != null && !succession.yields();
    return new Report.Roll(members, removed, hasReplaced ? copy.formerServers() : null);
  }

  public void start() {
    timer.setAfter(0);
  }

  private void poll() {
    reclamation.poll();
    Directory copy = mirror.directory();
    boolean hasJoined = registration.hasJoined();
    timer.setAfter(hasJoined ? POLL_NANOS : STARTING_POLL_NANOS);
    if (hasJoined && identity.seenSeeds() == ServerIdentity.SEEDS_UNRECORDED) {
      identity.onSeedsSeen(seeds.digest());
    }
    List<Address> foreign = seeds.foreign().stream().filter(seed -> !mayBeKin(seed)).toList();
    if (seeds.areMost(foreign)) {
      onForeign(foreign);
      return;
    }
    inquiry = null;
    if (hasJoined && !hasSeenSeeds()) {
      Report.Roll roll = rollOf(copy);
      if (seeds.areMost(seeds.others().stream().filter(seed -> isOurs(seed, roll)).toList())) {
        identity.onSeedsSeen(seeds.digest());
      } else if (mirror.isWhole()) {
        seeds.hurry(); // Keepers are few, and a wrong choice should end soon.
      }
    }
  }

  private boolean mayBeKin(Address seed) {
    return fencing.mayBeKin(requireNonNull(links.occupantOf(seed)));
  }

  private void onForeign(List<Address> foreign) {
    List<Long> clusters = foreign.stream().map(links::clusterAt).toList();
    if (inquiry == null || !inquiry.clusters.equals(clusters)) {
      inquiry = new Inquiry(clusters);
      LOG.warn("The seeds at {} belong to another cluster; check --seeds", foreign);
    }
    if (identity.cluster() == 0) {
      return; // This server is pinned, and waits for its own cluster.
    }
    Inquiry current = inquiry;
    List<Address> telling =
        foreign.stream().filter(seed -> current.evidenceOf(seed) != Evidence.NONE).toList();
    if (!seeds.areMost(telling)) {
      current.ask();
    } else if (telling.stream().allMatch(it -> current.evidenceOf(it) == Evidence.WRONG_CLUSTER)) {
      timer.cancel();
      reclamation.endForGood(
          "the data folder belongs to another cluster than the seeds at "
              + foreign
              + " do; check --data and --seeds, and salvage its boards before you empty it");
    } else {
      telling.forEach(seed -> report(seed, current.evidenceOf(seed)));
      current.ask();
    }
  }

  private void report(Address seed, Evidence evidence) {
    Occupant occupant = requireNonNull(links.occupantOf(seed));
    Long before = reportedNanos.put(seed, occupant.heardNanos());
    if (evidence != Evidence.WRONG_CLUSTER && (before == null || before < occupant.heardNanos())) {
      fencing.onReplacedBy(occupant, evidence == Evidence.REPLACED);
    }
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

  private boolean isOurs(Address seed, Report.Roll roll) {
    return links.clusterAt(seed) == identity.cluster()
        || isAmong(seed, roll.members())
        || isAmong(seed, roll.removed());
  }

  private boolean isAmong(Address seed, List<Report.Site> sites) {
    Address advertised = links.advertisedAt(seed);
    return sites.stream()
        .anyMatch(site -> site.address().equals(seed) || site.address().equals(advertised));
  }

  /** Finds out whether this server's own directory works, and which servers it lists. */
  private final class Inquiry {
    private final List<Long> clusters;
    private final long deadlineNanos = clock.nanos() + PATIENCE_NANOS;
    private Report.@Nullable Roll answer;
    private boolean isAsking;

    Inquiry(List<Long> clusters) {
      this.clusters = clusters;
    }

    Evidence evidenceOf(Address seed) {
      Report.Roll roll = answer == null || mirror.isWhole() ? rollOf(mirror.directory()) : answer;
      boolean isMember = isAmong(seed, roll.members());
      boolean isUnanswered = answer == null && clock.nanos() >= deadlineNanos;
      boolean isRestored = reclamation.isRestored(seed);
      if (reclamation.hasRightTo(seed)) {
        return reclamation.isDefiedBy(seed, deadlineNanos) && isDirectoryTaken()
            ? evidenceOfUnrelated(seed)
            : Evidence.NONE;
      } else if (!isMember && isAmong(seed, roll.removed())) {
        return Evidence.NONE; // An address may have had several servers; only the last counts.
      } else if (isMember && isDirectoryTaken()) {
        return isRestored ? Evidence.REPLACED_UNLESS_DIRECTORY_ANSWERS : evidenceOfUnrelated(seed);
      } else if (answer == null && !isUnanswered && !mirror.isWhole()) {
        return Evidence.NONE;
      } else if (!isMember && !hasSeenSeeds()) {
        return Evidence.WRONG_CLUSTER; // It may be this server's list alone, so fence nobody.
      }
      return isUnanswered && isRestored
          ? Evidence.REPLACED_UNLESS_DIRECTORY_ANSWERS
          : Evidence.NONE;
    }

    /**
     * Judges a seed of an unrelated cluster that has taken the place of this one's directory. Only
     * a lone stray stops. Any other server is fenced, so that an adoption can keep its boards. One
     * that has restarted first leaves its peers the time to reclaim the seeds.
     */
    private Evidence evidenceOfUnrelated(Address seed) {
      if (requireNonNull(links.occupantOf(seed)).facts().isFenced()) {
        return Evidence.NONE;
      } else if (registration.hasJoined() || fencing.isFenced()) {
        return Evidence.REPLACED;
      } else if (!reclamation.hasWorkingGroup()) {
        return Evidence.WRONG_CLUSTER;
      }
      return clock.nanos() >= deadlineNanos ? Evidence.REPLACED : Evidence.NONE;
    }

    void ask() {
      if (answer == null && !isAsking) {
        isAsking = true;
        directory.catchUp(clock.nanos() + CALL_NANOS, this::onCaughtUp, this::onAnswer);
      }
    }

    private void onCaughtUp() {
      if (mirror.isWhole()) {
        onAnswer(rollOf(mirror.directory()));
      } else {
        forwarder.refer(new Command.ListServers(), clock.nanos() + CALL_NANOS, this::onAnswer);
      }
    }

    private void onAnswer(Answer outcome) {
      isAsking = false;
      if (outcome instanceof Report.Roll roll) {
        answer = roll;
      }
    }
  }
}
