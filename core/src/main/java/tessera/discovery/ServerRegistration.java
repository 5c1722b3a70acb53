package tessera.discovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Siblings;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.ChangeRejection;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.directory.ServerEntry;
import tessera.group.ServerIdentity;
import tessera.link.DatagramLinks;
import tessera.link.NameRegistry;
import tessera.runtime.Clock;

/**
 * Registers this server with the directory at each start, and lets the links look up addresses in
 * the mirror. It stops the server if another process has its name, and is running.
 *
 * <p>Lane 0 registers all lanes in one change, so placement never sees only some of them. The other
 * lanes wait to be listed.
 */
public final class ServerRegistration implements DirectoryMirror.Listener, NameRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(ServerRegistration.class);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

  private final Siblings<ServerRegistration> lanes;
  private final ServerIdentity identity;
  private final DatagramLinks links;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final OldDiskCheck oldDiskCheck;
  private final Consumer<String> fatal;
  private final Clock.Timer poller;
  private final Clock clock;
  private ServerEntry self;
  private BooleanSupplier announceCopies = () -> false;
  private @Nullable List<Integer> lanesWithCopies;
  private boolean hasAskedLanes;
  private @Nullable NameClaim claim;
  private boolean registering;
  private boolean joined;
  private boolean hasHeldReplica;
  private long knownHistory;
  private boolean hadSoleMember;

  public ServerRegistration(
      ServerEntry self,
      Siblings<ServerRegistration> lanes,
      ServerIdentity identity,
      DatagramLinks links,
      DirectoryMirror mirror,
      DirectoryClient directory,
      OldDiskCheck oldDiskCheck,
      Clock clock,
      Consumer<String> fatal) {
    this.self = self;
    this.lanes = lanes;
    this.identity = identity;
    this.links = links;
    this.mirror = mirror;
    this.directory = directory;
    this.oldDiskCheck = oldDiskCheck;
    this.fatal = fatal;
    this.clock = clock;
    this.poller = clock.timer(this::poll);
    mirror.addListener(this);
    if (identity.cluster() != 0) {
      links.setCluster(identity.cluster());
    }
    links.useAddressBook(this::addressOf);
    links.useRegistry(this);
    poller.setAfter(0);
  }

  /** Sets what says, once, whether this lane has kept copies and will report them. */
  public void useCopies(BooleanSupplier announce) {
    announceCopies = announce;
  }

  /** Lane 0 must learn the incarnations of all lanes before it registers them. */
  private boolean knowsAllLanes() {
    if (!hasAskedLanes) {
      hasAskedLanes = true;
      lanes.readAll(
          lane -> lane.self.member().incarnation(),
          all -> self = self.withSiblings(all.subList(1, all.size())));
      lanes.readAll(
          lane -> lane.announceCopies.getAsBoolean(),
          all ->
              lanesWithCopies = IntStream.range(0, all.size()).filter(all::get).boxed().toList());
    }
    return self.laneCount() == lanes.count() && lanesWithCopies != null;
  }

  /**
   * Whether the mirror lists this incarnation, which proves that it is no older than this process.
   */
  public boolean hasJoined() {
    ServerEntry recorded = recorded(self.id());
    return !mirror.isDisowned() && recorded != null && recorded.member().equals(self.member());
  }

  long cluster() {
    return identity.cluster();
  }

  public boolean isRemoved() {
    FleetPosition position = mirror.directory().position(self.id());
    return position != null && position.duty() == FleetPosition.Duty.REMOVED;
  }

  /** Tells the listener whether this server is removed, now and after each change of the mirror. */
  public void followRemoval(Consumer<Boolean> listener) {
    listener.accept(isRemoved());
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onAdvanced(Event event) {
            listener.accept(isRemoved());
          }
        });
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    if (!position.id().sameHost(self.id())) {
      position.lanes().forEach(links::lookUpAgain);
      return;
    }
    poller.setWithin(0);
    if (isFirstLane() && hasJoined() && isRemoved()) {
      LOG.info("{} has been removed; stop it once it is empty, or undrain it", self.id());
    }
  }

  /**
   * After a loss, this registration may be missing, and an earlier incarnation on record again. So
   * it may when the mirror no longer lists a sole member, who may have run on an old disk.
   */
  private void followHistory() {
    if (history() != knownHistory || (hadSoleMember && !mirror.listsSoleMember() && !hasJoined())) {
      knownHistory = history();
      forgetRegistration();
    }
    hadSoleMember = mirror.listsSoleMember();
  }

  @Override
  public void onDisagreement() {
    if (mirror.isDisowned()) {
      forgetRegistration();
    }
  }

  private void forgetRegistration() {
    joined = false;
    claim = null;
    links.forgetNameTaken();
  }

  @Override
  public Holder holderOf(ServerId name) {
    FleetPosition position = mirror.directory().position(name);
    if (mirror.needsSnapshot()) {
      return Holder.UNKNOWN;
    }
    long epoch = mirror.directory().roster().epoch();
    if (position == null) {
      return new Holder(0, history(), 0, epoch);
    }
    // A holder that is down is no reason to stop a process that it has replaced.
    long seq = position.isDown() ? 0 : mirror.seq();
    return new Holder(position.server().member().incarnation(), history(), seq, epoch);
  }

  private long history() {
    return mirror.directory().eraNumber();
  }

  /**
   * A replaced process may have no session left through which its own mirror could tell it. A
   * peer's mirror proves the replacement if it is ahead of ours, which lists this process. A later
   * era proves nothing by itself, since it may merely have lost this process's registration. Nor
   * does a directory that has outgrown a sole member, whose old disk may have taken that
   * registration. But a peer that shuts this process out will never correct its mirror.
   */
  @Override
  public void onOwnNameListed(ServerId peer, Holder holder, boolean isShutOut) {
    boolean isOutgrown = holder.history() == 0 && oldDiskCheck.onEpochInstalled(holder.epoch());
    if (hasJoined()
        && holder.incarnation() != self.member().incarnation()
        && holder.seq() > mirror.seq()
        && (isShutOut || (holder.history() == history() && !isOutgrown))) {
      fatal.accept("another server has taken the name " + self.id() + ", says " + peer);
    }
  }

  @Override
  public void onNamesakeRunning(Member namesake) {
    if (claim != null && claim.incumbent().equals(namesake)) {
      claim.onIncumbentAnswered();
    }
  }

  @Override
  public void onAdvanced(Event event) {
    followHistory();
    joinClusterOfSeeds();
    ClusterId listed = mirror.directory().clusterId();
    if (identity.cluster() == 0 && !isFirstLane()) {
      poller.setWithin(0);
    } else if (identity.cluster() == 0 && clusterOfSeeds().descendsFrom(listed)) {
      // Servers take the id of a recovery before its era begins, so their mirrors may lack it.
      join(clusterOfSeeds());
    } else if (identity.cluster() == 0 || identity.cluster() == listed.id()) {
      join(mirror.directory().awaitsId() ? identity.clusterId() : listed);
    } else if (listed.id() != 0
        && ClusterId.lineageOf(identity.cluster()) != ClusterId.lineageOf(listed.id())) {
      fatal.accept("the data folder belongs to another cluster than the seeds do");
    }
    if (!joined || !hasJoined()) {
      poller.setWithin(0);
    }
  }

  /**
   * Records the cluster that the seeds name, because this server holds one of its replicas. The
   * mirror may come much later, and a server that restarts without an id meets no member of any
   * group until a seed names the cluster again.
   */
  public void onReplicaChanged() {
    hasHeldReplica = true;
    joinClusterOfSeeds();
  }

  private void joinClusterOfSeeds() {
    if (hasHeldReplica && identity.cluster() == 0) {
      join(clusterOfSeeds());
    }
  }

  /** Waits for the ancestors, since an id without them passes for that of a restored cluster. */
  private ClusterId clusterOfSeeds() {
    return links.withAncestors(links.clusterOfSeeds());
  }

  /**
   * The mirror's id may not be lane 0's, because servers take the id of a recovery before its era
   * begins. A lane that took it from there would fence its own server.
   */
  private void joinClusterOfFirstLane() {
    if (!isFirstLane() && cluster() == 0 && mirror.seq() > 0 && !mirror.directory().awaitsId()) {
      Consumer<ClusterId> answer =
          lanes.callbackFrom(0, first -> join(cluster() == 0 ? first : identity.clusterId()));
      lanes.tell(0, first -> answer.accept(first.identity.clusterId()));
    }
  }

  private void join(ClusterId cluster) {
    if (!cluster.equals(identity.clusterId())) {
      identity.join(cluster);
      links.setCluster(cluster.id());
    }
  }

  private @Nullable ServerEntry recorded(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    return position == null ? null : position.server();
  }

  /** The record of this lane's own server may still be that of a machine which it has replaced. */
  private @Nullable Address addressOf(ServerId server) {
    if (server.sameHost(self.id())) {
      return server.equals(self.id()) ? null : self.address().withLane(server.lane());
    }
    ServerEntry entry = recorded(server);
    return entry == null ? null : entry.address();
  }

  private boolean isFirstLane() {
    return self.id().lane() == 0;
  }

  private void poll() {
    ServerEntry recorded = recorded(self.id());
    if (mirror.isDisowned()) {
      return; // The next snapshot sets the timer again.
    }
    joinClusterOfSeeds();
    joinClusterOfFirstLane();
    if (hasJoined()) {
      if (!joined && isFirstLane()) {
        LOG.info("{} has joined cluster {}", self.id(), Long.toHexString(identity.cluster()));
      }
      joined = true;
    } else if (joined
        && recorded != null
        && (isRefused() || recorded.address().equals(self.address()))) {
      // At one address, the two would take the name from each other for ever.
      fatal.accept(
          "another server, at " + recorded.address() + ", has taken the name " + self.id());
    } else if (isRefused()) {
      fatal.accept(
          "another server named " + self.id() + " is running: stop it, or choose another name");
    } else {
      boolean isDue = isFirstLane() && knowsAllLanes() && !registering;
      if (isDue && mirror.directory().cluster() != 0 && mayReplace(recorded)) {
        register(recorded);
      }
      poller.setWithin(POLL_NANOS);
    }
  }

  private boolean isRefused() {
    return links.isNameTaken() || (claim != null && claim.isRefuted());
  }

  /** Two processes cannot listen at one address, so a restart in place need not ask. */
  private boolean mayReplace(@Nullable ServerEntry recorded) {
    if (recorded == null || recorded.address().equals(self.address())) {
      return true;
    }
    if (claim == null || !claim.incumbent().equals(recorded.member())) {
      claim = new NameClaim(recorded, joined, links, directory, clock);
    }
    claim.step();
    return claim.isGranted();
  }

  private void register(@Nullable ServerEntry recorded) {
    registering = true;
    long replaces = recorded == null ? 0 : recorded.member().incarnation();
    boolean hasCopies = !requireNonNull(lanesWithCopies).isEmpty();

    directory.submit(
        new DirectoryChange.Register(self, replaces, hasCopies ? lanesWithCopies : null),
        answer -> {
          if (answer instanceof Answer.Rejected rejected
              && rejected.reason().equals(ChangeRejection.FULL.name())) {
            fatal.accept(rejected.message());
          }
          directory.afterMirroring(answer, () -> registering = false);
        });
  }
}
