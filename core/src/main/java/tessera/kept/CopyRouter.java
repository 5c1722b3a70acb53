package tessera.kept;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.board.machine.BoardRefusals;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.AddressDistributor;
import tessera.discovery.BoardResolver;
import tessera.discovery.DirectoryForwarder;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.ServerRequestHandler;
import tessera.routing.TimeoutQueue;

/**
 * Takes a request for a kept copy to the server that has it. The copy's name says which servers
 * that may be, and a whole mirror has their addresses, so the directory itself is never asked.
 */
public record CopyRouter(
    ServerId self,
    Siblings<KeptCopies> lanes,
    DirectoryMirror mirror,
    DirectoryForwarder keepers,
    AddressDistributor addresses,
    Router router,
    CopyDeletion deletion,
    TimeoutQueue deadlines) {

  /** Whether the request concerns kept copies alone. {@link BoardResolver} refuses any other. */
  public static boolean includes(Request request) {
    Request inner = unwrapped(request);
    return inner instanceof Command.ListCopies
        || inner instanceof Command.LocateCopy
        || KeptCopyName.matches(boardIn(inner));
  }

  /** Answers a client's request that this class {@link #includes} exactly once, by the deadline. */
  public void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    String name = boardIn(request);
    if (request instanceof BackupRequest.Export export) {
      submit(export.asRead(), deadlineNanos, read -> answer.accept(export.answerFrom(read)));
    } else if (request instanceof Command.Delete) {
      askHolder(
          request,
          deletion.deadlineOfServer(deadlineNanos),
          given -> deletion.conclude(name, given, deadlineNanos, answer));
    } else if (request instanceof Request.Read || request instanceof Request.History) {
      askHolder(request, deadlineNanos, answer);
    } else {
      answer.accept(BoardRefusals.keptCopy(name));
    }
  }

  private void askHolder(Request request, long deadlineNanos, Consumer<Answer> answer) {
    lanes.readAll(
        lane -> lane.has(boardIn(request)),
        have -> {
          if (have.contains(true)) {
            ask(self, request, deadlineNanos, answer);
          } else {
            askElsewhere(request, deadlineNanos, answer);
          }
        });
  }

  private void askElsewhere(Request request, long deadlineNanos, Consumer<Answer> answer) {
    locate(
        boardIn(request),
        deadlineNanos,
        found -> {
          if (found instanceof Report.Sites holders) {
            holders.sites().forEach(addresses::learn);
            List<ServerId> servers = holders.sites().stream().map(Report.Site::server).toList();
            askInTurn(
                servers, request, deadlineNanos, last -> answer.accept(finalAnswer(request, last)));
          } else {
            answer.accept(found);
          }
        });
  }

  /** Answers a request that another server, or this one, has forwarded here. */
  public void serve(Request forwarded, Consumer<Answer> answer) {
    Request request = unwrapped(forwarded);
    if (request instanceof Command.ListCopies) {
      lanes.readAll(
          KeptCopies::list,
          all ->
              answer.accept(
                  new Report.Copies(all.stream().flatMap(it -> it.copies().stream()).toList())));
    } else if (request instanceof Command.LocateCopy locate) {
      answer.accept(holdersOf(locate.board()));
    } else {
      // Every lane is asked, since each says that it has no such copy only after a sync.
      lanes.<Answer>askAll(
          (lane, its) -> lane.serve(boardIn(request), request, its),
          all ->
              answer.accept(
                  all.stream().filter(it -> !isNotFound(it)).findAny().orElse(all.get(0))));
    }
  }

  private void locate(String name, long deadlineNanos, Consumer<Answer> found) {
    if (mirror.isWhole()) {
      found.accept(holdersOf(name));
    } else {
      keepers.refer(new Command.LocateCopy(name), deadlineNanos, found);
    }
  }

  private Answer holdersOf(String name) {
    if (!mirror.isWhole() || mirror.seq() == 0) {
      return RoutingRefusals.catchingUp(self + " lacks the whole directory");
    }
    List<ServerId> holders =
        mirror.directory().positions().stream()
            .map(FleetPosition::id)
            .filter(server -> KeptCopyName.mayBeOn(name, server))
            .toList();
    // A mirror may be behind, so it cannot tell that there is no such server.
    return holders.isEmpty()
        ? RoutingRefusals.catchingUp(self + " does not know the server that has " + name)
        : new Report.Sites(addresses.sitesOf(holders));
  }

  /** Says that there is no such board only if each of the servers does. */
  private void askInTurn(
      List<ServerId> servers, Request request, long deadlineNanos, Consumer<Answer> answer) {
    ask(
        servers.get(0),
        request,
        deadlineNanos,
        first -> {
          if (servers.size() == 1 || !(isNotFound(first) || first instanceof Answer.Refused)) {
            answer.accept(first);
          } else {
            askInTurn(
                servers.subList(1, servers.size()),
                request,
                deadlineNanos,
                later -> answer.accept(isNotFound(later) ? first : later));
          }
        });
  }

  /** A command goes as a referral, so that one without an answer is unknown instead of refused. */
  private void ask(ServerId server, Request request, long deadlineNanos, Consumer<Answer> answer) {
    long leftMillis = NANOSECONDS.toMillis(Math.max(0, deadlineNanos - deadlines.nanos()));
    router.submit(
        new Route(boardIn(request), ServerRequestHandler.GROUP, new Roster(List.of(server))),
        request instanceof Command ? new Request.Referral(request, leftMillis) : request,
        deadlineNanos,
        reply -> answer.accept(reply.answer()));
  }

  /** A deletion may be repeated. A mistyped name does not get here, thanks to its checksum. */
  private static Answer finalAnswer(Request request, Answer last) {
    return request instanceof Command.Delete delete && isNotFound(last)
        ? KeptCopies.deleted(delete.board())
        : last;
  }

  private static boolean isNotFound(Answer answer) {
    return answer instanceof Answer.Invalid invalid
        && invalid.reason() == Answer.Invalid.Reason.NO_SUCH_BOARD;
  }

  private static Request unwrapped(Request request) {
    return request instanceof Request.Referral referral ? referral.request() : request;
  }

  private static String boardIn(Request request) {
    if (request instanceof Request.Read read) {
      return read.board();
    } else if (request instanceof Request.History history) {
      return history.board();
    } else if (request instanceof Request.Retention retention) {
      return retention.board();
    } else if (request instanceof BackupRequest.Export export) {
      return export.board();
    } else if (request instanceof Request.CreateBoard create) {
      return create.board();
    } else if (request instanceof Command.Delete delete) {
      return delete.board();
    } else if (request instanceof Command.Describe describe) {
      return describe.board();
    }
    return request instanceof Command.Resize resize ? resize.board() : "";
  }
}
