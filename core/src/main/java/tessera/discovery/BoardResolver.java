package tessera.discovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.api.GroupId;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/** Finds a board's group by its name, and finds it again if it turns out to have moved. */
public final class BoardResolver {
  /** A refusal waits only this long for the directory to say whether the route was old. */
  private static final long SECOND_THOUGHTS_NANOS = MILLISECONDS.toNanos(750);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardLocationCache locations;
  private final BoardTable boards;
  private final Router router;
  private final Clock clock;

  /** The latest group of each name that a replica here has borne, until the mirror knows it too. */
  private final Map<String, GroupId> unlisted = new HashMap<>();

  public BoardResolver(
      DirectoryMirror mirror,
      DirectoryClient directory,
      BoardLocationCache locations,
      BoardTable boards,
      Router router,
      Clock clock) {
    this.locations = locations;
    this.mirror = mirror;
    this.directory = directory;
    this.boards = boards;
    this.router = router;
    this.clock = clock;
    boards.addListener(this::onReplicaChanged);
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onBoardChanged(BoardEntry board) {
            if (board.founding() == null) {
              unlisted.remove(board.name(), board.group());
            }
          }

          @Override
          public void onBoardGone(BoardEntry board) {
            if (unlistedRoute(board.name()) == null) {
              unlisted.remove(board.name(), board.group());
            }
          }
        });
  }

  /** The board's route, if this server knows it without asking. */
  public @Nullable Route known(String name) {
    BoardEntry board = mirror.directory().board(name);
    if (board != null && board.founding() == null) {
      return new Route(name, board.group(), board.roster());
    }
    Route route = unlistedRoute(name);
    if (route != null || board != null || mirror.isWhole()) {
      return route;
    }
    BoardLocationCache.CachedLocation cached = locations.cardOf(name);
    return cached == null || mirror.directory().isOrphan(cached.route().group())
        ? null
        : cached.route();
  }

  /**
   * Only a founded group is given edits, so one that has applied any needs no directory. But if the
   * directory has lost edits since, the name may be another board's by now.
   */
  private @Nullable Route unlistedRoute(String name) {
    GroupId group = unlisted.get(name);
    if (group != null && mirror.directory().isOfEarlierEra(group)) {
      return null;
    }
    Board replica =
        group == null || mirror.directory().wasDeleted(group) ? null : boards.get(group);
    return replica != null && replica.seq() > 0
        ? new Route(name, replica.group().id(), replica.group().roster())
        : null;
  }

  /** The routes that this server knows by its replicas alone. */
  public List<Route> unlistedRoutes() {
    return unlisted.keySet().stream()
        .sorted()
        .map(this::unlistedRoute)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The same group's route by the latest roster known here, or null if its board is deleted. */
  public @Nullable Route latest(Route route) {
    BoardEntry board = mirror.directory().boardOf(route.group());
    if (mirror.directory().isOrphan(route.group()) || (board != null && board.isDisplaced())) {
      return null;
    }
    Route known =
        board != null
            ? new Route(route.board(), route.group(), board.roster())
            : mirror.isWhole() ? route : locations.latest(route);
    Board replica = boards.get(route.group());
    if (known == null || replica == null || !known.group().equals(route.group())) {
      return known;
    }
    return new Route(
        known.board(), known.group(), known.roster().orLater(replica.group().roster()));
  }

  /** Empty unless this server knows the board without asking, though it may know next time. */
  public List<ServerId> rosterOf(String name) {
    Route route = known(name);
    if (!mirror.isWhole()) {
      if (route == null) {
        locations.refresh(name, () -> {});
      } else {
        route = latest(route);
      }
    }
    return route == null ? List.of() : route.roster().servers();
  }

  /** The kind of a board that this server has just been given a route to. */
  public String appOf(Route route) {
    BoardEntry board = mirror.directory().boardOf(route.group());
    if (board != null) {
      return board.settings().app();
    }
    Board replica = boards.get(route.group());
    return replica != null && replica.isCreated()
        ? replica.app()
        : requireNonNull(locations.cardOf(route.board())).app();
  }

  /** Calls one of the two by the deadline. "No such board" is said only on the directory's word. */
  public void resolve(
      String name, long deadlineNanos, Consumer<Route> found, Consumer<Answer> failed) {
    Route route = known(name);
    if (route != null) {
      found.accept(route);
    } else if (mirror.isWhole()) {
      directory.catchUp(deadlineNanos, () -> onLevel(name, found, failed), failed::accept);
    } else {
      locations.fetch(new Command.Locate(name, false), deadlineNanos, found, failed);
    }
  }

  /** As {@link #resolve}, but by the directory's latest word, or else by the best that is known. */
  public void resolveAfresh(
      String name, long deadlineNanos, Consumer<Route> found, Consumer<Answer> failed) {
    Consumer<Answer> unlessKnown =
        failure -> {
          Route route = failure instanceof Answer.Refused ? known(name) : null;
          if (route != null) {
            found.accept(route);
          } else {
            failed.accept(failure);
          }
        };
    if (mirror.isWhole()) {
      directory.catchUp(deadlineNanos, () -> onLevel(name, found, failed), unlessKnown::accept);
    } else {
      locations.fetch(new Command.Locate(name, true), deadlineNanos, found, unlessKnown);
    }
  }

  /** Calls one of the two by the deadline: the first once no route here is older than this call. */
  public void catchUp(long deadlineNanos, Runnable level, Runnable failed) {
    directory.catchUp(deadlineNanos, level, unused -> failed.run());
  }

  /** Takes a request to the board of that name, and replies once, by the deadline. */
  public void submit(String name, Request request, long deadlineNanos, Consumer<Reply> reply) {
    resolve(
        name,
        deadlineNanos,
        route -> submit(route, request, deadlineNanos, reply),
        answer -> reply.accept(new Reply(answer, null)));
  }

  public void submit(Route route, Request request, long deadlineNanos, Consumer<Reply> reply) {
    ServerId relief = request instanceof Request.Edit ? router.reliefFor(route) : null;
    if (relief != null) {
      // Were it forwarded, the answer would have to come back in by the way that is jammed.
      reply.accept(
          new Reply(RoutingRefusals.catchingUp("this server can't keep up; ask another"), relief));
      return;
    }
    router.submit(
        route,
        request,
        deadlineNanos,
        given -> {
          if (given.answer() instanceof Answer.Refused refused) {
            reconsider(
                route,
                refused,
                deadlineNanos,
                other -> submit(other, request, deadlineNanos, reply),
                answer -> reply.accept(new Reply(answer, null)));
          } else {
            reply.accept(given);
          }
        });
  }

  /**
   * After a whole roster has refused, which had no effect, offers another route or else an answer.
   * A replica here would have heard of a move, so only without one is the directory asked.
   */
  public void reconsider(
      Route tried,
      Answer.Refused refused,
      long deadlineNanos,
      Consumer<Route> other,
      Consumer<Answer> failed) {
    Consumer<Route> unlessSame =
        route -> {
          if (route.equals(tried)) {
            failed.accept(refused);
          } else {
            other.accept(route);
          }
        };
    boolean mayHaveMoved =
        refused.reason() == Answer.Refused.Reason.CATCHING_UP
            || (refused.reason() == Answer.Refused.Reason.NO_MAJORITY
                && boards.get(tried.group()) == null);
    // A deadline may be met a little early, and a request that has met it must not start again.
    if (!mayHaveMoved || deadlineNanos - clock.nanos() < SECOND_THOUGHTS_NANOS / 8) {
      failed.accept(refused);
      return;
    }
    resolveAfresh(
        tried.board(),
        Math.min(deadlineNanos, clock.nanos() + SECOND_THOUGHTS_NANOS),
        unlessSame,
        failed);
  }

  private void onLevel(String name, Consumer<Route> found, Consumer<Answer> failed) {
    Route route = known(name);
    if (route != null) {
      found.accept(route);
    } else if (!mirror.isWhole()) {
      failed.accept(
          RoutingRefusals.catchingUp("this server has just given up the whole directory"));
    } else if (mirror.directory().board(name) != null) {
      failed.accept(RoutingRefusals.catchingUp("board " + name + " is being founded"));
    } else if (mirror.directory().isRecovering()) {
      failed.accept(
          RoutingRefusals.catchingUp("the directory is recovering the boards that it lost"));
    } else {
      failed.accept(noSuchBoard(name));
    }
  }

  public static Answer noSuchBoard(String name) {
    return new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board " + name);
  }

  /** Of two groups that bear a name, only the later can be the board. */
  private void onReplicaChanged(Board replica) {
    GroupId group = replica.group().id();
    BoardEntry board = mirror.directory().boardOf(group);
    boolean isListed =
        board != null ? board.founding() == null : mirror.directory().wasDeleted(group);
    if (replica.isCreated() && !isListed && !group.equals(DirectoryApp.GROUP)) {
      unlisted.merge(replica.name(), group, (a, b) -> a.number() > b.number() ? a : b);
    }
  }
}
