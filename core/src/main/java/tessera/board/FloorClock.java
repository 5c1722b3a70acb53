package tessera.board;

import java.util.Arrays;
import java.util.OptionalLong;
import tessera.base.ServerId;
import tessera.group.Roster;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Says how far a board's floor on {@code at} may rise. The floor never falls, so one clock that ran
 * a year ahead would expire every edit for a year. It therefore follows only a time that this
 * server and a majority of the roster have all reached.
 */
final class FloorClock {
  private final Liveness liveness;
  private final Clock clock;

  FloorClock(Liveness liveness, Clock clock) {
    this.liveness = liveness;
    this.clock = clock;
  }

  /** Zero, which raises nothing, unless a majority's clocks are known, and two at least. */
  long floorMillis(Roster roster) {
    long[] ascending = new long[roster.size()];
    int known = 0;
    for (ServerId server : roster.servers()) {
      OptionalLong millis = liveness.wallMillis(server);
      if (millis.isPresent()) {
        ascending[known++] = millis.getAsLong();
      }
    }
    // After an accepted loss, one server may be a whole roster.
    if (known < Math.max(2, roster.majority())) {
      return 0;
    }
    Arrays.sort(ascending, 0, known);
    long reachedMillis = Math.min(clock.wallMillis(), ascending[known - roster.majority()]);
    return Math.max(0, reachedMillis - Outcomes.RESEND_WINDOW_MILLIS);
  }
}
