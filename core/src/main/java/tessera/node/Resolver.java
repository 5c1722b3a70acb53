package tessera.node;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.Mirror;
import tessera.routing.Refusals;
import tessera.routing.Route;

/** Finds a board's group by its name. */
final class Resolver {
  private final Mirror mirror;
  private final DirectoryClient directory;

  /** Of two groups that bear a name, only the later can be founded. */
  private final Map<String, Board> latestReplicas = new HashMap<>();

  Resolver(Mirror mirror, DirectoryClient directory, Boards boards) {
    this.mirror = mirror;
    this.directory = directory;
    boards.addListener(this::onReplicaChanged);
  }

  /** The board's route, if this server knows it without asking. */
  @Nullable Route known(String name) {
    BoardEntry board = mirror.directory().board(name);
    if (board != null && board.founding() == null) {
      return new Route(name, board.group(), board.roster());
    }
    // Only a founded group is given edits, so one that has applied any needs no directory.
    Board replica = latestReplicas.get(name);
    return replica != null && replica.seq() > 0
        ? new Route(name, replica.group().id(), replica.group().roster())
        : null;
  }

  /** Empty unless this server knows the board without asking. */
  List<ServerId> rosterOf(String name) {
    Route route = known(name);
    return route == null ? List.of() : route.roster().servers();
  }

  /** The kind of a board that this server has a route to. */
  String appOf(Route route) {
    BoardEntry board = mirror.directory().board(route.board());
    return board != null
        ? board.settings().app()
        : requireNonNull(latestReplicas.get(route.board())).app();
  }

  /** Calls one of the two by the deadline. "No such board" is said only on the directory's word. */
  void resolve(String name, long deadlineNanos, Consumer<Route> found, Consumer<Answer> failed) {
    Route route = known(name);
    if (route != null) {
      found.accept(route);
    } else {
      directory.catchUp(deadlineNanos, () -> onLevel(name, found, failed), failed::accept);
    }
  }

  private void onLevel(String name, Consumer<Route> found, Consumer<Answer> failed) {
    Route route = known(name);
    if (route != null) {
      found.accept(route);
    } else if (mirror.directory().board(name) != null) {
      failed.accept(Refusals.catchingUp("board " + name + " is being founded"));
    } else {
      failed.accept(
          new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board " + name));
    }
  }

  private void onReplicaChanged(Board replica) {
    if (replica.isCreated() && !replica.group().id().equals(DirectoryApp.GROUP)) {
      latestReplicas.merge(
          replica.name(),
          replica,
          (a, b) -> a.group().id().number() > b.group().id().number() ? a : b);
    }
  }
}
