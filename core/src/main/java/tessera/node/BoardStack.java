package tessera.node;

import java.util.List;
import java.util.stream.Stream;
import tessera.api.ServerHeap;
import tessera.app.App;
import tessera.archive.Archive;
import tessera.board.BoardTable;
import tessera.board.multiboard.StepSender;
import tessera.directory.DirectoryApp;
import tessera.group.GroupNode;
import tessera.liveness.FailureDetector;
import tessera.routing.MonitoredServers;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** The lowest layer of a {@link Lane}: its replicas of boards, and what all requests wait with. */
final class BoardStack {
  final List<App> apps;
  final BoardTable boards;
  final TimeoutQueue deadlines;
  final MonitoredServers monitoredServers;

  BoardStack(
      NodeConfig config,
      GroupNode stack,
      Archive archive,
      ServerHeap heap,
      StepSender stepSender,
      Runnable onHeapChanged) {
    Clock clock = stack.clock();
    FailureDetector liveness = stack.liveness();

    this.apps = Stream.concat(config.apps().stream(), Stream.of(new DirectoryApp())).toList();
    this.boards =
        new BoardTable(
            stack.self().server(),
            apps,
            stack.format(),
            stack.log(),
            archive,
            liveness,
            stepSender,
            heap,
            onHeapChanged,
            clock,
            stack.metrics());
    stack.groups().setAsideCopies().followHeap(boards::onRemainsChanged);

    this.deadlines = new TimeoutQueue(clock);
    this.monitoredServers = new MonitoredServers(liveness, clock);
  }
}
