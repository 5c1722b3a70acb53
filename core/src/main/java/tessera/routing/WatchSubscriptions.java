package tessera.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Service;
import tessera.base.Counter;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.group.api.GroupId;

/**
 * Supplies each of this server's watches with events from whichever member can serve it.
 *
 * <p>Watchers start at different positions, so each starts with its own subscription. A
 * subscription that catches up with the board's leading subscription is merged into it. A board's
 * events thus cross the network once per server, however many watchers it has, and no buffering is
 * needed. Watchers that ask for a snapshot while one is on its way share that one.
 *
 * <p>Watchers are told of a stall only after one pass over the roster has found no live feed. A
 * replica also stalls while it waits to rejoin a working group, and reporting that would make a
 * page read-only although its server can forward edits. They are also told of a stall while their
 * events are {@linkplain WatchLag delayed}.
 */
final class WatchSubscriptions {
  static final int MAX_WATCHERS = 1_000_000;

  /** How long a subscription without a live feed waits before it looks for one again. */
  private static final long SEARCH_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  /**
   * The delay before searching after a feed was closed. It only prevents a busy loop on a feed that
   * always closes.
   */
  private static final long RESUME_PAUSE_NANOS = MILLISECONDS.toNanos(10);

  private final ServerId self;
  private final Predicate<Route> reportsDelays;
  private final LocalFeeds localFeeds;
  private final RemoteFeeds remoteFeeds;
  private final MonitoredServers monitoredServers;
  private final TimeoutQueue deadlines;
  private final Counter watchersOpen;
  private final Map<GroupId, Subscription> leading = new HashMap<>();

  /** The subscriptions that wait for their first event from another server. */
  private final Map<GroupId, Subscription> loading = new HashMap<>();

  WatchSubscriptions(
      ServerId self,
      Predicate<Route> reportsDelays,
      LocalFeeds localFeeds,
      RemoteFeeds remoteFeeds,
      MonitoredServers monitoredServers,
      TimeoutQueue deadlines,
      Metrics metrics) {
    this.self = self;
    this.reportsDelays = reportsDelays;
    this.localFeeds = localFeeds;
    this.remoteFeeds = remoteFeeds;
    this.monitoredServers = monitoredServers;
    this.deadlines = deadlines;
    this.watchersOpen = metrics.counter("watchers_open", "Watches that this server keeps supplied");
  }

  Service.Watch watch(
      Route route,
      Function<Route, @Nullable Route> latest,
      OptionalLong after,
      long deadlineNanos,
      Consumer<Answer> answer,
      Consumer<Event> events) {
    if (watchersOpen.value() >= MAX_WATCHERS) {
      answer.accept(RoutingRefusals.overloaded(self + " has too many watchers"));
      return () -> {};
    }
    Subscription shared = after.isEmpty() ? loading.get(route.group()) : null;
    if (shared != null && shared.route.equals(latest.apply(route))) {
      var watcher = new Watcher(shared, deadlineNanos, answer, events);
      if (shared.hasBegun) {
        watcher.answer(new Answer.Watching());
      }
      return watcher;
    }
    var subscription = new Subscription(route, latest, after);
    var watcher = new Watcher(subscription, deadlineNanos, answer, events);
    subscription.search();
    return watcher;
  }

  private final class Watcher implements Service.Watch {
    private final Consumer<Event> events;
    private final TimeoutQueue.Deadline deadline;
    private @Nullable Consumer<Answer> unanswered;
    private @Nullable Subscription subscription;
    private boolean isPaused;

    Watcher(
        Subscription subscription,
        long deadlineNanos,
        Consumer<Answer> answer,
        Consumer<Event> events) {
      this.events = events;
      this.unanswered = answer;
      this.deadline =
          deadlines.at(deadlineNanos, () -> refuseUnlessBegun("the board did not answer in time"));
      watchersOpen.increment();
      join(subscription);
    }

    void join(Subscription next) {
      subscription = next;
      next.watchers.add(this);
      next.copy = null;
    }

    void answer(Answer answer) {
      Consumer<Answer> waiting = unanswered;
      if (waiting != null) {
        unanswered = null;
        deadline.cancel();
        waiting.accept(answer);
      }
    }

    void end(String board) {
      refuseUnlessBegun("the board has been deleted");
      if (subscription != null) {
        leave();
        events.accept(new Event.Ended(board));
      }
    }

    void endAsDeleted(String board) {
      if (unanswered != null) {
        leave();
        answer(Answer.Invalid.deleted(board));
      } else {
        end(board);
      }
    }

    void refuseUnlessBegun(String message) {
      if (unanswered != null) {
        leave();
        answer(RoutingRefusals.noMajority(message));
      }
    }

    @Override
    public void cancel() {
      leave();
      answer(new Answer.Watching());
    }

    @Override
    public void setPaused(boolean isPaused) {
      this.isPaused = isPaused;
      if (subscription != null) {
        subscription.pace();
      }
    }

