package tessera.discovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Event;
import tessera.api.KeptCopyName;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.board.machine.BoardRefusals;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.group.api.GroupId;
import tessera.routing.FailureHandler;
import tessera.routing.LocalRoute;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * Resolves a board's name to a route to its group, and resolves it again if the board has moved.
 */
public final class BoardResolver {
  /** How long a refusal is held back while the directory is asked whether the route was stale. */
  private static final long RECHECK_NANOS = MILLISECONDS.toNanos(750);

  /** A deadline may fire slightly early, and a request that has timed out must not start again. */
  private static final long LAST_CALL_NANOS = RECHECK_NANOS / 8;

  /**
   * How often refusals may make this server check its mirror against the directory. In between it
   * trusts the mirror, so the directory's load does not depend on how many requests are refused.
   */
  private static final long VERIFY_NANOS = SECONDS.toNanos(1);

  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final BoardLocationCache locations;
  private final BoardTable boards;
  private final Router router;
  private final ClientRedirector redirector;
  private final Clock clock;

  /**
   * For each name, the latest group that has a replica here and is not yet listed as founded in the
   * mirror.
   */
  private final Map<String, GroupId> unlisted = new HashMap<>();

  /**
   * The routes to this server's own replicas that have been used, so that the usual request needs
   * one lookup. Any change of the mirror empties the cache, and so does a replica that closes.
   */
  private final Map<String, LocalRoute> localRoutes = new HashMap<>();

