package tessera.discovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Event;
import tessera.api.Service;
import tessera.base.Metrics;
import tessera.directory.DirectoryMirror;
import tessera.runtime.Clock;

/**
 * Relays the directory's edits from this server's mirror to the whole mirrors that subscribe to it.
 */
public final class MirrorPublisher implements DirectoryMirror.Listener {
  /** A follower that is further behind than either of these gets a snapshot. */
  private static final int MAX_RECENT_EDITS = 4_096;

  private static final int MAX_RECENT_BYTES = 1 << 20;

  /**
   * After this long without an edit, the buffer is trimmed to its last few edits. The rest are
   * needed only by subscribers that fall behind during a burst.
   */
  private static final long BURST_NANOS = SECONDS.toNanos(1);

  private static final int EDITS_AT_REST = 128;

  private final DirectoryMirror mirror;
  private final Clock.Timer starter;
  private final Clock.Timer trimTimer;
  private final ArrayDeque<Event.Edit> recent = new ArrayDeque<>();

  /** The subscribers. The routing layer bounds their number. */
  private final Set<Follower> followers = new LinkedHashSet<>();

  private int recentBytes;

  public MirrorPublisher(DirectoryMirror mirror, Clock clock, Metrics metrics) {
    this.mirror = mirror;
    this.starter = clock.timer(this::feedAll);
    this.trimTimer = clock.timer(() -> keepLatest(EDITS_AT_REST));
    metrics.gauge(
        "mirrors_fed",
        "Servers whose mirror is fed by this one's.",
        Metrics.Merge.SUM,
        followers::size);
    mirror.addListener(this);
  }

  /**
   * Adds a subscriber. Events start after this call returns. Returns null if this mirror is empty,
   * partial or suspect.
   */
  public Service.@Nullable Watch follow(OptionalLong after, Consumer<Event> events) {
    if (mirror.seq() == 0 || mirror.needsSnapshot() || !mirror.isWhole()) {
      return null;
    }
    var follower = new Follower(after.orElse(-1), events);
    followers.add(follower);
    starter.setWithin(0);
    return () -> followers.remove(follower);
  }

  @Override
  public void onAdvanced(Event event) {
    if (event instanceof Event.Edit edit) {
      recent.add(edit);
      recentBytes += edit.opsJson().length;
      trimTimer.setAfter(BURST_NANOS);
    } else {
      keepLatest(0);
    }
    feedAll();
    keepLatest(MAX_RECENT_EDITS);
  }

  private void keepLatest(int edits) {
    while (recent.size() > edits || recentBytes > MAX_RECENT_BYTES) {
      recentBytes -= recent.remove().opsJson().length;
    }
  }

  private void feedAll() {
    if (!mirror.needsSnapshot()) {
      List.copyOf(followers).forEach(Follower::feed);
    }
  }

  private final class Follower {
    private final Consumer<Event> events;
    private long seq;

    Follower(long seq, Consumer<Event> events) {
      this.seq = seq;
      this.events = events;
    }

    void feed() {
      if (!mirror.isWhole()) {
        send(ExcerptPublisher.NOT_A_KEEPER);
        followers.remove(this);
        return;
      }
      long behind = mirror.seq() - seq;
      if (behind > recent.size()) {
        send(mirror.toSnapshot());
      } else if (behind == 1) {
        send(recent.getLast());
      } else if (behind > 1) {
        recent.stream().skip(recent.size() - behind).forEach(this::send);
      }
      seq = Math.max(seq, mirror.seq());
    }

    /**
     * Checks the subscription each time, because a follower whose link fills up is dropped in the
     * middle of a batch.
     */
    private void send(Event event) {
      if (followers.contains(this)) {
        events.accept(event);
      }
    }
  }
}