    private void leave() {
      Subscription left = subscription;
      if (left != null) {
        subscription = null;
        watchersOpen.add(-1);
        left.watchers.remove(this);
        left.copy = null;
        if (left.watchers.isEmpty()) {
          left.end();
        }
      }
    }
  }

  private final class Subscription implements EventFeed, Runnable {
    private final Function<Route, @Nullable Route> latest;
    private final WatchCursor cursor;
    private final WatchLag lag;
    private final WatchLead lead;

    private final Set<Watcher> watchers = new LinkedHashSet<>(2);

    private @Nullable List<Watcher> copy;
    private Route route;
    private Service.@Nullable Watch feed;
    private boolean hasBegun;
    private boolean feedPaused;
    private boolean feedOpened;
    private boolean feedOpenedLive;
    private boolean isFeedLive;
    private boolean acceptsStalledFeed;

    /**
     * Whether a working replica has said that it cannot supply the watchers, because its
     * application cannot write the state or they are ahead of the board. Every other replica works
     * too and will say the same, so only a snapshot or an edit ends this stall.
     */
    private boolean isStalledEverywhere;

    private @Nullable RosterIterator candidates;
    private TimeoutQueue.@Nullable Deadline nextSearch;
    private int searches;

    /** Whether this is in {@link #leading}, which spares each event a look-up there. */
    private boolean isLeading;

    private boolean ended;

    Subscription(Route route, Function<Route, @Nullable Route> latest, OptionalLong after) {
      this.route = route;
      this.latest = latest;
      this.cursor = new WatchCursor(after);
      this.lag = new WatchLag(cursor, deadlines);
      this.lead = new WatchLead(cursor, () -> searchAfter(RESUME_PAUSE_NANOS));
    }

    /**
     * Looks for a feed. The local replica is tried first, unless the current feed is being dropped
     * because it stalled. Only live feeds are accepted at first, unless the watchers already know
     * of a stall.
     */
    void search() {
      boolean leavingStalledFeed = feed != null;
      dropFeed();
      Route now = latest.apply(route);
      if (now == null) {
        everyWatcher().forEach(watcher -> watcher.end(route.board()));
        return;
      }
      route = now;
      candidates = null;
      acceptsStalledFeed = cursor.isStalled();
      if (leavingStalledFeed || !openLocalFeed()) {
        beginPass();
      }
    }

    private void beginPass() {
      // Servers start at different ranks, so that a fleet's mirrors spread over the seeds.
      int firstRank =
          Math.floorMod(self.name().hashCode() + searches++, Math.max(1, route.roster().size()));
      candidates = new RosterIterator(route.roster(), firstRank, self, monitoredServers);
      run();
    }

    /** Subscribes to the next member, waits until one can be tried, or gives up for a while. */
    @Override
    public void run() {
      if (ended || candidates == null) {
        return;
      }
      ServerId peer = candidates.next();
      if (peer != null) {
        feed = remoteFeeds.open(peer, route.group(), lead.startOfFeed(), this);
        pace();
        if (cursor.awaitsFirstSnapshot() && !cursor.isStalled()) {
          loading.put(route.group(), this);
        }
      } else if (!candidates.isOver()) {
        monitoredServers.awaitVerdict(this);
      } else if (!acceptsStalledFeed) {
        acceptsStalledFeed = true;
        if (!openLocalFeed()) {
          beginPass();
        }
      } else if (!openLocalFeed()) {
        String reason = "none of " + route.roster().servers() + " can serve the board to " + self;
        loading.remove(route.group(), this); // A refused watcher may ask again within this call.
        everyWatcher().forEach(watcher -> watcher.refuseUnlessBegun(reason));
        onEvent(new Event.Stalled(route.board(), reason));
      }
    }

    private boolean openLocalFeed() {
      if (!acceptsStalledFeed && localFeeds.isStalled(route.group())) {
        return false;
      }
      feed = localFeeds.open(route.group(), lead.startOfFeed(), this);
      boolean opened = feed != null;
      if (ended) {
        dropFeed(); // The watcher cancelled when it was answered.
      }
      pace();
      return opened;
    }

    /** A shared feed is never paused, since that would hold up the other watchers. */
    void pace() {
      boolean isPaused = watchers.size() == 1 && everyWatcher().get(0).isPaused;
      if (feed != null && isPaused != feedPaused) {
        feedPaused = isPaused;
        feed.setPaused(isPaused);
      }
      if (isPaused) {
        lag.stopAwaiting();
      }
    }

    @Override
    public void onBehind(long seq) {
      lag.onDue(seq);
    }

    @Override
    public void onDelayed(long seq) {
      lag.onDue(seq);
      if (lag.isBehind() || !feedOpened) {
        reportDelay();
      }
    }

    private void reportDelay() {
      if (hasBegun
          && !cursor.awaitsFirstSnapshot()
          && reportsDelays.test(route)
          && lag.beginDelay()
          && !cursor.isStalled()) {
        tell(new Event.Stalled(route.board(), "the board's events are slow to reach " + self));
      }
    }

    private void tell(Event event) {
      for (Watcher watcher : everyWatcher()) {
        if (watcher.subscription == this) {
          watcher.events.accept(event);
        }
      }
    }

