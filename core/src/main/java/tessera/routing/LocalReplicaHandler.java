package tessera.routing;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Event;
import tessera.api.MultiBoardStep;
import tessera.api.PastRequest;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.machine.BoardRefusals;
import tessera.group.api.Group;
import tessera.group.api.GroupId;

/** Serves requests from this server's own replicas, for local clients and for peers alike. */
final class LocalReplicaHandler {
  private final ServerId self;
  private final BoardTable boards;
  private final ServerRequestHandler serverHandler;
  private final ParsingPacer pacer;

  LocalReplicaHandler(
      ServerId self, BoardTable boards, ServerRequestHandler serverHandler, ParsingPacer pacer) {
    this.self = self;
    this.pacer = pacer;
    this.boards = boards;
    this.serverHandler = serverHandler;
  }

  /**
   * Serves a request. It replies at most once, possibly within this call, and names the sequencer
   * if that is another server.
   */
  void serve(GroupId group, Request request, Consumer<Reply> reply) {
    if (request instanceof Request.Edit edit && isPaced(edit)) {
      pacer.submit(
          edit.subject(),
          edit.opsBytes(),
          () -> serveNow(group, edit, reply),
          refusal -> reply.accept(new Reply(refusal, null)));
    } else {
      serveNow(group, request, reply);
    }
  }

  /** Serves a request that names the route's board. It answers at most once. */
  void serve(LocalRoute local, Request request, Consumer<Answer> answer) {
    Answer refusal = refusalBy(local.replica(), request);
    if (refusal != null) {
      answer.accept(refusal);
    } else if (request instanceof Request.Edit edit && isPaced(edit)) {
      // The replica may be gone by the time that the edit starts.
      serve(local.route().group(), edit, given -> answer.accept(given.answer()));
    } else {
      dispatch(local.replica(), request, answer);
    }
  }

  private boolean isPaced(Request.Edit edit) {
    return pacer.paces(edit.subject(), edit.opsBytes());
  }

  private void serveNow(GroupId group, Request request, Consumer<Reply> reply) {
    if (group.equals(ServerRequestHandler.GROUP)) {
      serverHandler.serve(request, given -> reply.accept(new Reply(given, null)));
      return;
    }
    Board board = boards.get(group);
    if (board == null) {
      reply.accept(new Reply(noCopy(), null));
      return;
    }
    Consumer<Answer> answer = given -> reply.accept(new Reply(given, sequencerElsewhere(board)));
    String displacedName = serverHandler.displacedNameOf(group);
    String name = displacedName != null ? displacedName : board.name();
    Answer refusal = refusalBy(board, request);
    if (request instanceof Request.HistoryCopy copy) {
      board.queries().shareHistory(copy, answer);
    } else if (refusal != null) {
      reply.accept(new Reply(refusal, null));
    } else if (board.isCreated() && !isFor(name, request)) {
      // A client's rights were checked by name, so an old route must not lead it to another board.
      reply.accept(
          new Reply(RoutingRefusals.catchingUp("the route to the board is out of date"), null));
    } else if (displacedName != null) {
      serveDisplaced(board, displacedName, request, answer);
    } else {
      dispatch(board, request, answer);
    }
  }

  /** Returns the route with its replica, or null if the two do not make a {@link LocalRoute}. */
  @Nullable LocalRoute localize(Route route) {
    Board board = boards.get(route.group());
    return board != null
            && board.name().equals(route.board())
            && route.roster().rankOf(self) >= 0
            && serverHandler.displacedNameOf(route.group()) == null
        ? new LocalRoute(route, board)
        : null;
  }

  private @Nullable Answer refusalBy(Board board, Request request) {
    board.group().onWanted();
    if (board.isUnopened()) {
      return RoutingRefusals.catchingUp(
          self + " has the board on its disk, but no memory to open it");
    } else if (!(request instanceof BackupRequest ? board.isBegun() : board.isCreated())) {
      return noCopy();
    }
    return board.group().isLeaving()
        ? RoutingRefusals.catchingUp(self + " is handing the board over")
        : serverHandler.refusalOf(board.group().id(), request);
  }

  private Answer noCopy() {
    return RoutingRefusals.catchingUp(self + " has no copy of the board yet");
  }

