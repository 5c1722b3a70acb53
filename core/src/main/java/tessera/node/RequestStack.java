package tessera.node;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.board.HistoryCopier;
import tessera.control.fleet.HistoryOffers;
import tessera.control.fleet.HistoryPlan;
import tessera.control.survey.AuditCopies;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardLocationCache;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.group.GroupNode;
import tessera.group.api.Roster;
import tessera.kept.CopyRefill;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Finds the board for a request, and answers the requests that concern the directory or the fleet.
 */
final class RequestStack {
  private final BoardLocationCache locations;
  final BoardResolver resolver;
  final HistoryCopier historyCopier;
  final ClusterInspector inspector;
  final DirectoryRequestHandler directoryRequests;

  RequestStack(
      NodeConfig config,
      GroupNode stack,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      HostLink host,
      Supplier<AuditCopies> auditCopies,
      Supplier<CopyRefill> copyRefill,
      Siblings<RequestStack> siblings) {
    ServerId name = config.name();
    Clock clock = stack.clock();
    BoardTable boards = boardStack.boards;
    TimeoutQueue deadlines = boardStack.deadlines;
    DirectoryMirror mirror = directoryStack.mirror;
    Router router = directoryStack.router;
    DirectoryClient directory = directoryStack.directory;

    this.locations =
        new BoardLocationCache(
            siblings.map(lane -> lane.locations),
            directoryStack.directoryForwarder,
            directoryStack.addresses,
            clock,
            deadlines);
    this.resolver = new BoardResolver(mirror, directory, locations, boards, router, clock);
    var historyPlan = new HistoryPlan(name, mirror, boards);
    this.historyCopier =
        new HistoryCopier(
            name,
            boards,
            (peer, group, request, deadlineNanos, answer) ->
                router.submit(
                    new Route(request.page().board(), group, new Roster(List.of(peer))),
                    request,
                    deadlineNanos,
                    reply -> answer.accept(reply.answer())),
            historyPlan,
            clock,
            stack.metrics());
    historyPlan.applyTo(historyCopier);
    HistoryCopier.Caller caller =
        (lane, command, deadlineNanos, answer) ->
            router.submit(
                new Route(lane.name(), ServerRequestHandler.GROUP, new Roster(List.of(lane))),
                command,
                deadlineNanos,
                reply -> answer.accept(reply.answer()));
    historyCopier.useCaller(caller);
    new HistoryOffers(
            name,
            mirror,
            directoryStack.directoryForwarder,
            boards.parkedHistories(),
            stack.groups(),
            caller,
            clock)
        .start();

    this.inspector =
        new ClusterInspector(
            name,
            directoryStack.registration,
            mirror,
            new Readiness(
                name,
                stack.identity(),
                directoryStack.registration,
                mirror,
                stack.groups(),
                boards,
                historyCopier,
                new FormerLanes(this::askDirectory, clock),
                auditCopies,
                copyRefill,
                stack.log()::afterSync),
            boards,
            resolver,
            router,
            boardStack.monitoredServers,
            stack.liveness());

    this.directoryRequests =
        new DirectoryRequestHandler(
            mirror,
            directoryStack.directoryForwarder,
            host,
            resolver,
            inspector,
            directoryStack.excerptPublisher,
            directoryStack.addresses,
            directoryStack.uplink,
            directoryStack.joinAdmission);
  }

  /** Breaks a construction cycle: the handler of these requests also tells of readiness. */
  private void askDirectory(Command command, long deadlineNanos, Consumer<Answer> answer) {
    directoryRequests.submit(command, deadlineNanos, answer);
  }
}
