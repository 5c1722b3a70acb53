package tessera.peers;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * The client process: start, idle, warm-up, open-loop ladder, closed-loop peak, kill -9. Usage:
 * Trial DIR SYSTEM GROUPS
 */
public final class Trial {
  static final long SECOND = 1_000_000_000L;
  static final int CONNECTIONS = Integer.getInteger("connections", 4),
      STEP_SECONDS = Integer.getInteger("step", 3);
  static final int WARMUP_SECONDS = Integer.getInteger("warmup", 30),
      TOP_RATE = Integer.getInteger("top", Integer.MAX_VALUE);
  static final int RETRY_MS = 20, OPEN_LOOP_WINDOW = 50_000;
  static final int[] RATES = {
    500, 1000, 2000, 5000, 10_000, 15_000, 20_000, 30_000, 50_000, 75_000, 100_000, 150_000,
    200_000, 300_000, 400_000, 600_000, 800_000, 1_000_000
  };

  private final String system;
  private final Contender contender;
  private final int groups;
  private final Servers servers;
  private final Peer[][] links = new Peer[Peer.SERVERS][CONNECTIONS];
  private final AtomicIntegerArray target;
  private final AtomicInteger inFlight = new AtomicInteger(), retries = new AtomicInteger();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Random random = new Random(1);
  private final byte[][] payloads = new byte[4096][Peer.WRITE_BYTES];
  private final double[] zipf;
  private int sent;
  private double peak;
  private double cpuAtPeak;
  private volatile int dead = -1;
  private volatile long epoch;
  private volatile AtomicLongArray
      firstConfirmed; // per group: nanos from epoch until a write sent after it was confirmed

  private Trial(Path dir, String system, int groups) throws Exception {
    this.system = system;
    this.groups = groups;
    target = new AtomicIntegerArray(groups);
    zipf = new double[groups];
    for (int g = 0; g < groups; g++) zipf[g] = (g == 0 ? 0 : zipf[g - 1]) + Math.pow(g + 1, -0.99);
    for (byte[] payload : payloads) {
      for (int i = 0; i < payload.length; i++) payload[i] = (byte) random.nextInt('a', 'z' + 1);
    }
    contender = Contender.named(system, groups, dir);
    servers = new Servers(contender, dir);
    for (int s = 0; s < Peer.SERVERS; s++)
      for (int c = 0; c < CONNECTIONS; c++) links[s][c] = contender.connect(s);
  }

