package tessera.node;

import tessera.archive.Archive;
import tessera.base.Member;
import tessera.board.BoardTable;
import tessera.control.fleet.BoardBootstrap;
import tessera.control.fleet.DownReporter;
import tessera.control.fleet.FormatFollower;
import tessera.control.fleet.HeapRelief;
import tessera.control.fleet.HistoryReporter;
import tessera.control.fleet.RateReporter;
import tessera.control.fleet.ReplicaLifecycle;
import tessera.control.fleet.RoomReporter;
import tessera.control.fleet.RosterReconciler;
import tessera.directory.DirectoryMirror;
import tessera.discovery.DeletedGroups;
import tessera.discovery.DirectoryClient;
import tessera.group.GroupNode;
import tessera.group.replica.ReplicaManager;
import tessera.runtime.Clock;

/** Makes a {@link Lane}'s replicas match the directory, and reports their load. */
final class FleetControl {
  final DownReporter downReporter;
  final BoardBootstrap boardBootstrap;
  private final RosterReconciler reconciler;

  FleetControl(
      NodeConfig config, GroupNode stack, BoardStack boardStack, DirectoryStack directoryStack) {
    Member self = stack.self();
    Clock clock = stack.clock();
    ReplicaManager groups = stack.groups();
    BoardTable boards = boardStack.boards;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;

    this.downReporter =
        new DownReporter(self, mirror, directory, stack.liveness(), clock, stack.random());
    this.boardBootstrap =
        new BoardBootstrap(
            self,
            mirror,
            directory,
            groups,
            boards,
            boardStack.monitoredServers,
            downReporter,
            clock,
            stack.metrics());
    mirror.addListener(new HistoryReporter(config.name(), mirror, directory, boards, clock));
    this.reconciler =
        new RosterReconciler(
            config.name(),
            mirror,
            directory,
            boards,
            groups,
            boardStack.monitoredServers,
            config.fleet(),
            clock);
  }

  /** Returns what opens and closes this lane's replicas. */
  ReplicaLifecycle newLifecycle(
      NodeConfig config,
      GroupNode stack,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      DeletedGroups deletedGroups) {
    return new ReplicaLifecycle(
        config.name(),
        directoryStack.mirror,
        directoryStack.directoryForwarder,
        directoryStack.directory,
        stack.groups(),
        deletedGroups,
        boardStack.boards,
        reconciler,
        stack.clock());
  }

  /** Starts the reports on room and load, by which the directory moves replicas. */
  void startReports(
      NodeConfig config,
      GroupNode stack,
      Archive archive,
      BoardStack boardStack,
      DirectoryStack directoryStack) {
    Clock clock = stack.clock();
    BoardTable boards = boardStack.boards;
    DirectoryMirror mirror = directoryStack.mirror;
    DirectoryClient directory = directoryStack.directory;

    new RoomReporter(
            stack.self(),
            () -> stack.log().isDiskFull() || archive.isStuck() || archive.isFull(),
            mirror,
            directory,
            clock)
        .start();
    new HeapRelief(config.name(), mirror, directory, boards, boardStack.monitoredServers, clock)
        .start();
    new RateReporter(config.fleet(), mirror, directory, boards, clock).start();

    mirror.addListener(new FormatFollower(stack.format(), mirror, directory, clock));
  }
}
