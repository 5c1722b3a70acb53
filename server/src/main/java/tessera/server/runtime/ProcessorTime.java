package tessera.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Measures for how long the processors that this server may use have been busy, on average. */
final class ProcessorTime {
  private static final Path STAT = Path.of("/proc/stat");
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The columns of user, nice, system, interrupt, soft interrupt and stolen time. */
  static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7, 8);

  private static final List<Integer> STOLEN_COLUMNS = List.of(8);

  /** Finds one time in {@code /proc/stat}. */
  private interface Figure {
    long in(BufferedReader stat) throws IOException;
  }

  private ProcessorTime() {}

  /**
   * Returns the best measure for this machine. A process is not charged for the interrupts that
   * deliver its packets, so a machine with one core is measured as a whole. A larger machine may
   * have other tenants, so there only this process counts.
   */
  static LongSupplier ofThisServer() {
    int processors = Runtime.getRuntime().availableProcessors();
    if (processors == 1 && machineNanos(BUSY_COLUMNS) > 0) {
      return machineCounter(BUSY_COLUMNS);
    }
    return ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
        ? () -> system.getProcessCpuTime() / processors
        : () -> 0;
  }

  /** Returns the time that a hypervisor has withheld from a machine with one core, or else 0. */
  static LongSupplier stolen() {
    return machineNanos(BUSY_COLUMNS) > 0 ? machineCounter(STOLEN_COLUMNS) : () -> 0;
  }

  private static LongSupplier machineCounter(List<Integer> columns) {
    return counter(stat -> nanosOfOnlyCore(stat, columns));
  }

  private static LongSupplier counter(Figure figure) {
    var latestNanos = new AtomicLong();
    return () -> latestNanos.accumulateAndGet(read(figure), Math::max);
  }

  private static long machineNanos(List<Integer> columns) {
    return read(stat -> nanosOfOnlyCore(stat, columns));
  }

  private static long read(Figure figure) {
    try (BufferedReader stat = Files.newBufferedReader(STAT)) {
      return figure.in(stat);
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  /** Parses Linux's {@code /proc/stat}, and returns 0 unless it lists exactly one core. */
  static long nanosOfOnlyCore(BufferedReader stat, List<Integer> columns) throws IOException {
    String[] total = String.valueOf(stat.readLine()).split(" +", -1);
    stat.readLine();
    if (total.length <= 8 || String.valueOf(stat.readLine()).startsWith("cpu")) {
      return 0;
    }
    return nanosIn(total, columns);
  }

  private static long nanosIn(String[] row, List<Integer> columns) {
    long ticks = 0;
    for (int column : columns) {
      ticks += Long.parseLong(row[column]);
    }
    return ticks * TICK_NANOS;
  }
}
