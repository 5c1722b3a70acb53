package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.routing.Route;
import tessera.runtime.Clock;

/**
 * Finds boards that this server's excerpt lacks, by asking a keeper, and remembers the latest. What
 * it remembers may be old, as a mirror may, and is put right when the former members refuse.
 */
public final class BoardLocationCache {
  static final int MAX_REMEMBERED = 4_096;

  /** A watch that has lost its feed asks for the route twice a second, and is given news. */
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(400);

  private static final long REFRESH_TIMEOUT_NANOS = SECONDS.toNanos(2);

  record CachedLocation(Route route, String app, long fetchedNanos) {}

  private final DirectoryForwarder directoryForwarder;
  private final AddressDistributor addresses;
  private final Clock clock;

  /** The least recently used first. */
  private final Map<String, CachedLocation> cacheds = new LinkedHashMap<>(16, 0.75f, true);

  private final Set<GroupId> deleted = new LinkedHashSet<>();

  /** At most one for each board that is watched, or has somebody present. */
  private final Set<String> refreshing = new HashSet<>();

  public BoardLocationCache(
      DirectoryForwarder directoryForwarder, AddressDistributor addresses, Clock clock) {
    this.directoryForwarder = directoryForwarder;
    this.addresses = addresses;
    this.clock = clock;
  }

  @Nullable CachedLocation cardOf(String board) {
    return cacheds.get(board);
  }

  /** Calls one of the two by the deadline. */
  void fetch(
      Command.Locate question, long deadlineNanos, Consumer<Route> found, Consumer<Answer> failed) {
    directoryForwarder.refer(
        question,
        deadlineNanos,
        answer -> {
          if (answer instanceof Report.Location location) {
            found.accept(remember(question, location));
            return;
          }
          if (answer instanceof Answer.Invalid) {
            cacheds.remove(question.board());
          }
          failed.accept(answer);
        });
  }

  /**
   * As {@link BoardResolver#latest}. It asks in the background, so the next call may know better.
   */
  @Nullable Route latest(Route route) {
    CachedLocation cached = cacheds.get(route.board());
    if (deleted.contains(route.group())
        || (cached != null && cached.route().group().number() > route.group().number())) {
      return null;
    }
    if (cached == null || clock.nanos() - cached.fetchedNanos() > FRESH_NANOS) {
      // The group was founded before the question is asked, so "no such board" means "no longer".
      refresh(route.board(), () -> addBounded(deleted, route.group()));
    }
    return cached != null && isLater(cached.route(), route) ? cached.route() : route;
  }

  /** Asks in the background, unless it is asking already. */
  void refresh(String board, Runnable ifMissing) {
    if (refreshing.add(board)) {
      fetch(
          new Command.Locate(board, false),
          clock.nanos() + REFRESH_TIMEOUT_NANOS,
          unused -> refreshing.remove(board),
          failure -> {
            refreshing.remove(board);
            if (failure instanceof Answer.Invalid) {
              ifMissing.run();
            }
          });
    }
  }

  private Route remember(Command.Locate question, Report.Location location) {
    String board = question.board();
    var roster = new Roster(location.epoch(), location.roster(), location.isDecreed());
    var route = new Route(board, new GroupId(location.group()), roster);
    CachedLocation old = cacheds.get(board);
    // After the directory has lost edits, a name may go back to a group with a lower number.
    if (old != null
        && isLater(old.route(), route)
        && (!question.isFresh() || old.route().group().equals(route.group()))) {
      return old.route(); // That keeper is behind the last one.
    }
    deleted.remove(route.group()); // It may have been forgotten, and adopted since.
    location.sites().forEach(addresses::learn);
    cacheds.put(board, new CachedLocation(route, location.app(), clock.nanos()));
    dropEldest(cacheds.keySet());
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
