package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Archival;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.backup.Registrar;
import tessera.cluster.AddressBook;
import tessera.cluster.Excerpts;
import tessera.cluster.Referrals;
import tessera.directory.Mirror;
import tessera.fleet.BoardCreations;
import tessera.fleet.Commands;
import tessera.group.Roster;
import tessera.routing.Refusals;
import tessera.routing.Route;

/**
 * Takes the requests that need the whole directory. A keeper serves them, for its own clients and
 * for other servers; any other server refers them to a keeper.
 */
record DirectoryRequests(
    Mirror mirror,
    Referrals referrals,
    BoardCreations creations,
    Commands commands,
    Registrar registrar,
    Resolver resolver,
    Inspector inspector,
    Excerpts excerpts,
    AddressBook addresses) {

  static boolean includes(Request request) {
    return request instanceof Request.CreateBoard
        || request instanceof Command
        || request instanceof Archival.ListBoards
        || request instanceof Archival.Enter;
  }

  /** Answers one that it {@link #includes} exactly once, by the deadline. */
  void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    if (!mirror.isWhole()) {
      referrals.refer(request, deadlineNanos, answer);
    } else if (request instanceof Request.CreateBoard create) {
      creations.submit(create, deadlineNanos, answer);
    } else if (request instanceof Archival.ListBoards list) {
      registrar.list(list, deadlineNanos, answer);
    } else if (request instanceof Archival.Enter enter) {
      registrar.enter(enter, deadlineNanos, answer);
    } else if (request instanceof Command command) {
      commands.submit(command, deadlineNanos, answer);
    } else {
      answer.accept(
          new Answer.Invalid(Answer.Invalid.Reason.MALFORMED, "not a request to the directory"));
    }
  }

  /** Likewise what another server has referred here, which is never passed on. */
  void serve(Request request, long deadlineNanos, Consumer<Answer> answer) {
    if (!mirror.isWhole() || mirror.seq() == 0) {
      answer.accept(Refusals.catchingUp("the server that was asked lacks the whole directory"));
    } else if (request instanceof Command.Locate locate) {
      Consumer<Route> found = route -> answer.accept(locationOf(route));
      if (locate.isFresh()) {
        resolver.resolveAfresh(locate.board(), deadlineNanos, found, answer);
      } else {
        resolver.resolve(locate.board(), deadlineNanos, found, answer);
      }
    } else if (request instanceof Command.Follow follow) {
      answer.accept(
          excerpts.include(follow.holder(), follow.groups())
              ? new Answer.Reached(mirror.seq())
              : Refusals.catchingUp("that excerpt is not fed from here"));
    } else if (request instanceof Command.ListSites) {
      answer.accept(new Report.Sites(inspector.sites()));
    } else if (request instanceof Command.ListRosters list) {
      answer.accept(inspector.rostersAfter(list.after()));
    } else {
      submit(request, deadlineNanos, answer);
    }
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
