package tessera.control;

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
 * Tells the directory of a neighbour that is gone, and contradicts it if it says so of this server,
 * as in SWIM. The directory thus hears of each death and each return, and of no heartbeat.
 */
public final class DownReporter implements DirectoryMirror.Listener {
  /**
   * Dozens miss a server at one moment. They speak at random within this, and the first will do.
   */
  private static final long JITTER_NANOS = SECONDS.toNanos(3);

  /** A server that only this one cannot reach will contradict it every time. */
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

  /** So that somebody would miss even a server that shares no board. */
  private @Nullable ServerId ward;

  private boolean isProtesting;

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

  /** The servers that this one believes to be down. It judges only those that it deals with. */
  public List<ServerId> serversDown() {
    missed.removeIf(server -> !isDown(server));
    return List.copyOf(missed);
  }

  boolean isDown(ServerId server) {
    Liveness.Verdict verdict = liveness.verdict(server);
    return verdict == Liveness.Verdict.SUSPECTED || verdict == Liveness.Verdict.GONE;
  }

  @Override
  public void onSeatChanged(FleetPosition seat) {
    timer.setWithin(seat.id().equals(self.server()) && seat.isDown() ? 0 : RETRY_NANOS);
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
    FleetPosition own = mirror.directory().seat(self.server());
    if (own != null && own.isDown() && own.server().member().equals(self)) {
      protest();
    }
    watchOver(own == null || own.number() == FleetPosition.NONE ? null : wardOf(own.number()));
    dueNanos
        .keySet()
        .removeIf(
            server ->
                server.equals(self.server()) || liveness.verdict(server) != Liveness.Verdict.GONE);
    List.copyOf(dueNanos.keySet()).forEach(this::reportIfDue);
  }

  private void protest() {
    if (!isProtesting && !isDown(self.server())) {
      isProtesting = true;
      directory.submit(new DirectoryChange.Testify(self, false), unused -> isProtesting = false);
    }
    timer.setWithin(RETRY_NANOS);
  }

  private void reportIfDue(ServerId server) {
    FleetPosition seat = mirror.directory().seat(server);
    if (seat == null || seat.isDown()) {
      return;
    }
    if (requireNonNull(dueNanos.get(server)) <= clock.nanos()) {
      dueNanos.put(server, clock.nanos() + REPEAT_NANOS);

      directory.submit(
          new DirectoryChange.Testify(seat.server().member(), true),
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
  private @Nullable ServerId wardOf(int own) {
    for (int number = own + 1; number <= own + ExcerptFilter.WARDS; number++) {
      FleetPosition seat = mirror.directory().seatNumbered(number);
      if (seat != null && !seat.isDown()) {
        return seat.id();
      }
    }
    return null;
  }

  private void watchOver(@Nullable ServerId next) {
    if (!Objects.equals(next, ward)) {
      if (ward != null) {
        liveness.release(ward);
      }
      ward = next;
      if (next != null) {
        liveness.monitor(next);
      }
    }
  }
}