  private void dispatch(Board board, Request request, Consumer<Answer> answer) {
    if (request instanceof Request.Edit edit) {
      board.edit(edit, given -> answer.accept(noted(board, unlessFenced(board, edit, given))));
    } else if (request instanceof MultiBoardStep.Ask ask) {
      board.step(ask, given -> answer.accept(noted(board, given)));
    } else if (request instanceof MultiBoardStep step) {
      board.step(step, answer);
    } else if (request instanceof Request.Read read) {
      board.queries().read(read, given -> answer.accept(unlessFenced(board, read, given)));
    } else if (request instanceof Request.History history) {
      board.queries().history(history, answer);
    } else if (request instanceof PastRequest past) {
      board.queries().past(past, given -> answer.accept(unlessFenced(board, past, given)));
    } else if (request instanceof Request.EraCheck check) {
      board.queries().checkEra(check, answer);
    } else if (request instanceof Request.Retention retention) {
      board.queries().retention(retention, answer);
    } else if (request instanceof CatalogRequest.Configure change) {
      board.queries().serve(change, given -> answer.accept(noted(board, given)));
    } else if (request instanceof CatalogRequest.ToBoard catalog) {
      board.queries().serve(catalog, answer);
    } else if (request instanceof Request.Barrier) {
      barrier(board, answer);
    } else if (request instanceof BackupRequest archival) {
      board.archive(archival, answer);
    } else {
      answer.accept(
          new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a request to a board"));
    }
  }

  private Answer noted(Board board, Answer given) {
    if (given instanceof Answer.Confirmed
        || given instanceof Answer.Voted
        || given instanceof CatalogAnswer.Marks) {
      serverHandler.onConfirmed(board.group().id());
    }
    return given;
  }

  /** A request that was under way when the fence rose may have passed with fenced votes. */
  private Answer unlessFenced(Board board, Request request, Answer given) {
    Answer.Refused fence = serverHandler.fenceAgainst(board.group().id(), request);
    if (fence == null || given instanceof Answer.Refused) {
      return given;
    }
    return request instanceof Request.Edit ? new Answer.Unknown(fence.message()) : fence;
  }

  /** Returns the group of the local replica, or null if there is none. */
  @Nullable Group group(GroupId id) {
    Board board = boards.get(id);
    return board == null ? null : board.group();
  }

  /** Returns the local replica if what it has delivered may be shown to a watcher, or else null. */
  @Nullable Board watchable(GroupId group) {
    Board board = boards.get(group);
    return board != null
            && board.isCreated()
            && !board.group().isLeaving()
            && serverHandler.displacedNameOf(group) == null
            && !serverHandler.isListedOtherwise(group, board.name())
            && (isWorking(board) || isStalled(board))
        ? board
        : null;
  }

  /**
   * Returns false if the local replica is stalled and knows that the peer is too. If an edit were
   * sent there and the peer then stopped answering, a definite "refused" would have become
   * "unknown". A replica that is leaving cannot know, because members that have removed it no
   * longer report their status to it.
   */
  boolean mayTakeEdits(GroupId group, ServerId peer) {
    Board board = boards.get(group);
    return board == null
        || !isStalled(board)
        || board.group().isLeaving()
        || board.group().isWorkingAt(peer);
  }

  static boolean isStalled(Board board) {
    return board.group().status() == Group.Status.STALLED;
  }

  private static boolean isWorking(Board board) {
    Group.Status status = board.group().status();
    return status == Group.Status.MEMBER || status == Group.Status.CHANGING_VIEW;
  }

  private static boolean isFor(String name, Request request) {
    if (request instanceof Request.Edit edit) {
      return edit.parts().get(0).board().equals(name);
    } else if (request instanceof MultiBoardStep step) {
      return step.board().equals(name);
    } else if (request instanceof Request.Read read) {
      return read.board().equals(name);
    } else if (request instanceof Request.History history) {
      return history.board().equals(name);
    } else if (request instanceof PastRequest past) {
      return past.board().equals(name);
    } else if (request instanceof Request.EraCheck check) {
      return check.board().equals(name);
    } else if (request instanceof Request.Retention retention) {
      return retention.board().equals(name);
    } else if (request instanceof CatalogRequest.ToBoard catalog) {
      return catalog.board().equals(name);
    } else if (request instanceof Request.Barrier barrier) {
      return barrier.board().equals(name);
    }
    return !(request instanceof BackupRequest archival) || archival.board().equals(name);
  }

  /** Its edits, events and votes would all bear the name that is now another board's. */
  private static void serveDisplaced(
      Board board, String name, Request request, Consumer<Answer> answer) {
    if (request instanceof Request.Read read) {
      board
          .queries()
          .readEvenIfDeleted(
              read,
              given ->
                  answer.accept(
                      given instanceof Answer.Found found
                          ? renamed(found.snapshot(), name)
                          : given));
    } else if (request instanceof Request.History history) {
      board.queries().history(history, page -> answer.accept(renamed(page, name)));
    } else if (request instanceof PastRequest.WithBases history) {
      board.queries().past(history, page -> answer.accept(renamed(page, name)));
    } else if (request instanceof Request.EraCheck check) {
      board.queries().checkEra(check, answer);
    } else if (request instanceof BackupRequest.Export export) {
      serveDisplaced(board, name, export.asRead(), read -> answer.accept(export.answerFrom(read)));
    } else {
      answer.accept(BoardRefusals.displaced(name));
    }
  }

  private static Answer renamed(Answer history, String name) {
    return history instanceof Answer.Edits page
        ? new Answer.Edits(
            page.events().stream().map(edit -> edit.at(name, edit.seq())).toList(),
            page.bases(),
            page.next())
        : history;
  }

  private static Answer renamed(Event.Snapshot shown, String name) {
    return new Answer.Found(
        new Event.Snapshot(
                name, shown.seq(), shown.hash(), shown.view(), shown.stateJson(), shown.pending())
            .inEra(shown.era()));
  }

  private void barrier(Board board, Consumer<Answer> answer) {
    Runnable stalled =
        () -> answer.accept(RoutingRefusals.noMajority(self + " is out of touch with a majority"));
    if (isWorking(board)) {
      board
          .group()
          .afterBarrier(
              () ->
                  answer.accept(
                      board.isSealed()
                          ? RoutingRefusals.catchingUp("the board is being deleted")
                          : new Answer.Reached(board.seq())),
              stalled);
    } else if (isStalled(board)) {
      stalled.run();
    } else {
      answer.accept(RoutingRefusals.catchingUp(self + " is catching up"));
    }
  }

  private @Nullable ServerId sequencerElsewhere(Board board) {
    ServerId sequencer = board.group().sequencer();
    return self.equals(sequencer) ? null : sequencer;
  }
}
