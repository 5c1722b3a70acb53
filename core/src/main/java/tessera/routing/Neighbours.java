package tessera.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.liveness.Liveness.Verdict;
import tessera.runtime.Clock;

/**
 * Has the failure detector judge the servers that requests go to, for as long as they are in use.
 * Judging the whole fleet all the time would cost every server a heartbeat to every other.
 */
public final class Neighbours {
  /** A server is let go after one to two of these without use. */
  private static final long LEASE_NANOS = SECONDS.toNanos(30);

  private static final class Lease {
    boolean renewed;
  }

  private final Liveness liveness;
  private final Clock.Timer sweeper;
  private final Map<ServerId, Lease> leases = new LinkedHashMap<>();

  /** Bounded by the requests and watches that are open: each waits here at most once. */
  private final Set<Runnable> awaitingVerdict = new LinkedHashSet<>();

  public Neighbours(Liveness liveness, Clock clock) {
    this.liveness = liveness;
    this.sweeper = clock.timer(this::sweep);
    liveness.addListener(server -> onVerdict());
  }

  /** Starts judging the server, or goes on doing so. */
  public void use(ServerId server) {
    Lease lease = leases.get(server);
    if (lease == null) {
      lease = new Lease();
      leases.put(server, lease);
      liveness.monitor(server);
      sweeper.setWithin(LEASE_NANOS);
    }
    lease.renewed = true;
  }

  public boolean isAlive(ServerId server) {
    return liveness.verdict(server) == Verdict.ALIVE;
  }

  /** Whether it is believed down. One that is not being judged is neither alive nor down. */
  public boolean isDown(ServerId server) {
    Verdict verdict = liveness.verdict(server);
    return verdict == Verdict.SUSPECTED || verdict == Verdict.GONE;
  }

  /** Whether it is not believed down. Asking counts as using it, so that a belief is formed. */
  public boolean mayBeUp(ServerId server) {
    use(server);
    return !isDown(server);
  }

  /** Runs the action once, at the next change in any verdict. */
  void awaitVerdict(Runnable action) {
    awaitingVerdict.add(action);
  }

  void stopAwaiting(Runnable action) {
    awaitingVerdict.remove(action);
  }

  private void onVerdict() {
    var woken = new ArrayList<>(awaitingVerdict);
    awaitingVerdict.clear();
    woken.forEach(Runnable::run);
  }

  private void sweep() {
    for (ServerId server : new ArrayList<>(leases.keySet())) {
      Lease lease = requireNonNull(leases.get(server));
      if (lease.renewed) {
        lease.renewed = false;
        sweeper.setWithin(LEASE_NANOS);
      } else {
        leases.remove(server);
        liveness.release(server);
      }
    }
  }
}
