package tessera.kept;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.AddressDistributor;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryClient;
import tessera.discovery.DirectoryForwarder;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;

/** Asks other servers, and the nearest whole mirror of the directory, about kept copies. */
public record CopyCalls(
    ServerId self,
    DirectoryMirror mirror,
    DirectoryClient directory,
    DirectoryForwarder keepers,
    AddressDistributor addresses,
    Router router,
    TimeoutQueue deadlines) {

  /** Whether this server is neither drained nor removed, as far as it has heard. */
  boolean isStaying() {
    FleetPosition own = mirror.directory().position(self.host());
    return own != null && own.isActive();
  }

  /** A command goes as a referral, so that one without an answer is unknown instead of refused. */
  void ask(
      ServerId server, String name, Request request, long deadlineNanos, Consumer<Answer> answer) {
    long leftMillis = NANOSECONDS.toMillis(Math.max(0, deadlineNanos - deadlines.nanos()));
    router.submit(
        new Route(name, ServerRequestHandler.GROUP, new Roster(List.of(server))),
        request instanceof Command ? new Request.Referral(request, leftMillis) : request,
        deadlineNanos,
        reply -> answer.accept(reply.answer()));
  }

  void inquire(Command.Inquiry inquiry, long deadlineNanos, Consumer<Answer> answer) {
    if (mirror.isWhole()) {
      serve(inquiry, deadlineNanos, answer);
    } else {
      keepers.refer(inquiry, deadlineNanos, answer);
    }
  }

  /** Answers from this server's own mirror. */
  void serve(Command.Inquiry inquiry, long deadlineNanos, Consumer<Answer> answer) {
    if (inquiry instanceof Command.DenyCopy) {
      directory.catchUp(deadlineNanos, () -> answer.accept(answerTo(inquiry)), answer::accept);
    } else {
      answer.accept(answerTo(inquiry));
    }
  }

  /** A mirror from before the server's registration still has the copies of its former disk. */
  private Answer answerToWaiter(Command.PlanCopies asked, Directory known) {
    FleetPosition position = known.position(asked.lane());
    return position != null
            && Objects.equals(asked.waiter(), position.server().member().incarnation())
        ? new Report.CopyPlan(List.of(), new CopyPlacement(known).awaitedBy(asked))
        : RoutingRefusals.catchingUp(
            self + " has yet to hear that " + asked.lane() + " has joined");
  }

  private Answer answerTo(Command.Inquiry inquiry) {
    Directory known = mirror.directory();
    if (!mirror.isWhole() || mirror.seq() == 0) {
      return RoutingRefusals.catchingUp(self + " lacks the whole directory");
    } else if (inquiry instanceof Command.PlanCopies plan) {
      return plan.waiter() == null
          ? new CopyPlacement(known).plan(plan)
          : answerToWaiter(plan, known);
    } else if (inquiry instanceof Command.FindCopies find) {
      return new Report.Copies(known.keptCopiesOf(find.board()));
    } else if (inquiry instanceof Command.DenyCopy deny) {
      return known.keptCopies(deny.board()).stream()
              .allMatch(it -> deny.lacking().contains(it.server().host()))
          ? BoardResolver.noSuchBoard(deny.board())
          : RoutingRefusals.catchingUp(deny.board() + " has just moved to other servers");
    }
    String name = ((Command.LocateCopy) inquiry).board();
    if (known.isDeletedCopy(name)) {
      return BoardResolver.noSuchBoard(name);
    }
    List<ServerId> holders = new CopyPlacement(known).holdersOf(name);
    // A mirror may be behind, so it cannot tell that there is no such server.
    return holders.isEmpty()
        ? RoutingRefusals.catchingUp(self + " does not know the server that has " + name)
        : new Report.Sites(addresses.sitesOf(holders));
  }
}
