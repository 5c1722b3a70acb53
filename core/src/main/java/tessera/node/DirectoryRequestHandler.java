package tessera.node;

import java.util.Objects;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.Command;
import tessera.api.MultiBoardStep;
import tessera.api.Report;
import tessera.api.Request;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.discovery.AddressDistributor;
import tessera.discovery.BoardResolver;
import tessera.discovery.ClusterCheck;
import tessera.discovery.DirectoryForwarder;
import tessera.discovery.DirectoryUplink;
import tessera.discovery.ExcerptPublisher;
import tessera.discovery.JoinAdmission;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.RoutingRefusals;

/**
 * Dispatches the requests that need the whole directory. A keeper serves them, mostly through its
 * {@link Host}, for its own clients and for other servers. Any other server forwards them to a
 * keeper.
 */
record DirectoryRequestHandler(
    DirectoryMirror mirror,
    DirectoryForwarder directoryForwarder,
    HostLink host,
    BoardResolver resolver,
    ClusterInspector inspector,
    ExcerptPublisher excerptPublisher,
    AddressDistributor addresses,
    DirectoryUplink uplink,
    JoinAdmission joinAdmission) {
  static boolean includes(Request request) {
    return request instanceof Request.CreateBoard
        || request instanceof Command
        || request instanceof BackupRequest.ListBoards
        || request instanceof BackupRequest.Retire
        || request instanceof BackupRequest.Succeed
        || request instanceof BackupRequest.Enter;
  }

  /** Answers a request that this handler {@link #includes} exactly once, by the deadline. */
  void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    if (!mirror.isWhole() && !declaresAllKeepersLost(request)) {
      directoryForwarder.refer(request, deadlineNanos, answer);

    } else if (request instanceof Command.ListServers) {
      answer.accept(ClusterCheck.rollOf(mirror.directory()));
    } else if (request instanceof Command.Recall recall) {
      recall(recall.reminder(), deadlineNanos, answer);
    } else if (request instanceof Command.FindPurged find) {
      findPurged(find.board(), deadlineNanos, answer);
    } else if (request instanceof Command.FindEra find) {
      findEra(find.board(), deadlineNanos, answer);
    } else {
      host.submit(request, deadlineNanos, answer);
    }
  }

  /** Such a command has no keeper to go to, and so may rebuild the directory from an excerpt. */
  private boolean declaresAllKeepersLost(Request request) {
    return request instanceof Command.AcceptLoss loss
        && loss.board().equals(DirectoryApp.NAME)
        && loss.lost().containsAll(mirror.keepers())
        && loss.lost().containsAll(mirror.directory().roster().servers());
  }

  /** Answers a request that another server has forwarded here. It is never forwarded again. */
  void serve(Request request, long deadlineNanos, Consumer<Answer> answer) {
    if (request instanceof Command.Join join) {
      answer.accept(joinAdmission.answer(join));
    } else if (request instanceof Command.Follow follow) {
      answer.accept(follow(follow, deadlineNanos));
    } else if (!(mirror.isWhole() || isAboutOwnBoard(request)) || mirror.seq() == 0) {
      answer.accept(
          RoutingRefusals.catchingUp("the server that was asked lacks the whole directory"));
    } else if (request instanceof Command.Bypass) {
      answer.accept(joinAdmission.answerBypass());
    } else if (request instanceof Request.Batch batch) {
      uplink.relay(batch, deadlineNanos, answer);
    } else if (request instanceof Command.Locate locate) {
      Consumer<Route> found = route -> answer.accept(locationOf(route));
      if (locate.isFresh()) {
        resolver.resolveAfresh(locate.board(), deadlineNanos, found, answer);
      } else {
        resolver.resolve(locate.board(), deadlineNanos, found, answer);
      }
    } else if (request instanceof Command.ListSites) {
      answer.accept(new Report.Sites(inspector.sites()));
    } else if (request instanceof Command.ListRosters list) {
      answer.accept(inspector.rostersAfter(list.after()));
    } else {
      submit(request, deadlineNanos, answer);
    }
  }

  /** The lanes of a server must find each other's boards while no keeper is in reach. */
  private boolean isAboutOwnBoard(Request request) {
    BoardEntry board =
        request instanceof Command.Locate locate && !locate.isFresh()
            ? mirror.directory().board(locate.board())
            : null;
    return board != null && board.founding() == null;
  }

  /** An excerpt that feeds a sibling lane must first get the entries itself. */
  private Answer follow(Command.Follow follow, long deadlineNanos) {
    if (!excerptPublisher.include(follow.holder(), follow.groups())) {
      return RoutingRefusals.catchingUp("that excerpt is not fed from here");
    } else if (!mirror.isWhole()) {
      directoryForwarder.follow(follow.holder().host(), follow.groups(), deadlineNanos);
    }
    return new Answer.Reached(mirror.seq());
  }

  /** The board is resolved again, because this server's mirror may not have the deletion yet. */
  private void recall(MultiBoardStep.Remind reminder, long deadlineNanos, Consumer<Answer> answer) {
    resolver.resolve(
        reminder.board(),
        deadlineNanos,
        unused -> answer.accept(Answer.Verdict.WAIT),
        failure ->
            answer.accept(
                mirror.directory().owedBy(reminder.board()).stream()
                    .<Answer>map(owed -> owed.verdictOn(reminder))
                    .filter(Objects::nonNull)
                    .findAny()
                    .orElse(mayRegainCommits() ? Answer.Verdict.WAIT : failure)));
  }

  /** A server that the recovery awaits may have a decider's commits in its former mirror. */
  private boolean mayRegainCommits() {
    Directory copy = mirror.directory();
    return copy.whyIncomplete().isPresent() && !copy.awaitsOnlyConfirmation();
  }

  private void findPurged(String name, long deadlineNanos, Consumer<Answer> answer) {
    resolver.catchUp(
        deadlineNanos,
        () ->
            answer.accept(
                mirror.directory().wasDeleted(name)
                    ? new Report.Accepted(name + " is purged")
                    : BoardResolver.noSuchBoard(name)),
        () -> answer.accept(RoutingRefusals.catchingUp("the directory did not answer in time")));
  }

  private void findEra(String name, long deadlineNanos, Consumer<Answer> answer) {
    Answer unsure = RoutingRefusals.catchingUp("the directory cannot tell the era of " + name);
    resolver.catchUp(
        deadlineNanos,
        () -> {
          BoardEntry board = mirror.directory().board(name);
          answer.accept(
              board == null || mirror.directory().isRecovering()
                  ? unsure
                  : new Answer.Reached(board.roster().era()));
        },
        () -> answer.accept(unsure));
  }

  private Report.Location locationOf(Route route) {
    Roster roster = route.roster();
    return new Report.Location(
        resolver.appOf(route),
        route.group().number(),
        roster.epoch(),
        roster.servers(),
        roster.isDecreed(),
        addresses.sitesOf(roster.servers()));
  }
}
