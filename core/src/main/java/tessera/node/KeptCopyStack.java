package tessera.node;

import tessera.api.ServerHeap;
import tessera.api.Siblings;
import tessera.archive.Archive;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DirectoryClient;
import tessera.group.GroupNode;
import tessera.group.replica.ReplicaManager;
import tessera.kept.CopyCalls;
import tessera.kept.CopyDeletion;
import tessera.kept.CopyReceiver;
import tessera.kept.CopyRefill;
import tessera.kept.CopyReporter;
import tessera.kept.CopyRouter;
import tessera.kept.CopySpreader;
import tessera.kept.FrozenLogs;
import tessera.kept.HistoryLender;
import tessera.kept.KeptCopies;
import tessera.kept.RedundancyCheck;
import tessera.log.SegmentedLog;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Serves the copies that a {@link Lane} has kept from before a loss, and keeps them on several
 * disks.
 */
final class KeptCopyStack {
  final KeptCopies keptCopies;
  final CopyRefill copyRefill;
  private final CopyReceiver copyReceiver;
  final CopyRouter copyRouter;

  KeptCopyStack(
      NodeConfig config,
      GroupNode stack,
      Archive archive,
      ServerHeap heap,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      RequestStack requests,
      Siblings<KeptCopyStack> siblings) {
    Member self = stack.self();
    ServerId name = config.name();
    Clock clock = stack.clock();
    SegmentedLog log = stack.log();
    ReplicaManager groups = stack.groups();
    BoardTable boards = boardStack.boards;
    TimeoutQueue deadlines = boardStack.deadlines;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;

    this.keptCopies =
        new KeptCopies(
            name,
            groups.setAsideCopies(),
            new FrozenLogs(name, boards, log),
            boards.replayer(),
            new RedundancyCheck(requests.resolver, directoryStack.router, deadlines),
            boards::roomForReplay,
            heap.copyRoom(),
            log::afterSync,
            deadlines,
            clock,
            stack.metrics());
    var copyReporter = new CopyReporter(self, keptCopies, mirror, directory, clock);
    mirror.addListener(copyReporter);
    directoryStack.registration.useCopies(copyReporter::announce);
    var copyCalls =
        new CopyCalls(
            name,
            mirror,
            directory,
            directoryStack.directoryForwarder,
            directoryStack.addresses,
            directoryStack.router,
            deadlines);
    new CopySpreader(self, keptCopies, groups.setAsideCopies(), copyCalls, clock).start();
    this.copyRefill =
        new CopyRefill(
            self, stack.identity().isDiskNew(), siblings.map(lane -> lane.keptCopies), copyCalls);
    this.copyReceiver = new CopyReceiver(keptCopies, groups.setAsideCopies(), log, archive, clock);
    this.copyRouter =
        new CopyRouter(
            siblings.map(lane -> lane.keptCopies),
            siblings.map(lane -> lane.copyReceiver),
            copyCalls,
            new CopyDeletion(mirror, directory, clock));
    requests.historyCopier.useLender(new HistoryLender(copyCalls, copyRouter));
  }
}