  public static void main(String[] args) {
    try {
      System.out.println("== " + args[1] + " groups=" + args[2]);
      long start = System.nanoTime();
      new Trial(Path.of(args[0]), args[1], Integer.parseInt(args[2])).run(start);
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }

  private void run(long start) throws Exception {
    writeToEveryGroup();
    drain();
    if (contender.forwardsSilently()) target.set(0, contender.leader(0));
    int[] leaders = new int[Peer.SERVERS];
    for (int g = 0; g < groups; g++) leaders[target.get(g)]++;
    System.out.printf(
        "started in %.1f s, %s leaders=%s%n",
        (System.nanoTime() - start) / 1e9, servers, Arrays.toString(leaders));
    if (contender.runsOnJvm()) System.out.println("live heap " + servers.liveHeapMb() + " MB");

    step("warm-up", 0, 1000, WARMUP_SECONDS);
    Thread.sleep(2000);
    long cpu = servers.cpuNanos();
    Thread.sleep(3000);
    System.out.printf("idle %.2f cores%n", (servers.cpuNanos() - cpu) / 3e9);

    int misses = 0; // two in a row end the ladder, so that one hiccup does not
    int under10 = 0;
    int under50 = 0;
    for (int i = 0; i < RATES.length && RATES[i] <= TOP_RATE && misses < 2; i++) {
      double p99 = step("open " + RATES[i], RATES[i], OPEN_LOOP_WINDOW, STEP_SECONDS);
      misses = p99 <= 50 ? 0 : misses + 1;
      under10 = p99 <= 10 ? RATES[i] : under10;
      under50 = p99 <= 50 ? RATES[i] : under50;
    }
    for (int window : new int[] {2000, 10_000}) step("closed " + window, 0, window, STEP_SECONDS);
    double slowest = failover();
    System.out.printf(
        "| %s | %d | %,d | %,d | %,.0f | %.0f | %.2f |%n",
        system, groups, under10, under50, peak, cpuAtPeak, slowest);
  }

  /** Offers rate writes/s, or keeps the window full if rate is 0. Returns p99 in ms. */
  private double step(String name, int rate, int window, int seconds) {
    Histogram latency = new ConcurrentHistogram(1000 * SECOND, 3);
    retries.set(0);
    long cpu = servers.cpuNanos(), start = System.nanoTime(), end = start + seconds * SECOND;
    offer(rate, window, end, latency);
    double achieved = latency.getTotalCount() * 1e9 / (System.nanoTime() - start);
    drain();
    double cpuPerWrite = (servers.cpuNanos() - cpu) / 1e3 / latency.getTotalCount(),
        p99 = latency.getValueAtPercentile(99) / 1e6;
    System.out.printf(
        "%-13s %7.0f/s p50=%.2fms p99=%.2fms cpu=%.1fus/write retries=%d %s%n",
        name,
        achieved,
        latency.getValueAtPercentile(50) / 1e6,
        p99,
        cpuPerWrite,
        retries.get(),
        servers);
    if (achieved > peak) {
      peak = achieved;
      cpuAtPeak = cpuPerWrite;
    }
    return achieved < 0.9 * rate ? Double.POSITIVE_INFINITY : p99;
  }

  private void offer(int rate, int window, long end, Histogram latency) {
    for (long start = System.nanoTime(), n = 0, now = start; now < end; now = System.nanoTime()) {
      long intended = rate == 0 ? now : start + n * SECOND / rate;
      if (intended > now || inFlight.get() >= window) {
        LockSupport.parkNanos(20_000);
        continue;
      }
      int at = Arrays.binarySearch(zipf, random.nextDouble() * zipf[groups - 1]);
      write(at < 0 ? -at - 1 : at, intended, latency);
      n++;
    }
  }

  /**
   * Kills the hottest group's leader under 500 writes/s, and times each group's next confirmation.
   * Returns the slowest, in seconds.
   */
  private double failover() throws Exception {
    Histogram unused = new ConcurrentHistogram(1000 * SECOND, 3);
    Thread.sleep(2000);
    offer(500, OPEN_LOOP_WINDOW, System.nanoTime() + SECOND, unused);
    dead = contender.leader(target.get(0));
    servers.kill(dead);
    epoch = System.nanoTime();
    firstConfirmed = new AtomicLongArray(groups);
    Thread.sleep(50); // a dying process can still answer
    writeToEveryGroup();
    long waiting = groups, slowest = 0;
    while (waiting > 0 && System.nanoTime() < epoch + 40 * SECOND) {
      offer(500, OPEN_LOOP_WINDOW, System.nanoTime() + SECOND / 4, unused);
      waiting = 0;
      for (int g = 0; g < groups; g++) {
        if (firstConfirmed.get(g) == 0) waiting++;
        slowest = Math.max(slowest, firstConfirmed.get(g));
      }
    }
    System.out.printf(
        "kill -9: hottest group %.2f s, slowest group %.2f s, never recovered %d%n",
        firstConfirmed.get(0) / 1e9, slowest / 1e9, waiting);
    return waiting > 0 ? Double.POSITIVE_INFINITY : slowest / 1e9;
  }

  private void writeToEveryGroup() {
    Histogram unused = new ConcurrentHistogram(1000 * SECOND, 3);
    for (int g = 0; g < groups; g++) write(g, System.nanoTime(), unused);
  }

  private void write(int group, long intended, Histogram latency) {
    inFlight.incrementAndGet();
    attempt(group, sent++ & Integer.MAX_VALUE, intended, latency);
  }

  private void attempt(int group, int n, long intended, Histogram latency) {
    if (target.get(group) == dead) target.set(group, (dead + 1) % Peer.SERVERS);
    int server = target.get(group);
    try {
      links[server][n % CONNECTIONS].write(
          group,
          payloads[n % payloads.length],
          result -> {
            if (result == Peer.Result.ELSEWHERE || result == Peer.Result.OK_BUT_SOONER_ELSEWHERE)
              target.compareAndSet(group, server, (server + 1) % Peer.SERVERS);
            if (result == Peer.Result.OK || result == Peer.Result.OK_BUT_SOONER_ELSEWHERE) {
              long now = System.nanoTime();
              latency.recordValue(now - intended);
              if (firstConfirmed != null && intended > epoch)
                firstConfirmed.compareAndSet(group, 0, now - epoch);
              inFlight.decrementAndGet();
              return;
            }
            retries.incrementAndGet();
            timer.schedule(
                () -> attempt(group, n, intended, latency), RETRY_MS, TimeUnit.MILLISECONDS);
          });
    } catch (Exception e) {
      servers.abort(e.toString());
    }
  }

  private void drain() {
    for (long end = System.nanoTime() + 45 * SECOND;
        inFlight.get() > 0;
        LockSupport.parkNanos(1_000_000))
      if (System.nanoTime() > end) servers.abort(inFlight + " writes unconfirmed after 45 s");
  }
}