    @Override
    public void onOpened(boolean stalled) {
      if (stalled && !acceptsStalledFeed) {
        dropFeed();
        run();
        return;
      }
      if (!lag.isBehind()) {
        lag.stopAwaiting();
      }
      hasBegun = true;
      feedOpened = true;
      feedOpenedLive = !stalled;
      isFeedLive = !stalled;
      candidates = null;
      everyWatcher().forEach(watcher -> watcher.answer(new Answer.Watching()));
      // The new feed reports long-lived holds, but not the end of those that the previous feed
      // reported, so clear them.
      onEvent(new Event.Pending(route.board(), List.of()));
      // A stalled replica reports the stall itself, after its snapshot. A search before that would
      // drop the snapshot, and do so every time if it takes longer than the pause to arrive.
      if (stalled && cursor.isStalled()) {
        searchAfter(SEARCH_PAUSE_NANOS);
      } else if (!stalled && !isStalledEverywhere) {
        onEvent(new Event.Live(route.board()));
      }
    }

    @Override
    public void onEvent(Event event) {
      if (event instanceof Event.Deleted) {
        loading.remove(route.group(), this);
        everyWatcher().forEach(watcher -> watcher.endAsDeleted(route.board()));
        return;
      } else if (!lead.admits(event)) {
        return;
      }
      if (Event.Stalled.isFarAhead(event)) {
        tell(event); // The cursor would drop it as a repeated stall.
        return;
      }
      if (event instanceof Event.Stalled) {
        // A live feed is closed when its replica stalls, so the cause lies elsewhere.
        isStalledEverywhere |= (feedOpened && feedOpenedLive) || Event.Stalled.isAhead(event);
        // Only that member may be partitioned, so the others are tried until one is live.
        searchAfter(SEARCH_PAUSE_NANOS);
      } else if (event instanceof Event.Live) {
        isFeedLive = true;
        cancelSearch();
      }
      boolean isProgress = event instanceof Event.Snapshot || event instanceof Event.Edit;
      if (cursor.awaitsFirstSnapshot() && (isProgress || event instanceof Event.Stalled)) {
        loading.remove(route.group(), this);
      }
      if (!ended && cursor.advance(event)) {
        if (isProgress) {
          lag.stopAwaiting();
        }
        if (!(lag.isDelayed() && (event instanceof Event.Stalled || event instanceof Event.Live))) {
          tell(event);
        }
        mergeWithLeading();
      }
      // A feed that opened stalled has yet to say so, and must not be called live meanwhile.
      if (feedOpened && isFeedLive && lag.endDelayIfCaughtUp() && !cursor.isStalled()) {
        tell(new Event.Live(route.board()));
      }
      if (isStalledEverywhere && isProgress) {
        isStalledEverywhere = false;
        if (feedOpenedLive) {
          onEvent(new Event.Live(route.board()));
        }
      }
    }

    @Override
    public void onClosed() {
      boolean wasOpen = feedOpened;
      if (lag.isBehind()) {
        lag.awaitProgress(this::reportDelay);
      }
      feed = null;
      dropFeed();
      if (wasOpen) {
        searchAfter(RESUME_PAUSE_NANOS);
      } else if (candidates == null) {
        beginPass(); // It was the local replica's, which is tried before any pass.
      } else {
        run();
      }
    }

    /** Returns a copy, since a watcher's callback may cancel any watch. */
    private List<Watcher> everyWatcher() {
      if (copy == null) {
        copy = List.copyOf(watchers);
      }
      return copy;
    }

    private void mergeWithLeading() {
      if (isLeading || ended || cursor.isStalled() || isCatchingUp()) {
        return;
      }
      Subscription other = leading.get(route.group());
      if (other == null || cursor.isAheadOf(other.cursor)) {
        leading.put(route.group(), this);
        isLeading = true;
        if (other != null) {
          other.isLeading = false;
        }
      } else if (cursor.isAtSamePositionAs(other.cursor) && !other.isCatchingUp()) {
        watchers.forEach(watcher -> watcher.join(other));
        watchers.clear();
        copy = null;
        end();
        other.pace();
      }
    }

    /** Watchers catch up at their own pace, so their subscriptions stay apart until then. */
    private boolean isCatchingUp() {
      return lag.isBehind() || lag.isDelayed();
    }

    private void searchAfter(long delayNanos) {
      cancelSearch();
      if (!ended) {
        nextSearch = deadlines.after(delayNanos, this::search);
      }
    }

    private void cancelSearch() {
      if (nextSearch != null) {
        nextSearch.cancel();
        nextSearch = null;
      }
    }

    private void dropFeed() {
      if (feed != null) {
        feed.cancel();
        feed = null;
      }
      feedOpened = false;
      feedPaused = false;
      lag.onFeedEnded();
    }

    void end() {
      ended = true;
      dropFeed();
      cancelSearch();
      monitoredServers.stopAwaiting(this);
      lag.stopAwaiting();
      leading.remove(route.group(), this);
      loading.remove(route.group(), this);
    }
  }
}
