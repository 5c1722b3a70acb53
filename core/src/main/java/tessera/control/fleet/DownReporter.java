package tessera.control.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.ExcerptFilter;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryClient;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Reports failed neighbours to the directory, and refutes any such report about this server, as in
 * SWIM. The directory thus learns of each failure and recovery without receiving heartbeats. A
 * report about any lane stands for its whole server, and lane 0 refutes it.
 */
public final class DownReporter implements DirectoryMirror.Listener {
  /**
   * Dozens of servers detect a failure at the same time. Each reports after a random delay up to
   * this long, and the first report suffices.
   */
  private static final long JITTER_NANOS = SECONDS.toNanos(3);

  /**
   * Repeats are infrequent, because a server that only this one cannot reach refutes every report.
   */
  private static final long REPEAT_NANOS = SECONDS.toNanos(60);

  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final Member self;
  private final DirectoryMirror mirror;
  private final DirectoryClient directory;
  private final Liveness liveness;
  private final Clock clock;
  private final RandomGenerator random;
  private final Clock.Timer timer;
  private final Set<ServerId> missed = new TreeSet<>();

  /** When each neighbour that is gone is to be reported next. */
  private final Map<ServerId, Long> dueNanos = new TreeMap<>();

  /**
   * An extra server that this one monitors, so that even a server with no boards is monitored by
   * someone.
   */
  private @Nullable ServerId successor;

  private boolean isRefuting;

  public DownReporter(
      Member self,
      DirectoryMirror mirror,
      DirectoryClient directory,
      Liveness liveness,
      Clock clock,
      RandomGenerator random) {
    this.self = self;
    this.mirror = mirror;
    this.directory = directory;
    this.liveness = liveness;
    this.clock = clock;
    this.random = random;
    this.timer = clock.timer(this::step);
    mirror.addListener(this);
    liveness.addListener(this::onVerdict);
  }

  /** Returns the hosts that this lane believes to be down, among those that it monitors. */
  public List<ServerId> serversDown() {
    missed.removeIf(server -> !isDown(server));
    return ServerId.hostsOf(missed.stream().filter(this::standsForItsHost).toList());
  }

  private boolean standsForItsHost(ServerId lane) {
    FleetPosition position = mirror.directory().position(lane);
    return position == null || !position.isGone();
  }

  boolean isDown(ServerId server) {
    Liveness.Verdict verdict = liveness.verdict(server);
    return verdict == Liveness.Verdict.SUSPECTED || verdict == Liveness.Verdict.GONE;
  }

  @Override
  public void onPositionChanged(FleetPosition position) {
    timer.setWithin(position.id().equals(self.server()) && position.isDown() ? 0 : RETRY_NANOS);
  }

  private void onVerdict(ServerId server) {
    if (isDown(server)) {
      missed.add(server);
    }
    if (liveness.verdict(server) == Liveness.Verdict.GONE && !dueNanos.containsKey(server)) {
      long delayNanos = random.nextLong(JITTER_NANOS);
      dueNanos.put(server, clock.nanos() + delayNanos);
      timer.setWithin(delayNanos);
    }
  }

  private void step() {
    FleetPosition own =
        self.server().lane() == 0 ? mirror.directory().position(self.server()) : null;
    if (own != null && own.isDown() && own.server().member().equals(self)) {
      refute();
    }
    monitorSuccessor(
        own == null || own.number() == FleetPosition.NONE ? null : successorOf(own.number()));
    dueNanos
        .keySet()
        .removeIf(
            server ->
                server.sameHost(self.server())
                    || liveness.verdict(server) != Liveness.Verdict.GONE);
    List.copyOf(dueNanos.keySet()).forEach(this::reportIfDue);
  }

  private void refute() {
    if (!isRefuting && !isDown(self.server())) {
      isRefuting = true;
      directory.submit(new DirectoryChange.Testify(self, false), unused -> isRefuting = false);
    }
    timer.setWithin(RETRY_NANOS);
  }

  private void reportIfDue(ServerId server) {
    FleetPosition position = mirror.directory().position(server);
    if (position == null || position.isDown()) {
      return;
    }
    if (requireNonNull(dueNanos.get(server)) <= clock.nanos()) {
      dueNanos.put(server, clock.nanos() + REPEAT_NANOS);
      boolean wasStopped =
          liveness.isStopping(server) && mirror.directory().format() >= Formats.STAND_INS;
      directory.submit(
          new DirectoryChange.Testify(position.server().member(), true, wasStopped ? true : null),
          outcome -> {
            if (DirectoryClient.seqOf(outcome) == 0) {
              dueNanos.replace(
                  server, clock.nanos() + JITTER_NANOS + random.nextLong(JITTER_NANOS));
              timer.setWithin(JITTER_NANOS);
            }
          });
    }
    timer.setWithin(requireNonNull(dueNanos.get(server)) - clock.nanos());
  }

  /** The nearest server after this one by number that is not known to be down. */
  private @Nullable ServerId successorOf(int own) {
    for (int number = own + 1; number <= own + ExcerptFilter.SUCCESSORS; number++) {
      FleetPosition position = mirror.directory().positionNumbered(number);
      if (position != null && !position.isDown()) {
        return position.id();
      }
    }
    return null;
  }

  private void monitorSuccessor(@Nullable ServerId next) {
    if (!Objects.equals(next, successor)) {
      if (successor != null) {
        liveness.release(successor);
      }
      successor = next;
      if (next != null) {
        liveness.monitor(next);
      }
    }
  }
}
