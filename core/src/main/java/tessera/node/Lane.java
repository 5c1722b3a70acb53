package tessera.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.admission.AdmissionQueue;
import tessera.api.ActionLog;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.Quota;
import tessera.api.Request;
import tessera.api.ServerHeap;
import tessera.api.Service;
import tessera.api.Siblings;
import tessera.app.App;
import tessera.archive.Archive;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.board.BoardTable;
import tessera.board.history.Worker;
import tessera.board.multiboard.StepSender;
import tessera.catalog.Catalog;
import tessera.control.fleet.ReplicaLifecycle;
import tessera.control.recovery.DirectoryRecovery;
import tessera.control.recovery.EraConfirmer;
import tessera.control.recovery.GivenUpWrites;
import tessera.control.recovery.LostServerSearch;
import tessera.control.recovery.Vouching;
import tessera.control.survey.AuditCopies;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.discovery.ClusterPin;
import tessera.discovery.MirrorStore;
import tessera.discovery.NamedStrangers;
import tessera.discovery.SeedList;
import tessera.discovery.SeedReclamation;
import tessera.discovery.ServerRegistration;
import tessera.fence.Adoptee;
import tessera.group.GroupNode;
import tessera.group.api.ApplicationFactory;
import tessera.group.api.GroupId;
import tessera.kept.CopyRefill;
import tessera.kept.CopyRouter;
import tessera.migration.FormerRecoveries;
import tessera.routing.ServerRequestHandler;

/**
 * One thread's share of a server: its boards, and the routing and admission of their requests,
 * built on a {@link GroupNode}. The first lane also carries the server's {@link Host}. The real
 * event loop and the simulator drive a lane in the same way, and call the {@link #service} within
 * its turns.
 */
public final class Lane {
  /** The gauges that add up to all the memory held for resending. */
  private static final List<String> UNSTABLE =
      List.of(
          "group_unstable_bytes",
          "link_unacked_bytes",
          "routing_queued_bytes",
          "routing_outsize_bytes");

  private final GroupNode stack;
  private final Siblings<Lane> siblings;
  private final BoardStack boardStack;
  private final DirectoryStack directoryStack;
  private final Fencing fencing;
  private final Surveys surveys;
  private final HostLink hostLink;

  /** Only the first lane has it. */
  private final @Nullable Host host;

  private final RequestStack requests;
  private final KeptCopyStack copies;
  private final ClientStack clients;
  private final GracefulShutdown gracefulShutdown;
  private AuditCopies auditCopies = AuditCopies.NONE;
  private ActionLog actionLog = ActionLog.NONE;
  private @Nullable Lanes lanes;

  /** Recovers this server's boards from the stack's log. */
  public Lane(NodeConfig config, GroupNode stack, Archive archive) {
    this(config, stack, archive, new ServerHeap(config.heapBytes()), UnaryOperator.identity());
  }

  /**
   * Recovers the boards with a decorator around the applications, which can observe every delivery.
   */
  public Lane(
      NodeConfig config,
      GroupNode stack,
      Archive archive,
      ServerHeap heap,
      UnaryOperator<ApplicationFactory> decorator) {
    this.stack = stack;
    this.siblings = new Siblings<>(config.name().lane(), () -> this, new LateLanes());
    stack.links().setLanes(heap.lanes());
    stack.groups().useCopyRoom(heap.copyRoom());

    // The parts hear of each change in the order in which they are built and started here.
    this.boardStack =
        new BoardStack(config, stack, archive, heap, new LateStepSender(), this::tellLanesOfHeap);
    this.directoryStack =
        new DirectoryStack(
            config,
            stack,
            heap,
            boardStack,
            new PeerRequestHandler(),
            siblings.map(lane -> lane.directoryStack));
    var fleet = new FleetControl(config, stack, boardStack, directoryStack);
    this.fencing =
        new Fencing(config, stack, boardStack, directoryStack, siblings.map(lane -> lane.fencing));
    ReplicaLifecycle lifecycle =
        fleet.newLifecycle(config, stack, boardStack, directoryStack, fencing.deletedGroups);
    this.surveys =
        new Surveys(
            config,
            stack,
            boardStack,
            directoryStack,
            fencing,
            () -> auditCopies,
            siblings.map(lane -> lane.surveys));
    fleet.startReports(config, stack, archive, boardStack, directoryStack);
    DirectoryRecovery recovery = startRecovery();
    this.hostLink = new HostLink(siblings, stack.clock());
    this.requests =
        new RequestStack(
            config,
            stack,
            boardStack,
            directoryStack,
            hostLink,
            () -> auditCopies,
            this::copyRefill,
            siblings.map(lane -> lane.requests));
    this.host =
        config.name().lane() == 0
            ? new Host(
                config,
                stack,
                boardStack,
                directoryStack,
                fleet,
                fencing,
                surveys,
                recovery,
                requests.resolver)
            : null;
    this.copies =
        new KeptCopyStack(
            config,
            stack,
            archive,
            heap,
            boardStack,
            directoryStack,
            requests,
            siblings.map(lane -> lane.copies));
    directoryStack.foreignCalls.serve(
        Command.JoinLate.class,
        (join, answer) ->
            requests.directoryRequests.submit(
                join, stack.clock().nanos() + Adoptee.JOIN_NANOS, answer));
    this.clients =
        new ClientStack(
            config,
            stack,
            heap,
            boardStack,
            directoryStack,
            fencing,
            surveys,
            requests,
            copies,
            siblings,
            siblings.map(lane -> lane.clients));
    this.gracefulShutdown =
        new GracefulShutdown(
            siblings.map(Lane::gracefulShutdown),
            stack,
            directoryStack.router::hasMultiBoardEditsUnderWay);
    Metrics metrics = stack.metrics();
    metrics.gauge(
        "ready",
        "1 once it has joined and caught up.",
        Metrics.Merge.MIN,
        () -> clients.service.isReady() ? 1 : 0);
    metrics.gauge(
        "unstable_bytes", "All memory held for resending", Metrics.Merge.SUM, this::unstableBytes);
    if (!stack.isStopped()) {
      new MirrorStore(directoryStack.mirror, stack.log(), stack.clock())
          .keepingFormerWhile(recovery::isOfferingFormerMirror)
          .recover(stack.identity().cluster());
      boardStack.boards.recover(() -> stack.groups().start(decorator.apply(lifecycle)));
      FormerRecoveries.upgrade(
          stack.identity(), directoryStack.mirror, stack.groups(), fencing.adoption);
      new GivenUpWrites(
              config.name().host(),
              boardStack.boards,
              requests.directoryRequests::submit,
              actionLogOf(siblings),
              stack.random(),
              stack.clock())
          .start(stack.log().hasGivenUpWrite());
    }
  }

