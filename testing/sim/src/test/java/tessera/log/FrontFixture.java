package tessera.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import tessera.base.ActiveFormat;
import tessera.base.Build;
import tessera.base.Formats;
import tessera.base.Metrics;
import tessera.runtime.Clock;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.SimulatedDisk;

/** A server's logs and their front log on simulated disks. Each log has one ledger of records. */
final class FrontFixture {
  private record Event(long nanos, long order, Runnable action) {}

  private static final long PATIENCE_NANOS = SECONDS.toNanos(60);
  private static final long STEP_NANOS = MICROSECONDS.toNanos(50);

  /** One log, and what its owner has appended and been told is durable. */
  @SuppressWarnings("NullAway.Init") // Each start sets the fields of its process.
  final class Lane {
    final SimulatedDisk disk = newDisk();
    final List<String> appended = new ArrayList<>();
    int acknowledged;
    SegmentedLog log;
    Lineage lineage;
    private Metrics metrics;
    private Clock clock;

    private void recover() {
      clock = new Clock();
      clock.advance(now, 0);
      metrics = new Metrics();
      log = SegmentedLog.recover(disk, settings, clock, random, metrics);
      var active = new ActiveFormat(Build.named(""), why -> {});
      active.raiseTo(format);
      log.useFormat(active);
      lineage = Lineage.enter(log, disk.bootMark(), random.nextLong(1, Long.MAX_VALUE));
    }

    Ledger ledger() {
      return log.ledger(Log.Namespace.GROUP, 1);
    }

    void append(String record) {
      appended.add(record);
      int count = appended.size();
      ledger().append(count, bytes(record));
      log.afterSync(() -> acknowledged = count);
    }

    boolean isAcknowledged() {
      return acknowledged == appended.size();
    }

    List<String> records() {
      return LogFixture.replay(ledger());
    }

    /** Checks that a prefix of all records is there, with each one that was acknowledged. */
    void assertNothingIsLost() {
      assertThat(ledger().wasDamaged()).as("whether the ledger is damaged").isFalse();
      List<String> found = records();
      assertThat(found.size()).isBetween(acknowledged, appended.size());
      appended.subList(found.size(), appended.size()).clear();
      assertThat(found).isEqualTo(appended);
      acknowledged = found.size();
    }

    long metric(String name) {
      return metrics.value(name);
    }
  }

  final SplittableRandom random;
  final LogSettings settings;
  final SimulatedDisk front;
  final List<Lane> lanes = new ArrayList<>();
  int format = Formats.FRONT_LOG;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private long now;
  private long scheduled;
  private long starts;

  FrontFixture(long seed, int laneCount) {
    this(seed, laneCount, LogSettings.small().withBudgetBytes(1L << 30));
  }

  FrontFixture(long seed, int laneCount, LogSettings settings) {
    this.settings = settings;
    random = new SplittableRandom(ScenarioSeed.replacing(seed));
    front = newDisk();
    while (lanes.size() < laneCount) {
      addLane();
    }
  }

  /** The lane runs from the next start on. */
  void addLane() {
    lanes.add(new Lane());
  }

  private SimulatedDisk newDisk() {
    return new SimulatedDisk(random, this::after, settings);
  }

  private void after(long nanos, Runnable action) {
    events.add(new Event(now + nanos, scheduled++, action));
  }

  List<SimulatedDisk> disks() {
    var disks = new ArrayList<>(List.of(front));
    lanes.forEach(lane -> disks.add(lane.disk));
    return disks;
  }

  /** Ends the process. Its machine keeps the boot marks. */
  void kill() {
    starts++;
    disks().forEach(SimulatedDisk::crash);
  }

  void cutPower() {
    kill();
    disks().forEach(disk -> disk.bootMark().onPowerLost());
  }

  FrontFixture start() {
    var writer =
        new FrontLog.Writer() {
          @Override
          public long nanos() {
            return now;
          }

          @Override
          public void write(long file, int offset, byte[] buffer, int length, Runnable synced) {
            front.writeFrom(file, offset, buffer, length, synced);
          }

          @Override
          public void after(long nanos, Runnable action) {
            front.afterUnlessCrashed(nanos, action);
          }
        };
    var shared = new FrontLog(front, settings, random, writer);
    lanes.forEach(lane -> lane.disk.use(shared.addLane(this::post)));
    lanes.forEach(Lane::recover);
    return this;
  }

  private void post(Runnable task) {
    long start = starts;
    after(
        random.nextLong(STEP_NANOS),
        () -> {
          if (starts == start) {
            task.run();
          }
        });
  }

  /** Appends a record to each log, and waits until all are acknowledged. */
  void confirm(String record) {
    lanes.forEach(lane -> lane.append(record));
    runUntil(() -> lanes.stream().allMatch(Lane::isAcknowledged));
  }

  /** Works until each log's latest records are in the front log alone, and its segments idle. */
  FrontFixture getBusy() {
    runFor(5 * settings.lingerNanos());
    for (int inFront = 0, tries = 0; inFront < 3; tries++) {
      assertThat(tries).as("the records before the front log is used").isLessThan(200);
      long batches = batches();
      confirm("busy " + tries);
      boolean isIdle = lanes.stream().allMatch(lane -> lane.log.pendingForNanos() == 0);
      inFront = isIdle && batches() == batches ? inFront + 1 : 0;
    }
    return this;
  }

  /** Counts the batches that the logs have synced in their segments since the start. */
  long batches() {
    return sum("log_syncs_total") - frontWrites();
  }

  long frontWrites() {
    return sum("log_front_writes_total");
  }

  long sum(String metric) {
    return lanes.stream().mapToLong(lane -> lane.metric(metric)).sum();
  }

  void runUntil(BooleanSupplier condition) {
    for (long deadline = now + PATIENCE_NANOS; !condition.getAsBoolean(); runFor(STEP_NANOS)) {
      assertThat(now).as("the time").isLessThan(deadline);
    }
  }

  void runFor(long nanos) {
    long end = now + nanos;
    do {
      turn();
      now = Math.min(end, nextNanos());
    } while (now < end);
    turn();
  }

  private long nextNanos() {
    long next = events.isEmpty() ? Clock.NEVER : events.peek().nanos();
    for (Lane lane : lanes) {
      next = Math.min(next, lane.clock.nextDueNanos());
    }
    return Math.max(now, next);
  }

  private void turn() {
    lanes.forEach(lane -> lane.clock.advance(now, 0));
    if (!events.isEmpty() && events.peek().nanos() <= now) {
      events.remove().action().run();
    }
    for (Lane lane : lanes) {
      lane.clock.runDueTimers();
      do {
        lane.log.flush();
      } while (lane.log.wantsFlush());
    }
  }

  /** Returns the position of a text in the front log's files. */
  long findInFront(String text) {
    for (long file : front.segments()) {
      int offset = LogFixture.text(front.readNow(file, 0, front.sizeOf(file))).indexOf(text);
      if (offset >= 0) {
        return LogOffset.of(file, offset);
      }
    }
    throw new AssertionError("the front log lacks " + text);
  }
}
