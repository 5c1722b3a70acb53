package tessera.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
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
import tessera.discovery.BoardResolver;

/**
 * Takes a request for a kept copy to the servers that have it. The copy's name says which server
 * may have made it, and a whole mirror has the others and their addresses. So the directory itself
 * is asked only before a copy is denied.
 */
public record CopyRouter(
    Siblings<KeptCopies> lanes,
    Siblings<CopyReceiver> receivers,
    CopyCalls calls,
    CopyDeletion deletion) {

  /** A server that has the copy itself waits no longer than this to hear of the others. */
  private static final long LOOKUP_NANOS = MILLISECONDS.toNanos(500);

  private enum Here {
    KEPT,
    DELETED,
    ABSENT
  }

  /** Whether the request concerns kept copies alone. {@link BoardResolver} refuses any other. */
  public static boolean includes(Request request) {
    Request inner = unwrapped(request);
    return inner instanceof Command.ListCopies
        || inner instanceof Command.LocateCopy
        || inner instanceof Command.FindCopies
        || inner instanceof Command.DenyCopy
        || inner instanceof Command.PlanCopies
        || inner instanceof Command.Duplication
        || KeptCopyName.matches(boardIn(inner));
  }

  /** Answers a client's request that this class {@link #includes} exactly once, by the deadline. */
  public void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    String name = boardIn(request);
    if (request instanceof BackupRequest.Export export && !(export instanceof BackupRequest.Copy)) {
      submit(export.asRead(), deadlineNanos, read -> answer.accept(export.answerFrom(read)));
    } else if (request instanceof Command.Delete) {
      delete(
          request,
          deletion.deadlineOfServer(deadlineNanos),
          given -> deletion.conclude(name, given, deadlineNanos, answer));
    } else if (request instanceof Request.Read
        || request instanceof Request.History
        || request instanceof Command.BorrowEdits
        || request instanceof BackupRequest.Copy) {
      locate(name, deadlineNanos, holders -> read(holders, request, deadlineNanos, answer), answer);
    } else {
      answer.accept(BoardRefusals.keptCopy(name));
    }
  }

  /** Finds at least one server to ask, or else the answer. */
  private void locate(
      String name, long deadlineNanos, Consumer<List<ServerId>> found, Consumer<Answer> otherwise) {
    lanes.readAll(
        lane -> lane.has(name) ? Here.KEPT : lane.hasDeleted(name) ? Here.DELETED : Here.ABSENT,
        here -> {
          if (here.contains(Here.KEPT)) {
            long nowNanos = calls.deadlines().nanos();
            long soonNanos = nowNanos + Math.min(LOOKUP_NANOS, (deadlineNanos - nowNanos) / 4);
            lookUp(name, List.of(calls.self()), soonNanos, found, otherwise);
          } else if (here.contains(Here.DELETED)) {
            serve(new Request.Read(name, OptionalLong.empty()), otherwise);
          } else {
            lookUp(name, List.of(), deadlineNanos, found, otherwise);
          }
        });
  }

  private void lookUp(
      String name,
      List<ServerId> own,
      long deadlineNanos,
      Consumer<List<ServerId>> found,
      Consumer<Answer> otherwise) {
    calls.inquire(
        new Command.LocateCopy(name),
        deadlineNanos,
        answer -> {
          var holders = new ArrayList<ServerId>();
          if (answer instanceof Report.Sites known) {
            known.sites().forEach(calls.addresses()::learn);
            known.sites().forEach(site -> holders.add(site.server()));
          }
          // This server goes first, unless the others may have more of the copy.
          for (ServerId self : own) {
            holders.add(holders.remove(self.host()) ? 0 : holders.size(), self);
          }
          if (holders.isEmpty() || isNotFound(answer)) {
            otherwise.accept(answer);
          } else {
            found.accept(holders);
          }
        });
  }

  private void read(
      List<ServerId> holders, Request request, long deadlineNanos, Consumer<Answer> answer) {
    askInTurn(
        holders,
        request,
        deadlineNanos,
        given -> {
          if (isNotFound(given)) {
            var deny = new Command.DenyCopy(boardIn(request), ServerId.hostsOf(holders));
            calls.inquire(deny, deadlineNanos, answer);
          } else {
            answer.accept(given);
          }
        });
  }

  /**
   * One holder's deletion is enough, since it reaches the others through the directory. A deletion
   * may be repeated. A mistyped name does not get here, thanks to its checksum.
   */
  private void delete(Request request, long deadlineNanos, Consumer<Answer> answer) {
    String name = boardIn(request);
    locate(
        name,
        deadlineNanos,
        holders -> deleteOnMakerFirst(holders, request, deadlineNanos, answer),
        given -> answer.accept(outcomeOfDeletion(name, List.of(given))));
  }

  /** Only the server that made a copy knows whether it is still a frozen replica. */
  private void deleteOnMakerFirst(
      List<ServerId> holders, Request delete, long deadlineNanos, Consumer<Answer> answer) {
    String name = boardIn(delete);
    var others = new ArrayList<>(holders);
    var answers = new ArrayList<Answer>();
    Runnable askOthers =
        () ->
            others.forEach(
                holder ->
                    calls.ask(
                        holder,
                        name,
                        delete,
                        deadlineNanos,
                        given -> {
                          answers.add(given);
                          if (answers.size() == holders.size()) {
                            answer.accept(outcomeOfDeletion(name, answers));
                          }
                        }));
    ServerId maker =
        holders.stream().filter(it -> KeptCopyName.mayBeOn(name, it)).findFirst().orElse(null);
    if (maker == null || holders.size() == 1) {
      askOthers.run();
      return;
    }
    others.remove(maker);
    long soonNanos = deadlineNanos - (deadlineNanos - calls.deadlines().nanos()) / 2;
    calls.ask(
        maker,
        name,
        delete,
        soonNanos,
        given -> {
          if (given instanceof Answer.Invalid && !isNotFound(given)) {
            answer.accept(given);
          } else {
            answers.add(given);
            askOthers.run();
          }
        });
  }

  private static Answer outcomeOfDeletion(String name, List<Answer> answers) {
    return answers.stream()
        .filter(it -> !isNotFound(it))
        .min(
            Comparator.comparingInt(
                it -> it instanceof Report ? 0 : it instanceof Answer.Refused ? 2 : 1))
        .orElse(KeptCopies.deleted(name));
  }

  /** Answers a request that another server, or this one, has forwarded here. */
  public void serve(Request forwarded, Consumer<Answer> answer) {
    Request request = unwrapped(forwarded);
    if (request instanceof Command.ListCopies) {
      lanes.<Report.Copies>askAll(
          KeptCopies::list,
          all ->
              answer.accept(
                  new Report.Copies(all.stream().flatMap(it -> it.copies().stream()).toList())));
    } else if (request instanceof Command.Inquiry inquiry
        && !(inquiry instanceof Command.BorrowEdits)) {
      long millis = forwarded instanceof Request.Referral it ? it.timeoutMillis() : 0;
      calls.serve(inquiry, calls.deadlines().nanos() + MILLISECONDS.toNanos(millis), answer);
    } else if (request instanceof Command.CheckCopy check) {
      boolean isStaying = calls.isStaying();
      askLanes((lane, its) -> lane.check(check.board(), isStaying, its), answer);
    } else if (request instanceof Command.Duplication step) {
      int lane = Math.floorMod(step.board().hashCode(), receivers.count());
      Consumer<Answer> back = receivers.callbackFrom(lane, answer);
      receivers.tell(lane, receiver -> receiver.serve(step, back));
    } else {
      askLanes((lane, its) -> lane.serve(boardIn(request), request, its), answer);
    }
  }

  /** Every lane is asked, since each says that it has no such copy only after a sync. */
  private void askLanes(
      BiConsumer<KeptCopies, Consumer<Answer>> question, Consumer<Answer> answer) {
    lanes.askAll(
        question,
        all ->
            answer.accept(all.stream().filter(it -> !isNotFound(it)).findAny().orElse(all.get(0))));
  }

  /** Says that there is no such board only if each of the servers does. */
  private void askInTurn(
      List<ServerId> servers, Request request, long deadlineNanos, Consumer<Answer> answer) {
    calls.ask(
        servers.get(0),
        boardIn(request),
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
    } else if (request instanceof Command.BorrowEdits borrow) {
      return borrow.board();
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
