package tessera.board;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * The clocks of the other servers that any lane of this process hears. A lane by itself may hear
 * none beyond a board's roster, and a sole survivor's own clock would then date its edits.
 */
public final class HeardClocks {
  private static final long SHARE_NANOS = SECONDS.toNanos(1);

  /** What one lane has heard, and when by the process's monotonic clock. */
  private record Readings(long nanos, Map<ServerId, Long> millisByHost) {}

  private final Liveness liveness;
  private final Clock clock;
  private final List<HeardClocks> otherLanes = new ArrayList<>(0);

  /** The only field that the other lanes' threads read. */
  private volatile Readings shared = new Readings(0, Map.of());

  private Clock.@Nullable Timer timer;

  HeardClocks(Liveness liveness, Clock clock) {
    this.liveness = liveness;
    this.clock = clock;
  }

  /** Is called once on each lane, when the lanes are connected. */
  public void shareWith(Siblings<HeardClocks> lanes) {
    if (lanes.count() > 1) {
      lanes.tellOthers(other -> other.otherLanes.add(this));
      share();
    }
  }

  private void share() {
    shared = new Readings(clock.nanos(), liveness.wallMillisByHost());
    timer = timer == null ? clock.timer(this::share) : timer;
    timer.setAfter(SHARE_NANOS);
  }

  /** Estimates the wall clock of each live server of which none of these is a lane. */
  long[] besides(Collection<ServerId> servers) {
    var byHost = new HashMap<>(liveness.wallMillisByHost());
    for (HeardClocks lane : otherLanes) {
      Readings heard = lane.shared;
      long ageMillis = NANOSECONDS.toMillis(clock.nanos() - heard.nanos());
      heard.millisByHost().forEach((host, millis) -> byHost.putIfAbsent(host, millis + ageMillis));
    }
    servers.forEach(server -> byHost.remove(server.host()));
    return byHost.values().stream().mapToLong(Long::longValue).toArray();
  }
}
