package tessera.server.metrics;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads the JVM's metrics. The first call loads the management classes, which is slow. */
final class ProcessMetrics {
  private ProcessMetrics() {}

  static List<MetricSnapshot> read() {
    return List.of(
        Snapshots.of(
            "tessera_live_bytes",
            "Heap in use after the latest collection, plus off-heap buffers.",
            (double) (heapAfterCollection() + offHeap())),
        Snapshots.of(
            "tessera_collector_pauses_total",
            "Pauses of the garbage collector, in which the whole server stands still.",
            (double)
                pausingCollectors().mapToLong(it -> Math.max(0, it.getCollectionCount())).sum()),
        Snapshots.of(
            "tessera_collector_pause_seconds_total",
            "The time that those pauses have taken.",
            pausingCollectors().mapToLong(it -> Math.max(0, it.getCollectionTime())).sum() / 1e3),
        Snapshots.of(
            "process_cpu_seconds_total",
            "User and system CPU time.",
            Math.max(
                0,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
                    / 1e9)),
        Snapshots.of(
            "process_start_time_seconds",
            "When the process started, in Unix time.",
            ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3));
  }

  /** ZGC and Shenandoah also report their concurrent cycles, which stop nothing. */
  private static Stream<GarbageCollectorMXBean> pausingCollectors() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .filter(collector -> !collector.getName().endsWith("Cycles"));
  }

  private static long heapAfterCollection() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .filter(collection -> heapAfter(collection) > 0) // ZGC's pauses report no usage.
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .map(ProcessMetrics::heapAfter)
        .orElseGet(() -> ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed());
  }

  private static long heapAfter(GcInfo collection) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .map(MemoryPoolMXBean::getName)
        .map(collection.getMemoryUsageAfterGc()::get)
        .filter(Objects::nonNull)
        .mapToLong(usage -> usage.getUsed())
        .sum();
  }

  /** On some JDKs Netty's buffers are among the JVM's too. Counting twice errs on the safe side. */
  private static long offHeap() {
    long bytes =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
    return ByteBufAllocator.DEFAULT instanceof ByteBufAllocatorMetricProvider netty
        ? bytes + netty.metric().usedDirectMemory()
        : bytes;
  }
}
