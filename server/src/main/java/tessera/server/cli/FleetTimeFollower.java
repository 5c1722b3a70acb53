package tessera.server.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import tessera.group.GroupNode;
import tessera.runtime.Clock;
import tessera.server.auth.Tokens;

/**
 * Tells {@link Tokens} the time that most of the servers in reach have reached. One slow clock then
 * accepts no expired token, and one fast clock ends no token on other servers.
 */
final class FleetTimeFollower {
  private static final long PERIOD_NANOS = SECONDS.toNanos(1);

  /** A server that has just started looks more often, as it has only its own clock until then. */
  private static final long FIRST_PERIOD_NANOS = PERIOD_NANOS / 20;

  private final GroupNode stack;
  private final Tokens tokens;
  private final Clock.Timer timer;
  private boolean hasReading;

  FleetTimeFollower(GroupNode stack, Tokens tokens) {
    this.stack = stack;
    this.tokens = tokens;
    this.timer = stack.clock().timer(this::read);
  }

  void start() {
    timer.setAfter(FIRST_PERIOD_NANOS);
  }

  /** Of two clocks either may be the right one, so with fewer than three the last reading holds. */
  private void read() {
    var clocks = new HashMap<>(stack.liveness().wallMillisByHost());
    clocks.put(stack.self().server().host(), stack.clock().wallMillis());
    if (clocks.size() >= 3) {
      long[] ascending = clocks.values().stream().mapToLong(Long::longValue).sorted().toArray();
      tokens.onFleetTime(ascending[(ascending.length - 1) / 2]);
      hasReading = true;
    }
    timer.setAfter(hasReading ? PERIOD_NANOS : FIRST_PERIOD_NANOS);
  }
}
