package tessera.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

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
import tessera.log.Log.Namespace;
import tessera.runtime.Clock;
import tessera.sim.world.ScenarioSeed;
import tessera.sim.world.SimulatedDisk;

/**
 * A log on a simulated disk, with a stand-in for the event loop of the server that would own it.
 */
final class LogFixture {
  private record Event(long nanos, long order, Runnable action) {}

  private static final long PATIENCE_NANOS = SECONDS.toNanos(60);

  final SplittableRandom random;
  final SimulatedDisk disk;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private LogSettings settings;
  private long now;
  private long scheduled;
  private Clock clock = new Clock();
  private Metrics metrics = new Metrics();
  SegmentedLog log;

  LogFixture(long seed, LogSettings settings) {
    this.random = new SplittableRandom(ScenarioSeed.replacing(seed));
    this.settings = settings;
    this.disk =
        new SimulatedDisk(
            random,
            (delay, action) -> events.add(new Event(now + delay, scheduled++, action)),
            settings);
    this.log = SegmentedLog.recover(disk, settings, clock, random, metrics);
  }

  /** Has the log write the newest format, as in a new cluster. Its batches remember that. */
  LogFixture inNewestFormat() {
    var format = new ActiveFormat(Build.named(""), why -> {});
    format.raiseTo(Formats.DISK.newest());
    log.useFormat(format);
    return this;
  }

  void restart() {
    restartWith(settings);
  }

  void restartWith(LogSettings settings) {
    this.settings = settings;
    disk.crash();
    clock = new Clock();
    clock.advance(now, 0);
    metrics = new Metrics();
    log = SegmentedLog.recover(disk, settings, clock, random, metrics);
  }

  /** Restarts without the unreadable last write, and returns the newest image of the log. */
  Log giveUpLastWrite() {
    disk.giveUpLastWrites();
    restart();
    return requireNonNull(log.readImages(Build.named("")).get(0).log());
  }

  /** Another log on a copy of this disk, which gives up no history. */
  LogFixture copy() {
    var copy = new LogFixture(0, settings.withBudgetBytes(Long.MAX_VALUE));
    copy.disk.restore(disk.image());
    copy.restart();
    return copy;
  }

  Clock clock() {
    return clock;
  }

  Ledger group(int number) {
    return log.ledger(Namespace.GROUP, number);
  }

  Ledger history(int number) {
    return log.ledger(Namespace.HISTORY, number);
  }

  void sync() {
    boolean[] synced = {false};
    log.afterSync(() -> synced[0] = true);
    runUntil(() -> synced[0]);
  }

  /** Runs until the log has nothing left to do, which it must come to. */
  void settle() {
    runUntil(() -> nextNanos() == Clock.NEVER);
  }

  void runUntil(BooleanSupplier condition) {
    long deadline = now + PATIENCE_NANOS;
    endTurn();
    while (!condition.getAsBoolean()) {
      assertThat(nextNanos()).as("the time of the log's next step").isLessThan(deadline);
      turn();
    }
  }

  void runFor(long nanos) {
    long end = now + nanos;
    endTurn();
    while (nextNanos() <= end) {
      turn();
    }
    now = end;
    clock.advance(now, 0);
  }

  private long nextNanos() {
    return Math.min(clock.nextDueNanos(), events.isEmpty() ? Clock.NEVER : events.peek().nanos());
  }

  private void turn() {
    now = nextNanos();
    clock.advance(now, 0);
    if (!events.isEmpty() && events.peek().nanos() == now) {
      events.remove().action().run();
    }
    clock.runDueTimers();
    endTurn();
  }

  private void endTurn() {
    while (log.wantsFlush()) {
      log.flush();
    }
  }

  long metric(String name) {
    return metrics.all().stream()
        .filter(metric -> metric.name().equals(name))
        .mapToLong(metric -> metric.value().getAsLong())
        .findAny()
        .orElseThrow();
  }

  List<String> read(Ledger ledger, long index, int maxBytes) {
    var answers = new ArrayList<List<byte[]>>();
    ledger.read(index, maxBytes, answers::add);
    assertThat(answers).as("answers from within the call").isEmpty();
    runUntil(() -> !answers.isEmpty());
    return answers.get(0).stream().map(LogFixture::text).toList();
  }

  /** The checkpoint in brackets, if there is one, and the records after it. */
  static List<String> replay(Ledger ledger) {
    var items = new ArrayList<String>();
    ledger.replay(bytes -> items.add("[" + text(bytes) + "]"), bytes -> items.add(text(bytes)));
    return items;
  }

  /** The position on disk of the newest copy of a text. */
  long find(String text) {
    long position = LogOffset.NONE;
    for (long segment : disk.segments()) {
      int offset = text(disk.readNow(segment, 0, disk.sizeOf(segment))).lastIndexOf(text);
      position = offset < 0 ? position : LogOffset.of(segment, offset);
    }
    assertThat(position).as("the position of %s", text).isNotEqualTo(LogOffset.NONE);
    return position;
  }

  void corrupt(String text) {
    long position = find(text);
    disk.flipBit(LogOffset.segment(position), LogOffset.offset(position));
  }

  /** Writes to the disk behind the log's back. */
  void overwrite(long position, byte[] bytes) {
    boolean[] done = {false};
    disk.write(
        LogOffset.segment(position), LogOffset.offset(position), bytes, () -> done[0] = true);
    runUntil(() -> done[0]);
  }

  static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
