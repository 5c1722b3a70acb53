package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.Request.FoundCluster;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.group.ServerIdentity;
import tessera.link.Claim;
import tessera.link.DatagramLinks;
import tessera.runtime.Clock;

/**
 * Holds a server to the cluster that its operator has named, or that it has recorded. An empty disk
 * says nothing, so this is all that tells a wiped seed from a new one, or a replacement from a
 * stranger with the same name.
 *
 * <p>Only the lineage of the id is compared. A restore and a recovered directory keep that, and
 * must not need every server's settings to change.
 *
 * <p>A seed that is not pinned still keeps a <em>note</em> once its cluster has servers besides the
 * seeds, since those may outlive a wipe of all seeds. The note only makes it refuse {@code init}.
 */
public final class ClusterPin implements DirectoryMirror.Listener {
  /** The data folder is of another cluster, so another start would not help. */
  public static final class WrongFolderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private WrongFolderException(String message) {
      super(message);
    }
  }

  /** A seed that has just started listens for longer than this before it founds a cluster. */
  private static final long CLAIM_NANOS = MILLISECONDS.toNanos(250);

  private final ServerIdentity identity;
  private final SeedList seeds;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final Clock.Timer timer;
  private final Consumer<String> fatal;
  private long pinned;
  private @Nullable LongConsumer store;
  private boolean isRecorded;
  private @Nullable String foundNote;
  private @Nullable Runnable noteWriter;

  /** The first argument is an id that the cluster has or has had, or 0 for no pin. */
  public ClusterPin(
      long pinned,
      ServerIdentity identity,
      SeedList seeds,
      DatagramLinks links,
      DirectoryMirror mirror,
      Clock clock,
      Consumer<String> fatal) {
    this.pinned = pinned;
    this.identity = identity;
    this.seeds = seeds;
    this.links = links;
    this.mirror = mirror;
    this.timer = clock.timer(this::claimSeeds);
    this.fatal = fatal;
  }

  /**
   * Must be called before any replica is recovered.
   *
   * @throws WrongFolderException if the log is of another cluster
   */
  public void enforce() {
    mirror.addListener(this);
    if (pinned == 0) {
      return;
    } else if (excludes(identity.cluster())) {
      throw new WrongFolderException(
          "the data folder belongs to cluster %x, but this server is pinned to %x; change --data, --cluster or --pin-file"
              .formatted(identity.cluster(), pinned));
    }
    links.neverJoin(this::excludes);
    timer.setAfter(0);
  }

  /**
   * Has this server pin itself to the first cluster that it joins, and to any that an operator has
   * it adopted by. The store keeps the id outside the data folder.
   */
  public void recordIn(LongConsumer store) {
    this.store = store;
    follow(identity.cluster());
  }

  /**
   * Has this server keep a note outside its data folder, if it is a seed.
   *
   * @param found where an earlier process has left one, if it has
   */
  public void keepNote(@Nullable String found, Runnable writer) {
    foundNote = found;
    noteWriter = writer;
    if (found != null) {
      timer.setWithin(0);
    }
    noteOtherServers();
  }

  private void noteOtherServers() {
    Runnable writer = noteWriter;
    if (writer != null && seeds.includeThisServer() && hasOtherServers(mirror.directory())) {
      noteWriter = null;
      writer.run();
    }
  }

  /** Only a large fleet has excerpts. */
  private boolean hasOtherServers(Directory copy) {
    return !copy.isWhole()
        || copy.positions().stream().anyMatch(it -> !seeds.include(it.server().address()));
  }

  private boolean excludes(long cluster) {
    return cluster != 0
        && pinned != 0
        && ClusterId.lineageOf(cluster) != ClusterId.lineageOf(pinned);
  }

  /** Returns the lineage of the cluster that this request would found, or 0 for a new one. */
  public int lineageFor(FoundCluster request) {
    // The oldest backups do not name their cluster.
    return isRestore(request) && request.lineage() == 0
        ? ClusterId.lineageOf(pinned)
        : request.lineage();
  }

  /** Says why this server, which has no cluster, takes no part in that founding. */
  Optional<String> objectionTo(FoundCluster request) {
    if (pinned == 0 && foundNote != null && !isRestore(request)) {
      return Optional.of(
          "was a seed of a cluster that has other servers, and has yet to find them: let it rejoin, or restore a backup. For a new cluster, use a new secret, or delete %s and restart"
              .formatted(foundNote));
    } else if (pinned == 0
        || (isRestore(request) && lineageFor(request) == ClusterId.lineageOf(pinned))) {
      return Optional.empty();
    }
    String remedy =
        isRestore(request)
            ? "but the backup is of another"
            : "and has yet to find it: let it rejoin, or restore a backup of that cluster";
    return Optional.of(
        "is pinned to cluster %x, %s. For a new cluster, start it without --cluster, and delete its --pin-file"
            .formatted(pinned, remedy));
  }

  private static boolean isRestore(FoundCluster request) {
    return request.step() == FoundCluster.Step.BEGIN_RESTORE;
  }

  /**
   * One seed founds a cluster for all of them, and need not be pinned itself. So an empty server
   * claims the other seeds on behalf of its cluster, which makes them refuse all but a restore.
   */
  private void claimSeeds() {
    if (identity.cluster() == 0) {
      timer.setAfter(CLAIM_NANOS);
      if (seeds.includeThisServer()) {
        seeds.met().forEach(this::claim);
      }
    }
  }

  private void claim(ServerId seed) {
    Address address = links.addressOf(seed);
    if (address != null && links.clusterOf(seed) == 0) {
      links.call(seed, address, Claim.LISTED);
    }
  }

  /** A seed that is not pinned can still restore another cluster's backup onto this one. */
  @Override
  public void onAdvanced(Event event) {
    follow(mirror.directory().cluster());
    noteOtherServers();
  }

  private void follow(long cluster) {
    if (store != null && cluster != 0 && (isRecorded ? excludes(cluster) : !excludes(cluster))) {
      isRecorded = true;
      pinned = cluster;
      store.accept(cluster);
    }
    if (excludes(cluster)) {
      fatal.accept(
          "cluster %x was founded on this server, which is pinned to %x; empty its folder, or change --cluster or --pin-file"
              .formatted(cluster, pinned));
    }
  }
}
