package tessera.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures for how long the processors that this server may use have been busy, on average. */
final class ProcessorTime {
  private static final Path STAT = Path.of("/proc/stat");
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The columns of user, nice, system, interrupt, soft interrupt and stolen time. */
  private static final int[] BUSY_COLUMNS = {1, 2, 3, 6, 7, 8};

  private ProcessorTime() {}

  /**
   * Returns the best measure for this machine. A process is not charged for the interrupts that
   * deliver its packets, so a machine with one core is measured as a whole. A larger machine may
   * have other tenants, so there only this process counts.
   */
  static LongSupplier ofThisServer() {
    int processors = Runtime.getRuntime().availableProcessors();
    if (processors == 1 && machineNanos() > 0) {
      return new LongSupplier() {
        private long latestNanos;

        @Override
        public long getAsLong() {
          latestNanos = Math.max(latestNanos, machineNanos());
          return latestNanos;
        }
      };
    }
    return ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
        ? () -> system.getProcessCpuTime() / processors
        : () -> 0;
  }

  private static long machineNanos() {
    try (BufferedReader stat = Files.newBufferedReader(STAT)) {
      return busyNanosOfOnlyCore(stat);
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  /** Parses Linux's {@code /proc/stat}, and returns 0 unless it lists exactly one core. */
  static long busyNanosOfOnlyCore(BufferedReader stat) throws IOException {
    String[] total = String.valueOf(stat.readLine()).split(" +", -1);
    stat.readLine();
    if (total.length <= 8 || String.valueOf(stat.readLine()).startsWith("cpu")) {
      return 0;
    }
    long ticks = 0;
    for (int column : BUSY_COLUMNS) {
      ticks += Long.parseLong(total[column]);
    }
    return ticks * TICK_NANOS;
  }
}
