package tessera.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Metrics;

/**
 * The admission control queue, in which clients' edits wait until the server has capacity for them.
 * An admitted edit costs work on every replica, and can no longer be refused. Excess load must
 * therefore accumulate here, and not in the sockets and groups, where it would delay everything and
 * look like a failure.
 *
 * <ul>
 *   <li>Admitted work has priority. A turn that left datagrams unread admits few new edits, and
 *       only probes are admitted while the followers are behind ({@link InFlightLimiter}, {@link
 *       FollowerThrottle}).
 *   <li>In a long queue, other subjects overtake the one that fills it ({@link FairEditQueue}).
 *   <li>A standing queue means overload ({@link OverloadDetector}). The queue is then kept short by
 *       refusing edits on the gateway's threads, starting with the subjects that hold most of it
 *       ({@link SubjectQuotas}).
 * </ul>
 *
 * <p>Other requests bypass this queue, and so overtake any backlog of edits. Methods must be called
 * on the service's thread unless they say otherwise.
 */
public final class AdmissionQueue {
  static final int MAX_PER_TURN = 256;

  /**
   * Every follower must process in its next turn what one turn admits here, and an edit's latency
   * spans several turns.
   */
  private static final int MAX_PER_OVERLOADED_TURN = 64;

  /** This is not zero, or the clients of a server that follows many busy boards would starve. */
  static final int MAX_PER_CROWDED_TURN = 32;

  private static final long MAX_NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(5);

  /** Sheds what piled up before the overload was recognised. */
  private static final long MAX_OVERLOADED_WAIT_MILLIS = 250;

  /** An edit has weight one, plus one for each this many bytes of operations. */
  private static final int BYTES_PER_WEIGHT = 1024;

  private final FairEditQueue waiting = new FairEditQueue();
  private final OverloadDetector overload = new OverloadDetector();
  private final SubjectQuotas quotas = new SubjectQuotas();
  private final InFlightLimiter limiter = new InFlightLimiter();
  private final FollowerThrottle throttle = new FollowerThrottle();
  private final LongSupplier nanoTime;
  private int admittedInTurn;
  private boolean wasCutShort;

  /** The time of the latest call or turn, cached so that each answer need not read the clock. */
  private long nowNanos;

  /** The clock must not be negative. */
  public AdmissionQueue(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  void report(Metrics metrics) {
    metrics.gauge("edits_waiting", "Clients' edits that are not yet admitted.", waiting::size);
    metrics.gauge("edits_admitted", "Clients' edits that await their outcome.", limiter::size);
    metrics.gauge(
        "overloaded", "1 while the excess of edits is refused.", () -> overload.isOn() ? 1 : 0);
  }

  /**
   * Returns whether the edit must be refused, and if so counts the refusal. Any thread may call
   * this.
   */
  public boolean turnsAway(Request.Edit edit) {
    if (overload.isOn() && !quotas.mayTakeMore(edit.subject(), overload.room())) {
      overload.onRefused(weigh(edit));
      return true;
    }
    return false;
  }

  /**
   * Queues the call of an edit that was not refused, if there is room. Any thread may call this.
   */
  public boolean offer(Request.Edit edit, Consumer<Service> call) {
    return overload.isOn()
        ? waiting.offerAhead(edit.subject(), weigh(edit), call, quotas)
        : waiting.offer(edit.subject(), call);
  }

  /** From any thread. */
  public int retryAfterMillis() {
    return overload.retryAfterMillis();
  }

  /** From any thread. */
  boolean isOverloaded() {
    return overload.isOn();
  }

  /** Whether an edit that has waited so long is better refused than admitted. */
  public boolean isStale(long waitedMillis) {
    return waitedMillis > MAX_OVERLOADED_WAIT_MILLIS && overload.isOn();
  }

  /**
   * Records an edit that is about to be submitted. The service must answer through the returned
   * callback.
   */
  public Consumer<Reply> admit(Request.Edit edit, Consumer<Reply> reply) {
    admittedInTurn++;
    int weight = weigh(edit);
    overload.onAdmitted(weight);
    throttle.onAdmitted(weight, nowNanos);
    long admittedNanos = nowNanos;
    int bucket = limiter.enter(edit.parts().get(0).board(), admittedNanos);
    return given -> {
      limiter.leave(bucket, given.answer(), admittedNanos, nowNanos);
      reply.accept(given);
    };
  }

  /**
   * Runs one turn's calls, and returns how many it ran.
   *
   * @param isCrowded whether the turn left some of the peers' datagrams unread
   * @param isOutrunning whether some follower is falling behind, though its groups are not
   */
  public int run(Service service, boolean isCrowded, boolean isOutrunning) {
    if (isOutrunning && overload.isOn()) {
      throttle.apply(overload.gapNanos());
    } else {
      throttle.release();
    }
    nowNanos = nanoTime.getAsLong();
    long endNanos = nowNanos + MAX_NANOS_PER_TURN;
    int most =
        isCrowded ? MAX_PER_CROWDED_TURN : overload.isOn() ? MAX_PER_OVERLOADED_TURN : MAX_PER_TURN;
    int calls = 0;
    admittedInTurn = 0;
    Consumer<Service> call;
    while (admittedInTurn < most
        && nowNanos < endNanos
        && opensInNanos() == 0
        && (call = waiting.poll(overload.isOn())) != null) {
      call.accept(service);
      calls++;
      nowNanos = nanoTime.getAsLong();
    }
    wasCutShort = admittedInTurn == most;
    overload.onTurn(waiting.onTurn(), nowNanos);
    return calls;
  }

  /**
   * Returns whether the last turn reached its limit, in which case sleeping would only cap
   * throughput.
   */
  boolean wasCutShort() {
    return wasCutShort;
  }

  /** Returns how long the thread may sleep before this queue needs it. */
  long idleNanos() {
    if (waiting.size() > 0) {
      return opensInNanos();
    }
    return overload.isOn() ? OverloadDetector.INTERVAL_NANOS : Long.MAX_VALUE;
  }

  private long opensInNanos() {
    return Math.max(limiter.opensInNanos(nowNanos), throttle.opensInNanos(nowNanos));
  }

  private static int weigh(Request.Edit edit) {
    int bytes = 0;
    for (Request.Part part : edit.parts()) {
      bytes += part.opsJson().length;
    }
    return 1 + bytes / BYTES_PER_WEIGHT;
  }
}
