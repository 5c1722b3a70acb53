package tessera.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.Consumer;
import tessera.admission.AdmissionQueue;
import tessera.admission.AdmissionSettings;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.api.Siblings;
import tessera.base.ClusterId;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.machine.AppRegistry;
import tessera.board.multiboard.StepSender;
import tessera.catalog.Catalog;
import tessera.control.survey.SurveyRound;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.discovery.ClusterBootstrap;
import tessera.group.GroupNode;
import tessera.presence.PresenceRelay;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Builds the {@link NodeService} that clients call. An edit passes its queue of admission, and then
 * goes to its board's sequencer or, if it spans boards, to their coordination.
 */
final class ClientStack {
  final StepSender stepSender;
  final AdmissionQueue admission;
  private final OwnReplicas ownReplicas;
  private final FleetLister fleetLister;
  private final ReplicaLister replicaLister;
  final Catalog catalog;
  final NodeService service;

  ClientStack(
      NodeConfig config,
      GroupNode stack,
      ServerHeap heap,
      BoardStack boardStack,
      DirectoryStack directoryStack,
      Fencing fencing,
      Surveys surveys,
      RequestStack requests,
      KeptCopyStack copies,
      Siblings<Lane> nodes,
      Siblings<ClientStack> siblings) {
    ServerId name = config.name();
    Clock clock = stack.clock();
    Metrics metrics = stack.metrics();
    TimeoutQueue deadlines = boardStack.deadlines;
    DirectoryMirror mirror = directoryStack.mirror;
    BoardResolver resolver = requests.resolver;
    ClusterInspector inspector = requests.inspector;

    this.stepSender = new StepRouter(resolver, requests.directoryRequests, stack.links(), clock);
    var multiBoard =
        new MultiBoardRequestHandler(
            stack.self(), resolver, stepSender, new AppRegistry(boardStack.apps), heap, deadlines);
    var edits = new EditRouter(resolver, multiBoard);
    this.admission = new AdmissionQueue(AdmissionSettings.DEFAULT, edits, clock, metrics);
    this.ownReplicas =
        new OwnReplicas(
            name, siblings.map(lane -> lane.ownReplicas), resolver, boardStack.boards, deadlines);
    this.fleetLister =
        new FleetLister(
            siblings.map(lane -> lane.fleetLister),
            mirror,
            inspector,
            directoryStack.directoryForwarder,
            clock);
    this.replicaLister =
        new ReplicaLister(siblings.map(lane -> lane.replicaLister), inspector, clock);
    this.catalog =
        new Catalog(
            siblings.map(lane -> lane.catalog),
            stack,
            boardStack.boards,
            new Catalog.Directories(
                mirror, directoryStack.directory, directoryStack.directoryForwarder, resolver),
            new SurveyRound.Means(name, directoryStack.router, directoryStack.addresses, deadlines),
            fencing.fence::isUp,
            Lane.actionLogOf(nodes),
            (request, deadlineNanos, answer) ->
                submit(request, deadlineNanos - clock.nanos(), answer));
    this.service =
        new NodeService(
            name,
            fencing.fence,
            fencing.meetings,
            resolver,
            directoryStack.router,
            admission,
            multiBoard,
            nodes,
            ownReplicas,
            replicaLister,
            requests.directoryRequests,
            (request, deadlineNanos, answer) ->
                new ClusterBootstrap(
                        request,
                        directoryStack.seeds,
                        directoryStack.pin,
                        mirror,
                        directoryStack.directory,
                        directoryStack.router,
                        deadlines,
                        ClusterId.choose(directoryStack.pin.lineageFor(request), stack.random()),
                        stack.format().build().format(),
                        clock.wallMillis(),
                        deadlineNanos,
                        answer)
                    .step(),
            fleetLister,
            surveys.latencies,
            inspector,
            new PresenceRelay(
                name,
                stack.links(),
                resolver::rosterOf,
                boardStack.monitoredServers::mayBeUp,
                clock,
                metrics),
            deadlines,
            copies.copyRouter,
            catalog,
            boardStack.apps);
  }

  /** Breaks a construction cycle: the service dispatches the catalog's requests too. */
  private void submit(Request request, long timeoutNanos, Consumer<Answer> answer) {
    long timeoutMillis = NANOSECONDS.toMillis(Math.max(0, timeoutNanos));
    service.submit(request, timeoutMillis, reply -> answer.accept(reply.answer()));
  }
}
