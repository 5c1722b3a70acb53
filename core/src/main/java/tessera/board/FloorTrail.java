package tessera.board;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import tessera.runtime.Clock;

/**
 * Where this replica had last seen its board's floor at the end of each of the last minutes. The
 * floor follows wall clocks, which may leap. These minutes are monotonic, and have really passed.
 *
 * <p>It is not replicated, and a restart empties it. That only makes the board remember for longer.
 */
final class FloorTrail {
  /** With the minute that is running, that is as long as right clocks keep an outcome anyway. */
  private static final int WHOLE_MINUTES = 9;

  private final long[] floorByMinute = new long[WHOLE_MINUTES + 2];
  private final Clock clock;
  private long minute;
  private long floorMillis;

  FloorTrail(Clock clock) {
    this.clock = clock;
  }

  void onFloor(long reachedMillis) {
    catchUp();
    floorMillis = reachedMillis;
  }

  /** A floor that the board had reached at least nine minutes ago; 0 if none is known. */
  long agedMillis() {
    catchUp();
    return floorByMinute[slot(minute - WHOLE_MINUTES - 1)];
  }

  private void catchUp() {
    long now = NANOSECONDS.toMinutes(clock.nanos());

    for (long passed = Math.max(minute, now - floorByMinute.length); passed < now; passed++) {
      floorByMinute[slot(passed)] = floorMillis;
    }
    minute = now;
  }

  private int slot(long ofMinute) {
    return Math.floorMod(ofMinute, floorByMinute.length);
  }
}