  /** After a loss of the directory, each lane offers what it knows, and seeks its lost peers. */
  private DirectoryRecovery startRecovery() {
    BoardTable boards = boardStack.boards;
    var recovery =
        new DirectoryRecovery(
            stack.self().server(),
            directoryStack.mirror,
            directoryStack.directory,
            boards,
            surveys.fleetSurvey,
            new NamedStrangers(stack.log()),
            fencing.adoption,
            stack.clock());
    directoryStack.mirror.addListener(recovery);
    boards.addListener(
        new LostServerSearch(boards, stack.groups(), directoryStack.directory, stack.clock())
            ::onReplicaChanged);
    new EraConfirmer(
            directoryStack.mirror,
            directoryStack.directory,
            boards,
            fencing.fence::isUp,
            stack.clock())
        .start();
    return recovery;
  }

  /** Call this only on the first lane. */
  Host host() {
    return requireNonNull(host);
  }

  /** This server's name and incarnation. */
  public Member self() {
    return stack.self();
  }

  /** Returns the protocol stack, which the event loop drives. */
  public GroupNode stack() {
    return stack;
  }

  /**
   * Connects this lane to the other lanes of its server, before its first turn. One that is never
   * connected is its server's only lane.
   */
  public void useLanes(Lanes lanes) {
    this.lanes = lanes;
    fencing.fence.tellLanes();
    tellLanesOfHeap();
    boardStack.boards.heardClocks().shareWith(siblings.map(lane -> lane.boards().heardClocks()));
  }

  /** Breaks a construction cycle: kept copies are found through the directory. */
  private CopyRefill copyRefill() {
    return copies.copyRefill;
  }

  private void tellLanesOfHeap() {
    siblings.tellAll(lane -> lane.boards().onHeapChanged());
  }

  public BoardTable boards() {
    return boardStack.boards;
  }

  public NodeService service() {
    return clients.service;
  }

  /** Returns this server's mirror of the directory, which may be an excerpt and out of date. */
  public Directory directory() {
    return directoryStack.mirror.directory();
  }

  public ServerRegistration registration() {
    return directoryStack.registration;
  }

  public SeedList seeds() {
    return directoryStack.seeds;
  }

  public ClusterPin pin() {
    return directoryStack.pin;
  }

  public SeedReclamation reclamation() {
    return fencing.reclamation;
  }

  public GracefulShutdown gracefulShutdown() {
    return gracefulShutdown;
  }

  /** Says that this turn has left datagrams unread, so that it admits few of clients' edits. */
  public void yieldToReplication() {
    clients.admission.yieldToReplication();
  }

  public Set<? extends AdmissionQueue.OverloadedSubject> overloadedSubjects() {
    return clients.admission.overloadedSubjects();
  }

  /** Carries out this server's part of a {@code vouch}, on all its lanes. */
  public void obey(Command.Rescue rescue, Consumer<Answer> answer) {
    Vouching.obey(rescue, siblings.map(lane -> lane.surveys.statusReporter), answer);
  }

  public Metrics metrics() {
    return stack.metrics();
  }

  /**
   * Replaces the configured secret on every lane. The links send with the first secret, and accept
   * any of them.
   */
  public void useSecrets(List<byte[]> secrets) {
    siblings.tellAll(lane -> lane.stack.links().useSecrets(secrets));
  }

  /** Makes the all-clears wait for the audit log. Call it before the lane runs. */
  public void useAuditCopies(AuditCopies copies) {
    auditCopies = copies;
  }

