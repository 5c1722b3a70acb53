package tessera.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.api.Reply;
import tessera.base.ServerId;
import tessera.liveness.Liveness;
import tessera.liveness.Liveness.Verdict;
import tessera.liveness.Vitals;
import tessera.runtime.Clock;

/**
 * Has the failure detector monitor the servers that requests go to, under a lease that lasts while
 * they are in use. Monitoring the whole fleet all the time would require all-to-all heartbeats.
 *
 * <p>Leases are short. Monitoring a server costs twenty datagrams a second, whereas starting again
 * costs one round trip, and within half a minute a server's moves to other ports touch hundreds of
 * other servers.
 */
public final class MonitoredServers {
  private static final long LEASE_NANOS = MILLISECONDS.toNanos(500);

  /** The lease for callers that ask only occasionally and do not wait for a verdict. */
  private static final long LONG_LEASE_NANOS = SECONDS.toNanos(30);

  private static final long SWEEP_NANOS = LEASE_NANOS / 2;

  /**
   * How long the answer to a ping counts. A server that has been cut off must refuse edits within
   * two seconds.
   */
  private static final long PING_VALID_NANOS = SECONDS.toNanos(1);

  private static final class Lease {
    long untilNanos;

    /** Whether the lease ends with the first answer. */
    boolean isPing = true;
  }

  private final Liveness liveness;
  private final Clock clock;
  private final Clock.Timer sweeper;
  private final Clock.Timer waker;
  private final Map<ServerId, Lease> leases = new LinkedHashMap<>();

  /** When each server answered a ping, for as long as that answer counts. */
  private final Map<ServerId, Long> answeredNanos = new HashMap<>();

  /**
   * The actions that wait for a verdict. Each open request or watch appears at most once, which
   * bounds the set.
   */
  private final Set<Runnable> awaitingVerdict = new LinkedHashSet<>();

  public MonitoredServers(Liveness liveness, Clock clock) {
    this.liveness = liveness;
    this.clock = clock;
    this.sweeper = clock.timer(this::sweep);
    this.waker = clock.timer(this::wakeAll);
    liveness.addListener(this::onVerdict);
  }

  long nanos() {
    return clock.nanos();
  }

  /**
   * Returns whether the server is alive or has answered within the last second. It starts no
   * heartbeats: a server without a verdict is pinged, at most twice a second while it answers.
   */
  boolean answeredRecently(ServerId server) {
    if (isAlive(server) || isDown(server)) {
      return isAlive(server);
    }
    Long answered = answeredNanos.get(server);
    long ageNanos = answered == null ? Long.MAX_VALUE : clock.nanos() - answered;
    if (ageNanos > PING_VALID_NANOS / 2) {
      lease(server, 0);
    }
    return ageNanos < PING_VALID_NANOS;
  }

  private void onVerdict(ServerId server) {
    Lease lease = leases.get(server);
    if (isDown(server)) {
      answeredNanos.remove(server);
    } else if (lease != null && lease.isPing && isAlive(server)) {
      answeredNanos.put(server, clock.nanos());
      leases.remove(server);
      liveness.release(server);
    }
    wakeAll();
  }

  /** Starts monitoring the server, or renews its lease. */
  public void use(ServerId server) {
    lease(server, LEASE_NANOS);
  }

  private void lease(ServerId server, long nanos) {
    Lease lease = leases.get(server);
    if (lease == null) {
      lease = new Lease();
      leases.put(server, lease);
      liveness.monitor(server);
      sweeper.setWithin(SWEEP_NANOS);
    }
    lease.isPing &= nanos == 0;
    lease.untilNanos = Math.max(lease.untilNanos, clock.nanos() + nanos);
  }

  public boolean isAlive(ServerId server) {
    return liveness.verdict(server) == Verdict.ALIVE;
  }

  boolean missesMajorityOf(List<ServerId> servers) {
    return liveness.missesMajorityOf(servers);
  }

  boolean hasFullDisk(ServerId server) {
    return !liveness.hasRoom(server);
  }

  Vitals vitals(ServerId server) {
    return liveness.vitals(server);
  }

  Reply.Pace ownPace() {
    if (liveness.sendsClientsAway()) {
      return Reply.Pace.SLOW;
    }
    return liveness.keepsClients() ? Reply.Pace.BUSY : Reply.Pace.NORMAL;
  }

  public boolean isSlow(ServerId server) {
    return liveness.isSlow(server);
  }

  /**
   * Returns whether the server is believed to be down. A server that is not monitored is neither
   * alive nor down.
   */
  public boolean isDown(ServerId server) {
    Verdict verdict = liveness.verdict(server);
    return verdict == Verdict.SUSPECTED || verdict == Verdict.GONE;
  }

  /**
   * Returns true unless the server is believed to be down. It also starts monitoring the server, so
   * that later calls have a verdict.
   */
  public boolean mayBeUp(ServerId server) {
    lease(server, LONG_LEASE_NANOS);
    return !isDown(server);
  }

  /** Runs the action once, at the next change in any verdict or when leases must be renewed. */
  void awaitVerdict(Runnable action) {
    awaitingVerdict.add(action);
  }

  /** Runs the waiting actions after this delay, even if no verdict has changed. */
  void wakeWithin(long delayNanos) {
    waker.setWithin(delayNanos);
  }

  void stopAwaiting(Runnable action) {
    awaitingVerdict.remove(action);
  }

  private void wakeAll() {
    var woken = new ArrayList<>(awaitingVerdict);
    awaitingVerdict.clear();
    woken.forEach(Runnable::run);
  }

  private void sweep() {
    wakeAll();
    answeredNanos.values().removeIf(nanos -> clock.nanos() - nanos >= PING_VALID_NANOS);
    for (ServerId server : new ArrayList<>(leases.keySet())) {
      if (requireNonNull(leases.get(server)).untilNanos > clock.nanos()) {
        sweeper.setWithin(SWEEP_NANOS);
      } else {
        leases.remove(server);
        liveness.release(server);
      }
    }
  }
}
