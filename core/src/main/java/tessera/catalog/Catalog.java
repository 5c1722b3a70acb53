package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tessera.api.ActionLog;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Sending;
import tessera.api.Siblings;
import tessera.base.CopyRoom;
import tessera.base.Formats;
import tessera.board.BoardTable;
import tessera.control.survey.SurveyRound;
import tessera.directory.DirectoryMirror;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.discovery.DirectoryForwarder;
import tessera.group.GroupNode;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/** Dispatches the {@link CatalogRequest}s that reach one lane. */
public final class Catalog {
  /** The parts of a lane that know the directory. */
  public record Directories(
      DirectoryMirror mirror,
      DirectoryClient client,
      DirectoryForwarder forwarder,
      BoardResolver resolver) {}

  private final Siblings<Catalog> lanes;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardResolver resolver;
  private final FleetCalls fleet;
  private final TimeoutQueue deadlines;
  private final Clock clock;
  private final DeletionAges ages;
  private final HeadReporter reporter;
  private final HeadKeeper heads;
  private final KeeperChoice keepers;
  private final FeedReads reads;
  private final FeedRequests feeds;
  private final QuotaGuard quotas;
  private final CopyRoom copyRoom;
  private int searches;

  public Catalog(
      Siblings<Catalog> lanes,
      GroupNode stack,
      BoardTable boards,
      Directories directories,
      SurveyRound.Means means,
      BooleanSupplier isFenced,
      ActionLog actions,
      FleetCalls fleet) {
    this.lanes = lanes;
    this.mirror = directories.mirror();
    this.directory = directories.client();
    this.resolver = directories.resolver();
    this.fleet = fleet;
    this.deadlines = means.deadlines();
    this.clock = stack.clock();
    this.copyRoom = boards.heap().copyRoom();
    this.ages = new DeletionAges(stack.log(), boards.archive()::runningMillis);
    this.reporter =
        new HeadReporter(
            means, lanes.map(lane -> lane.reporter), boards, stack.liveness(), isFenced, clock);
    this.heads =
        new HeadKeeper(
            stack.self(),
            reporter,
            mirror,
            directory,
            means.addresses(),
            deadlines,
            clock,
            stack.metrics());
    this.keepers =
        new KeeperChoice(
            means.self(), mirror, directories.forwarder(), heads, stack.liveness(), clock);
    this.reads =
        new FeedReads(
            resolver,
            directories.forwarder(),
            means.addresses(),
            new RelayTimes(),
            FeedMetrics.in(stack.metrics()),
            clock);
    this.feeds = new FeedRequests(mirror, reads, this::askKeeper, boards.heap(), deadlines, clock);
    this.quotas = new QuotaGuard(lanes.map(lane -> lane.quotas), boards, mirror, this, clock);
    new DeletedBoardKeeper(boards, mirror, directory, means.router(), ages, actions, clock).start();
  }

  public QuotaGuard quotas() {
    return quotas;
  }

  /** Whether another server's request is for {@link #serve}. */
  public static boolean includes(Request request) {
    return request instanceof CatalogRequest
        || (request instanceof Request.Referral referral
            && referral.request() instanceof CatalogRequest);
  }

  /** Answers a client's request exactly once, by the deadline. */
  public void submit(CatalogRequest request, long deadlineNanos, Consumer<Answer> answer) {
    if (mirror.directory().cluster() == 0) {
      answer.accept(RoutingRefusals.catchingUp("this server has not heard from the directory"));
    } else if (request instanceof CatalogRequest.SetDeleted order
        && order.isDeleted()
        && order.mayPurge()
        && KeptCopyName.matches(order.board())) {
      fleet.submit(new Command.Delete(order.board()), deadlineNanos, answer);
    } else if (mirror.directory().format() < Formats.BOARD_MARKS) {
      // The upgrade may just have been finalized through another server.
      directory.catchUp(
          deadlineNanos, () -> submitIfFinalized(request, deadlineNanos, answer), answer::accept);
    } else {
      submitIfFinalized(request, deadlineNanos, answer);
    }
  }

