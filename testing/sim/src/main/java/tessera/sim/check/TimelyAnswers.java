package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import tessera.api.Answer;
import tessera.base.ServerId;

/**
 * Checks that every request is answered once, within its timeout, unless its server crashes or is
 * paused.
 */
final class TimelyAnswers implements Observer {
  private static final String PROMISE = "every request is answered once, in time";

  /** The allowance for reaching the server and waiting for its next turn. */
  private static final long SLACK_NANOS = 5_000_000;

  private static final long STILL_PAUSED = Long.MAX_VALUE / 2;

  private final LongSupplier nanos;
  private final Map<Integer, Call> open = new LinkedHashMap<>();
  private final Map<ServerId, Long> runningSince = new HashMap<>();

  TimelyAnswers(LongSupplier nanos) {
    this.nanos = nanos;
  }

  @Override
  public void onSent(Call call) {
    open.values().forEach(this::requireNotOverdue);
    open.put(call.id(), call);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    require(open.remove(call.id()) != null, PROMISE, "%s got a second answer, %s", call, answer);
    requireNotOverdue(call);
  }

  @Override
  public void onAtRest(ReplicaId copy, long seq) {
    open.values().forEach(this::requireNotOverdue);
  }

  @Override
  public void onCrashed(ServerId server) {
    open.values().removeIf(call -> call.server().equals(server));
    runningSince.remove(server);
  }

  @Override
  public void onPaused(ServerId server) {
    runningSince.put(server, STILL_PAUSED);
  }

  @Override
  public void onResumed(ServerId server) {
    runningSince.put(server, nanos.getAsLong());
  }

  private void requireNotOverdue(Call call) {
    long waited =
        nanos.getAsLong()
            - Math.max(call.sentNanos(), runningSince.getOrDefault(call.server(), 0L));
    if (waited > call.timeoutNanos() + SLACK_NANOS) {
      throw new Violation(
          PROMISE,
          call + " has waited " + waited / 1_000_000 + " ms of " + call.timeoutNanos() / 1_000_000);
    }
  }
}
