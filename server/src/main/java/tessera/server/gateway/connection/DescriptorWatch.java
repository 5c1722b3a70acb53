package tessera.server.gateway.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients from taking the file descriptors that the server needs. It has every file of its
 * logs and its history open, so the room for connections shrinks as those grow.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners are added for their effect.
public final class DescriptorWatch {
  private static final long SPARE_FILES = 1024;

  /** Counting visits every descriptor, so it is left out while clients leave this many. */
  private static final long AMPLE_FILES = 32_768;

  private final GatewayResources resources;
  private final long limit;
  private final LongSupplier openFiles;

  DescriptorWatch(GatewayResources resources, long limit, LongSupplier openFiles) {
    this.resources = resources;
    this.limit = limit;
    this.openFiles = openFiles;
  }

  /** Counts now, and once a second until the listener closes. */
  public static void start(GatewayResources resources, Channel listener) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        && unix.getMaxFileDescriptorCount() > 0) {
      var watch =
          new DescriptorWatch(resources, unix.getMaxFileDescriptorCount(), () -> count(unix));
      watch.recount();
      var task = GlobalEventExecutor.INSTANCE.scheduleWithFixedDelay(watch::recount, 1, 1, SECONDS);
      listener.closeFuture().addListener(closed -> task.cancel(false));
    }
  }

  private static long count(UnixOperatingSystemMXBean unix) {
    try {
      return unix.getOpenFileDescriptorCount();
    } catch (InternalError noneLeftToCountWith) {
      return unix.getMaxFileDescriptorCount();
    }
  }

  /** Connections are closed only once half of the spare descriptors are in use. */
  void recount() {
    long connections = resources.connections.get();
    long open = limit - connections > AMPLE_FILES ? connections : openFiles.getAsLong();
    connections = Math.max(connections, resources.connections.get());
    long left = limit - Math.max(0, open - connections);
    long spare = Math.min(SPARE_FILES, left / 2);
    resources.setFilesForClients(left - spare);
    long excess = resources.connections.get() - (left - spare);
    if (excess > spare / 2) {
      LoggerFactory.getLogger("Gateway")
          .warn("Closing {} connections, because only {} files may be open", excess, limit);
      resources.channels.stream().limit(excess).toList().forEach(Channel::close);
    }
  }
}