  /** Does the same for a change, from format 14 on. */
  public void change(
      CatalogRequest.Change change, Sending sending, long deadlineNanos, Consumer<Reply> reply) {
    new MarkChange(change, resolver, directory, fleet, deadlines, deadlineNanos, reply)
        .begin(sending);
  }

  private void submitIfFinalized(
      CatalogRequest request, long deadlineNanos, Consumer<Answer> answer) {
    if (mirror.directory().format() < Formats.BOARD_MARKS) {
      answer.accept(notFinalized(request));
    } else if (request instanceof CatalogRequest.Change change) {
      Consumer<Reply> reply = given -> answer.accept(given.answer());
      new MarkChange(change, resolver, directory, fleet, deadlines, deadlineNanos, reply)
          .beginUnguarded();
    } else if (request instanceof CatalogRequest.Changes changes) {
      feeds.submit(changes, deadlineNanos, answer);
    } else if (request instanceof CatalogRequest.Search search) {
      search(search, deadlineNanos, answer);
    } else if (request instanceof CatalogRequest.ToKeeper) {
      askKeeper(request, deadlineNanos, answer);
    } else if (request instanceof CatalogRequest.ToBoard direct) {
      reads.readDirectly(direct, deadlineNanos, answer);
    } else {
      answer.accept(new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a client's request"));
    }
  }

  private void search(CatalogRequest.Search search, long deadlineNanos, Consumer<Answer> answer) {
    if (searches == HeadKeeper.MAX_SEARCHES) {
      answer.accept(RoutingRefusals.overloaded("too many searches await this server"));
      return;
    }
    searches++;
    Consumer<Answer> done =
        given -> {
          searches--;
          answer.accept(given);
        };
    new FleetSearch(search, resolver, this::askKeeper, copyRoom, clock, deadlineNanos, done)
        .beginRound();
  }

  private static Answer notFinalized(CatalogRequest request) {
    String remedy =
        request instanceof CatalogRequest.SetDeleted
            ? "; until then a board can only be erased for good, with `tessera board purge` or ?purge=true"
            : "";
    return new Answer.Invalid(
        Answer.Invalid.Reason.NOT_POSSIBLE, "this needs `tessera upgrade finalize`" + remedy);
  }

  /** Only a server's first lane can be a keeper, and it knows best how to reach another. */
  private void askKeeper(Request request, long deadlineNanos, Consumer<Answer> answer) {
    if (lanes.own() != 0) {
      long timeoutNanos = deadlineNanos - clock.nanos(); // Each lane has its own clock.
      Consumer<Answer> back = lanes.callbackFrom(0, answer);
      lanes.tell(0, first -> first.askKeeper(request, first.clock.nanos() + timeoutNanos, back));
    } else {
      keepers.ask((CatalogRequest.ToKeeper) request, deadlineNanos, answer);
    }
  }

  /** Answers another server's request. */
  public void serve(Request request, Consumer<Answer> answer) {
    if (request instanceof CatalogRequest.AskDeletionAge ask) {
      answer.accept(new Answer.Reached(ages.millisOf(ask.group(), ask.revision())));
    } else if (request instanceof CatalogRequest.SurveyHeads survey) {
      reporter.gather(survey, answer::accept);
    } else if (request instanceof Request.Referral referral
        && referral.request() instanceof CatalogRequest.ToKeeper question) {
      heads.submit(question, deadlineOf(referral), answer);
    } else if (request instanceof Request.Referral referral
        && referral.request() instanceof CatalogRequest.ToBoard read
        && read.onlyReads()) {
      reads.readDirectly(read, deadlineOf(referral), answer);
    } else {
      answer.accept(new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a server's request"));
    }
  }

  private long deadlineOf(Request.Referral referral) {
    return clock.nanos() + MILLISECONDS.toNanos(referral.timeoutMillis());
  }
}
