package tessera.server.gateway.http;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.OperatingSystemMXBean;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Comparator;
import java.util.Objects;
import tessera.base.Metrics;

/** Writes the service's and the JVM's metrics in Prometheus's text format. */
final class PrometheusFormat {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private PrometheusFormat() {}

  /** Must be called on the service's thread. */
  static String service(Metrics metrics) {
    var text = new StringBuilder();
    for (Metrics.Metric metric : metrics.all()) {
      append(text, "tessera_" + metric.name(), metric.help(), metric.value().getAsLong());
    }
    return text.toString();
  }

  /**
   * Must not be called on the service's thread: the first call loads the JVM's management classes,
   * which is slow.
   */
  static String process() {
    var text = new StringBuilder();
    append(
        text,
        "tessera_live_bytes",
        "Heap in use after the latest collection, plus off-heap buffers.",
        heapAfterCollection() + offHeap());
    append(
        text,
        "process_cpu_seconds_total",
        "User and system CPU time.",
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime() / 1e9);
    append(
        text,
        "process_start_time_seconds",
        "When the process started, in Unix time.",
        ManagementFactory.getRuntimeMXBean().getStartTime() / 1000);
    return text.toString();
  }

  private static void append(StringBuilder text, String name, String help, Number value) {
    text.append("# HELP ").append(name).append(' ').append(help).append('\n');
    text.append("# TYPE ").append(name).append(name.endsWith("_total") ? " counter\n" : " gauge\n");
    text.append(name).append(' ').append(value).append('\n');
  }

  private static long heapAfterCollection() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .filter(collection -> heapAfter(collection) > 0) // ZGC's pauses report no usage.
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .map(PrometheusFormat::heapAfter)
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
