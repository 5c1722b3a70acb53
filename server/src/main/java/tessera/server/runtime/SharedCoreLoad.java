package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Counts for how long some cores have been needed, on average and by whichever process, since
 * several pinned servers may share them.
 *
 * <p>Time that a hypervisor withholds is neither busy nor idle: the cores are taken to have been as
 * busy in it as in the rest.
 */
final class SharedCoreLoad implements LongSupplier {
  private static final Path STAT = Path.of("/proc/stat");
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private record Ticks(long busy, long spare, long stolen) {}

  private final CpuList cores;
  private Ticks before = new Ticks(0, 0, 0);
  private long busyNanos;

  SharedCoreLoad(CpuList cores) {
    this.cores = cores;
  }

  @Override
  public long getAsLong() {
    try (BufferedReader stat = Files.newBufferedReader(STAT)) {
      return busyNanosBy(stat);
    } catch (IOException | NumberFormatException e) {
      return busyNanos;
    }
  }

  /** Parses Linux's {@code /proc/stat}, and adds what has passed since the last call. */
  long busyNanosBy(BufferedReader stat) throws IOException {
    Ticks now = ticksIn(stat);
    long busy = now.busy - before.busy;
    long granted = busy + now.spare - before.spare;
    if (busy > 0 && granted > 0) {
      double share = (double) busy / granted;
      long elapsed = granted + now.stolen - before.stolen;
      busyNanos += (long) (share * elapsed * TICK_NANOS / cores.size());
    }
    before = now;
    return busyNanos;
  }

  private Ticks ticksIn(BufferedReader stat) throws IOException {
    long busy = 0;
    long spare = 0;
    long stolen = 0;
    stat.readLine();
    for (String line; (line = stat.readLine()) != null && line.startsWith("cpu"); ) {
      int core = Integer.parseInt(line, "cpu".length(), line.indexOf(' '), 10);
      if (cores.cores().contains(core)) {
        // The columns are user, nice, system, idle, disk wait, interrupt, soft interrupt and
        // stolen.
        String[] row = line.split(" ", -1);
        busy += sum(row, 1, 2, 3, 6, 7);
        spare += sum(row, 4, 5);
        stolen += sum(row, 8);
      }
    }
    return new Ticks(busy, spare, stolen);
  }

  private static long sum(String[] row, int... columns) {
    long ticks = 0;
    for (int column : columns) {
      ticks += Long.parseLong(row[column]);
    }
    return ticks;
  }
}
