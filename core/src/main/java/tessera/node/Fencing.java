package tessera.node;

import tessera.api.Report;
import tessera.api.Siblings;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.directory.DirectoryMirror;
import tessera.discovery.Adoption;
import tessera.discovery.ClusterCheck;
import tessera.discovery.DeletedGroups;
import tessera.discovery.DirectoryClient;
import tessera.discovery.ForeignCalls;
import tessera.discovery.SeedReclamation;
import tessera.fence.Adoptee;
import tessera.fence.DirectoryProbe;
import tessera.fence.DirectoryUptime;
import tessera.fence.Fence;
import tessera.fence.FenceRecorder;
import tessera.fence.FenceSpreader;
import tessera.fence.FencedPeers;
import tessera.fence.Meetings;
import tessera.fence.OwnEdits;
import tessera.group.GroupNode;
import tessera.group.ServerIdentity;
import tessera.link.DatagramLinks;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;

/** Notices when a {@link Lane} meets a rival cluster, and fences the side that must stop. */
final class Fencing {
  final DeletedGroups deletedGroups;
  final Adoption adoption;
  final Report.Site site;
  final OwnEdits ownEdits;
  final Fence fence;
  final FenceRecorder fenceRecorder;
  final Adoptee adoptee;
  final Meetings meetings;
  final SeedReclamation reclamation;

  Fencing(
      NodeConfig config,
      GroupNode stack,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      Siblings<Fencing> siblings) {
    ServerId name = config.name();
    Clock clock = stack.clock();
    Metrics metrics = stack.metrics();
    DatagramLinks links = stack.links();
    SegmentedLog log = stack.log();
    ServerIdentity identity = stack.identity();
    BoardTable boards = boardStack.boards;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;
    ForeignCalls foreignCalls = directoryStack.foreignCalls;

    this.deletedGroups = new DeletedGroups(log);
    this.adoption =
        new Adoption(
            identity, links, mirror, directory, stack.groups(), boards, deletedGroups, log, clock);
    this.site = new Report.Site(name, config.advertised(), config.zone());
    this.ownEdits =
        new OwnEdits(
            siblings.map(lane -> lane.ownEdits),
            adoption,
            mirror,
            boards,
            () -> !stack.liveness().unusable().isEmpty(),
            log,
            clock);
    this.fence =
        new Fence(name, siblings.map(lane -> lane.fence), identity, mirror, ownEdits, log, metrics);
    boards.useFence(fence::isUp);
    boards.useRestore(() -> mirror.directory().isRestoring());
    var probe = new DirectoryProbe(mirror, directory, clock);
    var uptime = new DirectoryUptime(site, boards, mirror, foreignCalls, clock);
    this.fenceRecorder = new FenceRecorder(fence, probe, uptime, mirror, directory, clock);
    this.adoptee =
        new Adoptee(
            name,
            siblings.map(lane -> lane.adoptee),
            adoption,
            stack.format(),
            fence,
            foreignCalls,
            clock);
    this.meetings =
        new Meetings(
            site,
            siblings.map(lane -> lane.meetings),
            adoption,
            adoptee,
            fence,
            fenceRecorder,
            probe,
            uptime,
            ownEdits,
            mirror,
            foreignCalls,
            clock);
    meetings.start(links, directoryStack.seedBootstrap::foundedSeconds, metrics);
    this.reclamation =
        new SeedReclamation(
            directoryStack.registration,
            directoryStack.seeds,
            links,
            mirror,
            boards,
            meetings,
            clock,
            stack::stop);
    new FencedPeers(fence, meetings, probe, mirror, clock).start(links);
    new FenceSpreader(name, fence, meetings, mirror, foreignCalls, clock).start();
    new ClusterCheck(
            identity,
            directoryStack.registration,
            reclamation,
            directoryStack.seeds,
            links,
            mirror,
            directory,
            directoryStack.directoryForwarder,
            meetings,
            clock)
        .start();
  }
}
