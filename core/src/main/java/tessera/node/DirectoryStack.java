package tessera.node;

import java.util.List;
import java.util.random.RandomGenerator;
import tessera.api.ServerHeap;
import tessera.api.Siblings;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.control.fleet.AppVersions;
import tessera.control.fleet.SoleSeedGrowth;
import tessera.control.recovery.NumberSkipper;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.ServerEntry;
import tessera.discovery.AddressDistributor;
import tessera.discovery.ClusterPin;
import tessera.discovery.DirectoryClient;
import tessera.discovery.DirectoryForwarder;
import tessera.discovery.DirectoryUplink;
import tessera.discovery.ExcerptPublisher;
import tessera.discovery.ForeignCalls;
import tessera.discovery.JoinAdmission;
import tessera.discovery.MirrorPublisher;
import tessera.discovery.MirrorSubscriber;
import tessera.discovery.OldDiskCheck;
import tessera.discovery.SeedBootstrap;
import tessera.discovery.SeedList;
import tessera.discovery.ServerCaller;
import tessera.discovery.ServerRegistration;
import tessera.group.GroupNode;
import tessera.group.ServerIdentity;
import tessera.group.replica.ReplicaManager;
import tessera.link.DatagramLinks;
import tessera.liveness.FailureDetector;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;
import tessera.routing.Zones;
import tessera.runtime.Clock;

/**
 * How a {@link Lane} finds its cluster and reaches other servers: the seeds, the router, its mirror
 * of the directory, and its registration there.
 */
final class DirectoryStack {
  final DirectoryMirror mirror;
  final AppVersions versions;
  final SeedList seeds;
  final ClusterPin pin;
  final Router router;
  final AddressDistributor addresses;
  final DirectoryUplink uplink;
  final DirectoryClient directory;
  final ForeignCalls foreignCalls;
  final NumberSkipper numberSkipper;
  final ServerRegistration registration;
  final SeedBootstrap seedBootstrap;
  final MirrorPublisher mirrorPublisher;
  final ExcerptPublisher excerptPublisher;
  final DirectoryForwarder directoryForwarder;
  final JoinAdmission joinAdmission;

  DirectoryStack(
      NodeConfig config,
      GroupNode stack,
      ServerHeap heap,
      BoardStack boardStack,
      ServerRequestHandler peerRequests,
      Siblings<DirectoryStack> siblings) {
    Member self = stack.self();
    ServerId name = config.name();
    Clock clock = stack.clock();
    Metrics metrics = stack.metrics();
    DatagramLinks links = stack.links();
    FailureDetector liveness = stack.liveness();
    ServerIdentity identity = stack.identity();
    ReplicaManager groups = stack.groups();
    RandomGenerator random = stack.random();
    BoardTable boards = boardStack.boards;
    TimeoutQueue deadlines = boardStack.deadlines;

    this.mirror = new DirectoryMirror(config.fleet().keepers());
    this.versions = new AppVersions(config.apps(), mirror, stack::stop);
    var entry =
        new ServerEntry(
            self, config.advertised(), config.zone(), versions.loaded(), stack.format().build());
    this.seeds =
        new SeedList(
            entry, name.lane() == 0 ? config.seeds() : List.of(entry.address().withLane(0)), links);
    this.pin =
        new ClusterPin(config.pinnedCluster(), identity, seeds, links, mirror, clock, stack::stop);
    pin.enforce();
    var zones = new Zones(config.zone(), mirror::zoneOf, links);
    this.router =
        new Router(
            name,
            links,
            liveness,
            boardStack.monitoredServers,
            zones,
            boards,
            peerRequests,
            // A mirror would take a stall as a reason to leave a source that works.
            route -> !route.board().equals(DirectoryApp.NAME),
            clock,
            deadlines,
            metrics);

    this.addresses = new AddressDistributor(mirror, links, zones);
    var mirrorSubscriber =
        new MirrorSubscriber(
            name, seeds, router, liveness, boards, mirror, addresses, clock, random, metrics);
    this.uplink =
        new DirectoryUplink(
            siblings.map(lane -> lane.uplink),
            mirrorSubscriber,
            router,
            liveness,
            deadlines,
            clock,
            random);
    this.directory =
        new DirectoryClient(
            self, identity, mirrorSubscriber, uplink, mirror, deadlines, clock, metrics);

    this.foreignCalls = new ForeignCalls(links.calls());
    var oldDisk = new OldDiskCheck(name, mirror, directory, groups, boards, clock);
    this.numberSkipper =
        new NumberSkipper(self, identity.cluster() != 0, mirror, directory, boards, clock, random);
    if (identity.cluster() == 0) {
      mirror.addListener(new SoleSeedGrowth(name, mirror, directory, clock));
    }
    this.registration =
        new ServerRegistration(
            entry.withHeap(heap.bytes()),
            siblings.map(lane -> lane.registration),
            identity,
            links,
            mirror,
            directory,
            oldDisk,
            clock,
            stack::stop);
    groups.useRegistry(registration, DirectoryApp.GROUP);
    mirror.addListener(new ServerCaller(name, seeds, links, mirror, boards, clock));
    boards.addOpenListener(registration::onReplicaChanged);
    // A replica that was recovered from disk opens before any seed has answered.
    boards.addListener(unused -> registration.onReplicaChanged());
    this.seedBootstrap =
        new SeedBootstrap(
            name,
            identity,
            seeds,
            pin,
            mirror,
            groups,
            boards,
            clock,
            config.fleet().listeningNanos());
    this.mirrorPublisher = new MirrorPublisher(mirror, clock, metrics);
    this.excerptPublisher = new ExcerptPublisher(name, mirror, clock, metrics);
    this.directoryForwarder =
        new DirectoryForwarder(
            siblings.map(lane -> lane.directoryForwarder),
            mirrorSubscriber,
            mirror,
            router,
            clock,
            metrics);
    this.joinAdmission = new JoinAdmission(mirror, seeds, addresses, clock);
  }
}
