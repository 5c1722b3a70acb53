package tessera.discovery;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Siblings;
import tessera.board.machine.BoardRefusals;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.routing.TimeoutQueue;
import tessera.runtime.Clock;

/**
 * Looks up boards that this server's excerpt lacks by asking a keeper, and caches the results. Like
 * a mirror, the cache may be stale. An entry is renewed when a request fails on it.
 */
public final class BoardLocationCache {
  static final int MAX_REMEMBERED = 4_096;

  /**
   * A watch that has lost its source asks for the route twice a second. This is shorter, so that
   * each request triggers a refresh.
   */
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(400);

  private static final long REFRESH_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /**
   * An entry outranks an answer with a lower epoch only for this long after a keeper has given it.
   * That answer may be from a keeper that is behind, but an adoption lowers epochs for good.
   */
  private static final long TRUSTED_NANOS = SECONDS.toNanos(2);

  record CachedLocation(Route route, String app, List<Report.Site> sites, long fetchedNanos) {}

  private final Siblings<BoardLocationCache> lanes;
  private final LookupCoalescer.Lookup keeper;
  private final LookupCoalescer lookups;
  private final Consumer<Report.Site> addresses;
  private final Clock clock;

  /** The cached locations, least recently used first. */
  private final Map<String, CachedLocation> cache = new LinkedHashMap<>(16, 0.75f, true);

  private final Set<GroupId> deleted = new LinkedHashSet<>();

  /**
   * The lookups in progress. There is at most one for each board that has a watcher or a presence
   * participant.
   */
  private final Set<String> refreshing = new HashSet<>();

  public BoardLocationCache(
      Siblings<BoardLocationCache> lanes,
      DirectoryForwarder directoryForwarder,
      AddressDistributor addresses,
      Clock clock,
      TimeoutQueue deadlines) {
    this(lanes, directoryForwarder::refer, addresses::learn, clock, deadlines);
  }

  BoardLocationCache(
      Siblings<BoardLocationCache> lanes,
      LookupCoalescer.Lookup keeper,
      Consumer<Report.Site> addresses,
      Clock clock,
      TimeoutQueue deadlines) {
    this.lanes = lanes;
    this.keeper = keeper;
    this.lookups = new LookupCoalescer(this::lookUp, deadlines);
    this.addresses = addresses;
    this.clock = clock;
  }

  @Nullable CachedLocation cached(String board) {
    return cache.get(board);
  }

  /** Asks a keeper, and calls {@code found} or {@code failed} by the deadline. */
  void fetch(
      Command.Locate question, long deadlineNanos, Consumer<Route> found, Consumer<Answer> failed) {
    lookups.ask(
        question,
        deadlineNanos,
        answer -> {
          if (answer instanceof Report.Location location) {
            found.accept(remember(question, location));
          } else {
            failed.accept(answer);
          }
        });
  }

  /** Updates the cache even if the answer comes too late for those who asked. */
  private void lookUp(Command.Locate question, long deadlineNanos, Consumer<Answer> done) {
    keeper.ask(
        question,
        deadlineNanos,
        answer -> {
          if (answer instanceof Report.Location location) {
            remember(question, location);
          } else if (answer instanceof Answer.Invalid) {
            lanes.tellAll(lane -> lane.cache.remove(question.board()));
          } else if (!cache.containsKey(question.board())) {
            borrow(question.board());
          }
          done.accept(answer);
        });
  }

  /** Takes what another lane knows of the board, for the requests that follow a failed lookup. */
  private void borrow(String board) {
    lanes.readAll(
        lane -> Optional.ofNullable(lane.cached(board)),
        all ->
            all.stream()
                .flatMap(Optional::stream)
                .max(comparingLong(CachedLocation::fetchedNanos))
                .filter(it -> !cache.containsKey(board) && !deleted.contains(it.route().group()))
                .ifPresent(this::put));
  }

  private void put(CachedLocation location) {
    location.sites().forEach(addresses);
    cache.put(location.route().board(), location);
    dropEldest(cache.keySet());
  }

  /**
   * Works like {@link BoardResolver#latest}. It refreshes the cache in the background, so a later
   * call may return a newer route.
   */
  @Nullable Route latest(Route route) {
    CachedLocation cached = cache.get(route.board());
    if (deleted.contains(route.group())) {
      return null;
    }
    // A higher group may be that of another side, or of a keeper that has yet to leave it.
    boolean isContested =
        cached != null && cached.route().group().number() > route.group().number();
    if (cached == null || isContested || clock.nanos() - cached.fetchedNanos() > FRESH_NANOS) {
      // The group was founded before this lookup, so "no such board" means that it was deleted.
      Runnable end = () -> addBounded(deleted, route.group());
      refresh(
          new Command.Locate(route.board(), isContested),
          found -> {
            if (isContested && found.group().number() > route.group().number()) {
              end.run();
            }
          },
          end);
    }
    return cached != null
            && cached.route().group().equals(route.group())
            && (isTrusted(cached) || isLater(cached.route(), route))
        ? cached.route()
        : route;
  }

  private boolean isTrusted(CachedLocation location) {
    return clock.nanos() - location.fetchedNanos() < TRUSTED_NANOS;
  }

  /** Renews a board's entry in the background, if it has one that is not recent. */
  void refreshIfOld(String board) {
    CachedLocation cached = cache.get(board);
    if (cached != null && !isTrusted(cached)) {
      refresh(board);
    }
  }

  /** Starts a background lookup, unless one is in progress. */
  void refresh(String board) {
    refresh(new Command.Locate(board, false), unused -> {}, () -> {});
  }

  private void refresh(Command.Locate question, Consumer<Route> ifFound, Runnable ifMissing) {
    String board = question.board();
    if (refreshing.add(board)) {
      fetch(
          question,
          clock.nanos() + REFRESH_TIMEOUT_NANOS,
          found -> {
            refreshing.remove(board);
            ifFound.accept(found);
          },
          failure -> {
            refreshing.remove(board);
            if (failure instanceof Answer.Invalid && !BoardRefusals.saysWrittenOff(failure)) {
              ifMissing.run();
            }
          });
    }
  }

  private Route remember(Command.Locate question, Report.Location location) {
    String board = question.board();
    var roster = new Roster(location.epoch(), location.roster(), location.isDecreed());
    var route = new Route(board, new GroupId(location.group()), roster);
    CachedLocation old = cache.get(board);
    // After the directory has lost edits, a name may go back to a group with a lower number.
    if (old != null
        && isTrusted(old)
        && isLater(old.route(), route)
        && (!question.isFresh() || old.route().group().equals(route.group()))) {
      return old.route(); // This keeper is behind the one asked before.
    }
    deleted.remove(route.group()); // Its entry may have been lost and recovered.
    put(new CachedLocation(route, location.app(), location.sites(), clock.nanos()));
    return route;
  }

  private static boolean isLater(Route one, Route other) {
    return one.group().equals(other.group())
        ? one.roster().epoch() > other.roster().epoch()
        : one.group().number() > other.group().number();
  }

  private static <T> void addBounded(Set<T> set, T item) {
    set.add(item);
    dropEldest(set);
  }

  private static void dropEldest(Set<?> set) {
    if (set.size() > MAX_REMEMBERED) {
      set.remove(set.iterator().next());
    }
  }
}
