package tessera.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;
import tessera.base.Metrics;

/**
 * Where clients' edits wait until the server can take them on. An edit that has been admitted costs
 * every replica, and can no longer be refused. So it is here that the excess must pile up, and not
 * in the sockets and groups, where it would delay everything and look like a failure.
 *
 * <ul>
 *   <li>Work that was admitted goes first: a turn that left datagrams unread takes few new edits,
 *       and none but probes are taken while the followers are behind ({@link InFlightLimiter},
 *       {@link FollowerThrottle}).
 *   <li>In a long queue, others pass the subject that fills it ({@link FairEditQueue}).
 *   <li>A queue that stands is overload ({@link OverloadDetector}). It is then kept short, by
 *       refusing on the gateway's threads, and first those who hold most of it ({@link
 *       SubjectQuotas}).
 * </ul>
 *
 * <p>Other requests do not come this way, and so pass any backlog of edits. Methods are for the
 * service's thread unless they say otherwise.
 */
public final class AdmissionQueue {
  static final int MAX_PER_TURN = 256;

  /** What one turn admits, the next of every follower must do. An edit waits for several. */
  private static final int MAX_PER_OVERLOADED_TURN = 64;

  /** Not none, or the clients of a server that follows many busy boards would starve. */
  static final int MAX_PER_CROWDED_TURN = 32;

  private static final long MAX_NANOS_PER_TURN = TimeUnit.MILLISECONDS.toNanos(5);

  /** Sheds what piled up before the overload was recognised. */
  private static final long MAX_OVERLOADED_WAIT_MILLIS = 250;

  /** An edit weighs one, and one more for so many bytes of operations. */
  private static final int BYTES_PER_WEIGHT = 1024;

  private final FairEditQueue waiting = new FairEditQueue();
  private final OverloadDetector overload = new OverloadDetector();
  private final SubjectQuotas shares = new SubjectQuotas();
  private final InFlightLimiter window = new InFlightLimiter();
  private final FollowerThrottle throttle = new FollowerThrottle();
  private final LongSupplier nanoTime;
  private int admittedInTurn;
  private boolean wasCutShort;

  /** As of the latest call or turn, which spares each answer a look at the clock. */
  private long nowNanos;

  /** The clock must not be negative. */
  public AdmissionQueue(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  void report(Metrics metrics) {
    metrics.gauge("edits_waiting", "Clients' edits that are not yet admitted.", waiting::size);
    metrics.gauge("edits_admitted", "Clients' edits that await their outcome.", window::size);
    metrics.gauge(
        "overloaded", "1 while the excess of edits is refused.", () -> overload.isOn() ? 1 : 0);
  }

  /** From any thread. If true, the edit must be refused, and counts as that. */
  public boolean turnsAway(Request.Edit edit) {
    if (overload.isOn() && !shares.mayTakeMore(edit.subject(), overload.room())) {
      overload.onRefused(weigh(edit));
      return true;
    }
    return false;
  }

  /** From any thread. Queues the call of an edit that was not turned away, if there is room. */
  public boolean offer(Request.Edit edit, Consumer<Service> call) {
    return overload.isOn()
        ? waiting.offerAhead(edit.subject(), weigh(edit), call, shares)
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

  /** For a call that is about to submit its edit. The service must answer what this returns. */
  public Consumer<Reply> admit(Request.Edit edit, Consumer<Reply> reply) {
    admittedInTurn++;
    int weight = weigh(edit);
    overload.onAdmitted(weight);
    throttle.onAdmitted(weight, nowNanos);
    long admittedNanos = nowNanos;
    int place = window.enter(edit.parts().get(0).board(), admittedNanos);
    return given -> {
      window.leave(place, given.answer(), admittedNanos, nowNanos);
      reply.accept(given);
    };
  }

  /**
   * Runs a turn's calls, and says how many.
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

  /** Whether the last turn took all that it may, so that a nap would only limit the rate. */
  boolean wasCutShort() {
    return wasCutShort;
  }

  /** How long the thread may sleep, as far as edits go. */
  long idleNanos() {
    if (waiting.size() > 0) {
      return opensInNanos();
    }
    return overload.isOn() ? OverloadDetector.INTERVAL_NANOS : Long.MAX_VALUE;
  }

  private long opensInNanos() {
    return Math.max(window.opensInNanos(nowNanos), throttle.opensInNanos(nowNanos));
  }

  private static int weigh(Request.Edit edit) {
    int bytes = 0;
    for (Request.Part part : edit.parts()) {
      bytes += part.opsJson().length;
    }
    return 1 + bytes / BYTES_PER_WEIGHT;
  }
}
