package tessera.discovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.Service;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.directory.BoardEntry;
import tessera.directory.DirectoryApp;
import tessera.directory.DirectoryMirror;
import tessera.directory.ExcerptFilter;
import tessera.directory.FleetPosition;
import tessera.group.api.GroupId;
import tessera.runtime.Clock;

/**
 * Runs on a keeper, and streams excerpts of its mirror to the servers that subscribe to it. Lane 0
 * of any server does the same for its siblings, from whatever mirror it has.
 */
public final class ExcerptPublisher implements DirectoryMirror.Listener {
  static final Event NOT_A_KEEPER =
      new Event.Stalled(DirectoryApp.NAME, "this server no longer keeps the whole directory");

  /** The batching delay, which lets a burst of edits share one excerpt. */
  private static final long NEWS_NANOS = MILLISECONDS.toNanos(2);

  /** How often a subscriber is sent the directory's {@code seq} when no edit concerns it. */
  private static final long PROGRESS_NANOS = MILLISECONDS.toNanos(100);

  /** A member of the directory is everyone's last resort, and feeds only this many servers. */
  private static final int MAX_FED_BY_MEMBER = 64;

  private static final class Follower {
    final ExcerptFilter filter;
    final boolean isSibling;
    final Consumer<Event> events;

    /** The {@code seq} that the subscriber has. It is never sent anything older. */
    long seq;

    Follower(ExcerptFilter filter, boolean isSibling, long seq, Consumer<Event> events) {
      this.isSibling = isSibling;
      this.filter = filter;
      this.seq = seq;
      this.events = events;
    }
  }

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final Clock.Timer news;
  private final Clock.Timer progress;

  /** At most one for each server. */
  private final Map<ServerId, Follower> followers = new LinkedHashMap<>();

  public ExcerptPublisher(ServerId self, DirectoryMirror mirror, Clock clock, Metrics metrics) {
    this.self = self;
    this.mirror = mirror;
    this.news = clock.timer(() -> feed(follower -> follower.filter.hasNews()));
    this.progress = clock.timer(() -> feed(follower -> follower.seq < mirror.seq()));
    metrics.serverCount(
        "excerpts_fed",
        "Servers whose excerpt is fed by this one.",
        self,
        followers.keySet()::stream);
    mirror.addListener(this);
  }

  /**
   * Subscribes a server. Events start after this call returns. Returns null if this mirror is
   * empty, partial or suspect, or if this server feeds as many as it may. A sibling has no other
   * source, so it is accepted and waits.
   */
  public Service.@Nullable Watch follow(
      ServerId server, OptionalLong after, Consumer<Event> events) {
    if (!server.sameHost(self) && !mayFeedAnother()) {
      return null;
    }
    var follower =
        new Follower(
            new ExcerptFilter(server, mirror), server.sameHost(self), after.orElse(0), events);
    followers.put(server, follower);
    news.setWithin(0);
    return () -> followers.remove(server, follower);
  }

  private boolean mayFeedAnother() {
    return isUsable()
        && mirror.isWhole()
        && (followers.size() < MAX_FED_BY_MEMBER || !mirror.directory().roster().contains(self));
  }

  private boolean isUsable() {
    return mirror.seq() > 0 && !mirror.needsSnapshot();
  }

  /** Adds groups to a server's excerpt. Returns false if that server is not subscribed here. */
  public boolean include(ServerId server, List<Integer> groups) {
    Follower follower = followers.get(server);
    if (follower != null) {
      groups.forEach(number -> follower.filter.include(new GroupId(number)));
      news.setWithin(0);
    }
    return follower != null;
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    followers.values().forEach(follower -> follower.filter.onPositionChanged(position));
  }

  @Override
  public void onBoardChanged(BoardEntry board) {
    followers.values().forEach(follower -> follower.filter.onBoardChanged(board));
  }

  @Override
  public void onBoardGone(BoardEntry board) {
    onBoardChanged(board);
  }

  @Override
  public void onAdvanced(Event event) {
    if (!mirror.isWhole() && !DirectoryMirror.isStep(event)) {
      // A sequel cannot say that this excerpt no longer follows an entry.
      followers.values().forEach(follower -> follower.filter.startOver());
    }
    if (!followers.isEmpty()) {
      news.setWithin(NEWS_NANOS);
      progress.setWithin(PROGRESS_NANOS);
    }
  }

  private void feed(Predicate<Follower> isDue) {
    for (Follower follower : List.copyOf(followers.values())) {
      if (!mirror.isWhole() && !follower.isSibling) {
        follower.events.accept(NOT_A_KEEPER);
      } else if (isUsable() && follower.seq <= mirror.seq() && isDue.test(follower)) {
        follower.seq = mirror.seq();
        follower.events.accept(follower.filter.next());
      }
    }
  }
}