  private final FailureHandler failures = this::onFailed;
  private long nextVerifyNanos;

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
    this.redirector = new ClientRedirector(mirror, router, clock);
    this.clock = clock;
    boards.addListener(this::onReplicaChanged);
    boards.addCloseListener(unused -> localRoutes.clear());
    mirror.addListener(
        new DirectoryMirror.Listener() {
          @Override
          public void onAdvanced(Event event) {
            localRoutes.clear();
          }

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
    Route listed = listedRoute(name);
    Route route = listed != null ? listed : unlistedRoute(name);
    if (route != null || mirror.directory().board(name) != null || mirror.isWhole()) {
      return route;
    }
    BoardLocationCache.CachedLocation cached = locations.cached(name);
    return cached == null || mirror.directory().isOrphan(cached.route().group())
        ? null
        : cached.route();
  }

  /** Whether the mirror notes that the board is deleted. Only the board itself is sure. */
  public boolean seemsDeleted(String name) {
    BoardEntry board = mirror.directory().board(name);
    return board != null && board.isNotedDeleted();
  }

  private @Nullable Route listedRoute(String name) {
    BoardEntry board = mirror.directory().board(name);
    return board != null && board.founding() == null
        ? new Route(name, board.group(), board.roster())
        : null;
  }

  /**
   * Returns a route based on a local replica alone. Only a founded group receives edits, so a
   * replica that has applied one needs no confirmation from the directory. The exception is when
   * the directory has since lost edits, because the name may now belong to another board.
   */
  private @Nullable Route unlistedRoute(String name) {
    GroupId group = unlisted.get(name);
    if (group != null && mirror.directory().isOfEarlierEra(group)) {
      return null;
    }
    Board replica =
        group == null || mirror.directory().wasDeleted(group) ? null : boards.get(group);
    return replica != null && replica.hasAppliedEdits()
        ? new Route(name, replica.group().id(), replica.group().roster())
        : null;
  }

  /** Returns the routes that this server knows only from its own replicas. */
  public List<Route> unlistedRoutes() {
    return unlisted.keySet().stream()
        .sorted()
        .map(this::unlistedRoute)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns the route to the same group with the latest roster known here, or null if the board was
   * deleted. One that is only written off may return, so it keeps its route.
   */
  public @Nullable Route latest(Route route) {
    BoardEntry board = mirror.directory().boardOf(route.group());
    boolean isGone =
        mirror.directory().isOrphan(route.group())
            && !mirror.directory().isWrittenOff(route.group());
    if (isGone || (board != null && board.isDisplaced())) {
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

  /**
   * Returns the board's roster if it is known locally. Otherwise it returns an empty list and may
   * start a lookup.
   */
  public List<ServerId> rosterOf(String name) {
    Route route = known(name);
    if (!mirror.isWhole()) {
      if (route == null) {
        locations.refresh(name);
      } else {
        route = latest(route);
      }
    }
    return route == null ? List.of() : route.roster().servers();
  }

  /** Checks in the background a route that is only cached, and may be that of a deleted board. */
  public void recheck(String name) {
    if (!mirror.isWhole() && locations.cached(name) != null) {
      locations.refresh(name);
    }
  }

  /** Returns the app of a board whose route has just been resolved. */
  public String appOf(Route route) {
    BoardEntry board = mirror.directory().boardOf(route.group());
    if (board != null) {
      return board.settings().app();
    }
    Board replica = boards.get(route.group());
    return replica != null && replica.isCreated()
        ? replica.app()
        : requireNonNull(locations.cached(route.board())).app();
  }

  /**
   * Calls {@code found} or {@code failed} by the deadline. It reports "no such board" only after
   * checking with the directory.
   */
  public void resolve(
      String name, long deadlineNanos, Consumer<Route> found, Consumer<Answer> failed) {
    Route route = known(name);
    if (route != null) {
      found.accept(route);
    } else if (KeptCopyName.matches(name)) {
      failed.accept(BoardRefusals.keptCopy(name));
    } else if (mirror.isWhole()) {
      directory.catchUpForLookup(
          deadlineNanos, () -> onCaughtUp(name, found, failed), failed::accept);
    } else {
      locations.fetch(new Command.Locate(name, false), deadlineNanos, found, failed);
    }
  }

  /**
   * Works like {@link #resolve}, for a board whose route may be stale. It consults the directory
   * first, unless the mirror has just been checked, and falls back on the local route if the
   * directory is unavailable.
   */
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
    // An excerpt is kept up to date like a whole mirror. Only a cached route is not.
    if (mirror.isWhole() || mirror.directory().board(name) != null) {
      if (clock.nanos() < nextVerifyNanos) {
        resolve(name, deadlineNanos, found, failed);
        return;
      }
      nextVerifyNanos = clock.nanos() + VERIFY_NANOS;
    }
    if (mirror.isWhole()) {
      directory.catchUp(deadlineNanos, () -> onCaughtUp(name, found, failed), unlessKnown::accept);
    } else {
      locations.fetch(new Command.Locate(name, true), deadlineNanos, found, unlessKnown);
    }
  }

  /**
   * Runs the first callback once the mirror has caught up with the directory as of this call, or
   * the second by the deadline.
   */
  public void catchUp(long deadlineNanos, Runnable caughtUp, Runnable failed) {
    directory.catchUp(deadlineNanos, caughtUp, unused -> failed.run());
  }

  /** Routes a request to the named board, and replies as {@link Router#submit} does. */
  public void submit(String name, Request request, long deadlineNanos, Consumer<Reply> reply) {
    LocalRoute local = localRoute(name);
    if (local != null) {
      submit(local.route(), local, request, deadlineNanos, reply);
      return;
    }
    resolve(
        name,
        deadlineNanos,
        route -> submit(route, null, request, deadlineNanos, reply),
        answer -> reply.accept(new Reply(answer, null)));
  }

  private void submit(
      Route route,
      @Nullable LocalRoute local,
      Request request,
      long deadlineNanos,
      Consumer<Reply> reply) {
    ServerId relief = request instanceof Request.Edit ? redirector.targetFor(route) : null;
    if (relief != null) {
      reply.accept(
          new Reply(
              RoutingRefusals.catchingUp("this server can't keep up; ask another"),
              relief,
              Reply.Pace.SLOW));
    } else {
      router.submit(route, local, request, deadlineNanos, failures, reply);
    }
  }

  private @Nullable LocalRoute localRoute(String name) {
    LocalRoute local = localRoutes.get(name);
    if (local == null) {
      Route listed = listedRoute(name);
      local = listed == null ? null : router.localize(listed);
      if (local != null) {
        localRoutes.put(name, local);
      }
    }
    return local;
  }

  private void onFailed(
      Route route, Request request, long deadlineNanos, Reply failure, Consumer<Reply> reply) {
    Consumer<Route> retry = other -> submit(other, null, request, deadlineNanos, reply);
    Consumer<Answer> failed = answer -> reply.accept(new Reply(answer, null));
    if (failure.answer() instanceof Answer.Refused refused) {
      reconsider(route, refused, deadlineNanos, retry, failed);
    } else if (failure.answer() instanceof Answer.Invalid gone) {
      confirmGone(route, gone, deadlineNanos, retry, failed);
    } else {
      locations.refreshIfOld(route.board());
      reply.accept(failure);
    }
  }

  /** History is gone only if the members that the board has now have said so. */
  private void confirmGone(
      Route tried,
      Answer gone,
      long deadlineNanos,
      Consumer<Route> other,
      Consumer<Answer> failed) {
    Consumer<Route> found =
        listed -> {
          Route now = requireNonNullElse(latest(listed), listed);
          if (now.group().equals(tried.group())
              && tried.roster().servers().containsAll(now.roster().servers())) {
            failed.accept(gone);
          } else if (deadlineNanos - clock.nanos() < LAST_CALL_NANOS) {
            failed.accept(RoutingRefusals.historyInDoubt());
          } else {
            other.accept(now);
          }
        };
    if (mirror.isWhole()
        || mirror.directory().boardOf(tried.group()) != null
        || boards.get(tried.group()) != null) {
      found.accept(tried);
    } else {
      locations.fetch(new Command.Locate(tried.board(), false), deadlineNanos, found, failed);
    }
  }

  /**
   * Handles a refusal by the whole roster, which had no effect, by supplying either a newer route
   * or a final answer. A local replica would know of a move, so a missing majority is checked with
   * the directory only if there is no such replica.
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
    if (!mayHaveMoved) {
      // The one member that is left of a cached roster may refuse for ever.
      locations.refreshIfOld(tried.board());
      failed.accept(refused);
    } else if (deadlineNanos - clock.nanos() < LAST_CALL_NANOS) {
      recheck(tried.board());
      failed.accept(refused);
    } else {
      long untilNanos = Math.min(deadlineNanos, clock.nanos() + RECHECK_NANOS);
      resolveAfresh(tried.board(), untilNanos, unlessSame, failed);
    }
  }

  private void onCaughtUp(String name, Consumer<Route> found, Consumer<Answer> failed) {
    Route route = known(name);
    if (route != null) {
      found.accept(route);
    } else if (!mirror.isWhole()) {
      failed.accept(
          RoutingRefusals.catchingUp("this server has just given up the whole directory"));
    } else if (mirror.directory().board(name) != null) {
      failed.accept(RoutingRefusals.catchingUp("board " + name + " is being founded"));
    } else if (mirror.directory().whyIncomplete().isPresent()) {
      failed.accept(RoutingRefusals.catchingUp(mirror.directory().whyIncomplete().orElseThrow()));
    } else if (mirror.directory().cluster() == 0) {
      // The directory answers before its first edit, which says whether this is a restore.
      failed.accept(RoutingRefusals.catchingUp("the cluster is being founded"));
    } else if (mirror.directory().isRestoring()) {
      failed.accept(restoring());
    } else if (mirror.directory().isWrittenOff(name)) {
      failed.accept(BoardRefusals.writtenOff(name));
    } else {
      failed.accept(noSuchBoard(name));
    }
  }

  public static Answer.Refused restoring() {
    return RoutingRefusals.catchingUp(
        "the cluster is being restored from a backup; if that has stopped, run it again");
  }

  public static Answer noSuchBoard(String name) {
    return new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board " + name);
  }

  /**
   * Records a replica that the mirror does not list. If two groups have the same name, only the
   * later can be the board.
   */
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
