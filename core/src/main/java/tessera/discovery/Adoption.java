package tessera.discovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Report;
import tessera.api.Report.ServerHoldings.Seal;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.LoggedEdits;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.ServerIdentity;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.replica.ReplicaManager;
import tessera.link.DatagramLinks;
import tessera.link.Occupant;
import tessera.log.Log;
import tessera.runtime.Clock;

/**
 * Moves this server to another directory of its lineage, without a restart. This is the only place
 * where a server's cluster id changes.
 *
 * <p>What the new directory or one of its ancestors has issued stays, and the server offers it as
 * after any loss. Groups and eras from any other directory become kept copies, since their numbers
 * may mean something else there. The id is written last, so a crash leaves either a server that is
 * adopted, or one that has lost some replicas in its old cluster and can be adopted again.
 */
public final class Adoption {
  private static final Logger LOG = LoggerFactory.getLogger(Adoption.class);

  /** A survey greets each silent server several times within this time. */
  private static final long HEARD_NANOS = SECONDS.toNanos(5);

  private static final long REVIEW_NANOS = SECONDS.toNanos(1);

  /** What an adoption does to one board. */
  public enum Effect {
    NONE,
    /** The replica here is of an earlier era than the directory lists, and so freezes. */
    FREEZES,
    /** The replica here is of a group or an era from a rival directory, and becomes a kept copy. */
    SETS_ASIDE,
    /** This server knows a higher era than the directory lists, and so that era goes on. */
    SUPERSEDES
  }

  /**
   * What a server knows of one board.
   *
   * @param board empty if the server does not know the name
   * @param era that of its replica or its tombstone, or 0
   * @param heardEra the highest that it knows of, from a peer or from its mirror
   * @param hasReplica false also for an empty replica, which has nothing to freeze or set aside
   * @param unsealedEra see {@link LoggedEdits#unsealedEraOf}
   */
  public record Holding(
      GroupId group, String board, int era, int heardEra, boolean hasReplica, int unsealedEra) {
    /**
     * Says what it does to this board if its server goes from one cluster to another.
     *
     * @param listedEra the group's era in the target's directory, or its own if it has no entry
     */
    public Effect effectOf(ClusterId own, ClusterId target, int listedEra) {
      if (isForeign(era, own, target)) {
        return hasReplica ? Effect.SETS_ASIDE : Effect.NONE;
      } else if ((isForeign(heardEra, own, target) ? era : heardEra) > listedEra) {
        return Effect.SUPERSEDES;
      }
      return era < listedEra && hasReplica ? Effect.FREEZES : Effect.NONE;
    }

    /** Returns the latest era that its server still knows of after that adoption, or 0. */
    public int latestEraAfter(ClusterId own, ClusterId target) {
      return isForeign(era, own, target) ? 0 : isForeign(heardEra, own, target) ? era : heardEra;
    }

    private boolean isForeign(int someEra, ClusterId own, ClusterId target) {
      return !target.descendsFrom(own)
          && Directory.issuerOf(group, someEra) >= own.generationsSharedWith(target);
    }
  }

  private final ServerIdentity identity;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final ReplicaManager groups;
  private final BoardTable boards;
  private final DeletedGroups deleted;
  private final Log log;
  private final Clock clock;
  private final Clock.Timer reviewer;
  private final Set<Long> formerIds = new HashSet<>();
  private long adoptedNanos;
  private Consumer<ClusterId> listener = unused -> {};

  public Adoption(
      ServerIdentity identity,
      DatagramLinks links,
      DirectoryMirror mirror,
      DirectoryClient directory,
      ReplicaManager groups,
      BoardTable boards,
      DeletedGroups deleted,
      Log log,
      Clock clock) {
    this.identity = identity;
    this.links = links;
    this.mirror = mirror;
    this.directory = directory;
    this.groups = groups;
    this.boards = boards;
    this.deleted = deleted;
    this.log = log;
    this.clock = clock;
    this.reviewer = clock.timer(this::reviewPromise);
    this.adoptedNanos = clock.nanos();
    if (identity.promised().id() != 0) {
      reviewer.setAfter(0);
    }
    links.useForeignListener(this::onClusterMet);
  }

  /** Sets who is told of each cluster that this server has left. */
  public void useListener(Consumer<ClusterId> listener) {
    this.listener = listener;
  }

  public ClusterId cluster() {
    return identity.clusterId();
  }

  /** Whether this process has left that cluster, whose other servers may still run. */
  public boolean hasLeft(ClusterId cluster) {
    return formerIds.contains(cluster.id());
  }

  /** Whether that server has answered a greeting from a recovery that this one had no part in. */
  public boolean hasGoneOnWithout(ServerId other) {
    ClusterId theirs = lastHeardOf(other, HEARD_NANOS);
    ClusterId own = cluster();
    return theirs.generation() > 0
        && theirs.generationsSharedWith(own) > 0
        && theirs.id() != own.id()
        && !own.descendsFrom(theirs);
  }

  /**
   * Whether that server has just answered a greeting with the id of one of this one's ancestors. An
   * answer from before this server's adoption does not count, as the other may have led it.
   */
  public boolean hasStayedBehind(ServerId other) {
    long withinNanos = Math.min(HEARD_NANOS, clock.nanos() - adoptedNanos);
    return cluster().descendsFrom(lastHeardOf(other, withinNanos));
  }