  /** Has the server's own actions recorded there. Call it on the first lane, before that runs. */
  public void useActionLog(ActionLog log) {
    actionLog = log;
  }

  static ActionLog actionLogOf(Siblings<Lane> lanes) {
    return ActionLog.ofFirst(lanes.map(lane -> lane.actionLog));
  }

  /** Holds this lane to the quotas that the supplier gives, on any thread, from time to time. */
  public void useQuotas(Supplier<List<Quota>> quotas) {
    clients.catalog.quotas().follow(quotas);
  }

  /** Has past states and kept copies replayed on that worker, with the apps that it has loaded. */
  public void useWorker(Worker worker, List<App> appsOfWorker) {
    boards().replayer().moveTo(worker, appsOfWorker);
  }

  /** Breaks a construction cycle: the lanes are connected once they have been built. */
  private final class LateLanes implements Lanes {
    @Override
    public int count() {
      return lanes == null ? 1 : lanes.count();
    }

    @Override
    public void post(int lane, Consumer<Lane> task) {
      requireNonNull(lanes).post(lane, task);
    }
  }

  /** Breaks a construction cycle: the boards are built before the router, but send through it. */
  private final class LateStepSender implements StepSender {
    @Override
    public void send(MultiBoardStep step, long timeoutNanos, Consumer<Answer> answer) {
      clients.stepSender.send(step, timeoutNanos, answer);
    }

    @Override
    public int knownEraOf(String board) {
      return clients.stepSender.knownEraOf(board);
    }

    @Override
    public boolean seemsDeleted(String board) {
      return clients.stepSender.seemsDeleted(board);
    }

    @Override
    public long roundTripNanosTo(List<ServerId> servers) {
      return clients.stepSender.roundTripNanosTo(servers);
    }
  }

  private long unstableBytes() {
    return stack.metrics().all().stream()
        .filter(metric -> UNSTABLE.contains(metric.name()))
        .mapToLong(metric -> metric.value().getAsLong())
        .sum();
  }

  /**
   * Breaks a construction cycle: the router is built before the handlers that it calls, because
   * they send through it.
   */
  private final class PeerRequestHandler implements ServerRequestHandler {
    @Override
    public void serve(Request request, Consumer<Answer> answer) {
      if (CopyRouter.includes(request)) {
        copies.copyRouter.serve(request, answer);
      } else if (Catalog.includes(request)) {
        clients.catalog.serve(request, answer);
      } else if (request instanceof Command.Survey survey) {
        surveys.fleetSurvey.gather(survey, answer::accept);
      } else if (request instanceof Command.ClaimStop claim) {
        answer.accept(surveys.fleetSurvey.claims().onClaim(claim));
      } else if (request instanceof Command.OfferEdits offer) {
        answer.accept(requests.historyCopier.onOffer(offer));
      } else if (request instanceof Command.RecallEdits wish) {
        requests.historyCopier.onRecall(wish, answer);
      } else if (request instanceof Command.Rescue rescue) {
        obey(rescue, answer);
      } else if (request instanceof Command command) {
        hostLink.serve(command, answer);
      } else if (request instanceof Request.Referral referral) {
        long deadlineNanos = stack.clock().nanos() + MILLISECONDS.toNanos(referral.timeoutMillis());
        requests.directoryRequests.serve(referral.request(), deadlineNanos, answer);
      } else if (request instanceof Request.FoundCluster found) {
        answer.accept(directoryStack.seedBootstrap.tryFounding(found));
      }
    }

    @Override
    public @Nullable Answer refusalOf(GroupId group, Request request) {
      if (!group.equals(DirectoryApp.GROUP)) {
        return fencing.fence.admit(request);
      }
      Answer refusal = directoryStack.directory.refusalOf(request);
      return refusal != null ? refusal : directoryStack.numberSkipper.skipBefore(request);
    }

    @Override
    public void onConfirmed(GroupId group) {
      if (!group.equals(DirectoryApp.GROUP)) {
        fencing.ownEdits.onConfirmed();
      }
    }

    @Override
    public Answer.@Nullable Refused fenceAgainst(GroupId group, Request request) {
      Answer.Refused refusal = fencing.fence.refusalOf(request);
      return refusal == null || group.equals(DirectoryApp.GROUP) ? null : refusal;
    }

    @Override
    public @Nullable String displacedNameOf(GroupId group) {
      BoardEntry board = directoryStack.mirror.directory().boardOf(group);
      return board != null && board.isDisplaced() ? board.name() : null;
    }

    @Override
    public boolean isListedOtherwise(GroupId group, String name) {
      BoardEntry board = directoryStack.mirror.directory().boardOf(group);
      return board != null && !board.name().equals(name);
    }

    @Override
    public Service.@Nullable Watch relay(OptionalLong after, Consumer<Event> events) {
      return directoryStack.mirrorPublisher.follow(after, events);
    }

    @Override
    public Service.@Nullable Watch excerpt(
        ServerId peer, OptionalLong after, Consumer<Event> events) {
      return directoryStack.excerptPublisher.follow(peer, after, events);
    }
  }
}