  private ClusterId lastHeardOf(ServerId other, long withinNanos) {
    Address address = links.addressOf(other);
    Occupant occupant = address == null ? null : links.occupantOf(address);
    return occupant != null
            && occupant.server().equals(other)
            && clock.nanos() - occupant.heardNanos() < withinNanos
        ? occupant.facts().ancestry()
        : ClusterId.NONE;
  }

  /** Returns whether a replica would lose history if an adoption set it aside now. */
  public boolean mustWait() {
    return groups.needsLoggedMessages();
  }

  /** Lists the boards on which an adoption could have an effect, by their groups' numbers. */
  public List<Holding> holdings() {
    var holdings = new ArrayList<>(held());
    holdings.removeIf(holding -> holding.group().equals(DirectoryApp.GROUP));
    for (BoardEntry board : mirror.directory().boards()) {
      if (!board.isDirectory() && board.roster().era() > 0 && !groups.hasHeardOf(board.group())) {
        holdings.add(
            new Holding(
                board.group(), board.name(), 0, board.roster().era(), false, LoggedEdits.NO_ERA));
      }
    }
    return holdings;
  }

  /** Lists the deletions that this lane's replicas and its mirror show. */
  public List<Seal> seals() {
    return Stream.concat(
            boards.all().stream()
                .filter(LoggedEdits::hasSafeSeal)
                .map(it -> new Seal(it.group().id().number(), it.group().logEra())),
            mirror.directory().knownDeletedBoards().stream()
                .filter(it -> it.sealedEra() != null)
                .map(it -> new Seal(it.group().number(), requireNonNull(it.sealedEra()))))
        .toList();
  }

  /**
   * Adopts this server, unless it has that id already.
   *
   * @param setAside the groups whose era here must not go on, and becomes a kept copy instead
   * @param members where the target's directory is, if that is known
   * @param done is run once the adoption would outlast a crash
   */
  public void adopt(
      ClusterId target, Set<GroupId> setAside, List<Report.Site> members, Runnable done) {
    ClusterId own = cluster();
    if (own.id() != target.id()) {
      for (Holding holding : held()) {
        // Members that are adopted together would keep their old directory working under the new
        // id.
        boolean isReplaced = holding.group().equals(DirectoryApp.GROUP) && !members.isEmpty();
        if (isReplaced
            || holding.isForeign(holding.era(), own, target)
            || setAside.contains(holding.group())) {
          groups.disown(holding.group());
        } else if (holding.isForeign(holding.heardEra(), own, target)) {
          groups.thaw(holding.group());
        }
      }
      if (target.descendsFrom(own) && setAside.isEmpty()) {
        links.advanceCluster(target.id());
      } else {
        deleted.forgetDirectory();
        mirror.abandon();
        links.setCluster(target.id());
      }
      formerIds.add(own.id());
      identity.join(target);
      adoptedNanos = clock.nanos();
      listener.accept(own);
      LOG.info("This server leaves cluster {}, and is adopted by {}", own, target);
    }
    if (!members.isEmpty()) {
      members.forEach(member -> links.learn(member.server(), member.address()));
      directory.onMovedTo(members.stream().map(Report.Site::server).toList());
    }
    log.afterSync(done);
  }

  /** Adopts this server into a descendant. That sets nothing aside. */
  public void join(ClusterId descendant) {
    adopt(descendant, Set.of(), List.of(), () -> {});
  }

  /**
   * Agrees to be adopted by a descendant as soon as any of its servers is met. A recovery has all
   * its servers agree first, because it can give them no order once it has changed its own id.
   */
  public void promise(ClusterId descendant, Runnable done) {
    if (descendant.descendsFrom(cluster())) {
      identity.promise(descendant);
      reviewer.setAfter(REVIEW_NANOS);
    }
    log.afterSync(done);
  }

  /** Keeps the promise, if it was given to that cluster. */
  public void onClusterMet(long id) {
    if (id != 0 && id == identity.promised().id()) {
      join(identity.promised());
    }
  }

  /**
   * Withdraws the promise if the old directory works after all. The recovery has then failed, and a
   * server that took its id before a crash must not draw a working fleet after it.
   */
  private void reviewPromise() {
    ClusterId promised = identity.promised();
    if (promised.id() != 0) {
      directory.catchUp(
          clock.nanos() + REVIEW_NANOS,
          () -> {
            if (identity.promised().equals(promised)) {
              identity.promise(ClusterId.NONE);
            }
          },
          unused -> {});
      reviewer.setAfter(REVIEW_NANOS);
    }
  }

  /** Lists the replicas and the tombstones. */
  private List<Holding> held() {
    var held = new TreeMap<Integer, Holding>();
    for (GroupId group : groups.tombstones()) {
      int era = groups.rosterInTombstone(group).orElseThrow().era();
      held.put(group.number(), holding(group, era, era, null));
    }
    for (Board replica : boards.all()) {
      GroupId group = replica.group().id();
      Roster roster = replica.group().roster();
      int heardEra = requireNonNullElse(replica.group().successor(), roster).era();
      held.put(group.number(), holding(group, roster.era(), heardEra, replica));
    }
    return List.copyOf(held.values());
  }

  private Holding holding(GroupId group, int era, int heardEra, @Nullable Board replica) {
    BoardEntry listed = mirror.directory().boardOf(group);
    return new Holding(
        group,
        listed != null ? listed.name() : replica != null ? replica.name() : "",
        era,
        listed == null ? heardEra : Math.max(heardEra, listed.roster().era()),
        replica != null && !replica.group().hasEmptyLog(),
        replica == null ? LoggedEdits.NO_ERA : LoggedEdits.unsealedEraOf(replica));
  }
}
