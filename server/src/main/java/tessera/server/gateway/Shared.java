package tessera.server.gateway;

import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import tessera.base.Metrics;

/** The limits and counts that all of a gateway's connections share. */
final class Shared {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Requests that the service has yet to answer. Without room, new ones are refused. */
  final Budget inFlight = new Budget(32 << 20, Math.min(512 << 20, HEAP_BYTES / 8));

  /** Answers and events that clients have yet to read. Without room, a connection is closed. */
  final Budget unsent = new Budget(64 << 20, Math.min(1 << 30, HEAP_BYTES / 4));

  final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  final Farewell farewell = new Farewell(channels);
  final AtomicInteger connections = new AtomicInteger();
  final LongAdder overloads = new LongAdder();
  final LongAdder slowReaders = new LongAdder();

  void report(Metrics metrics) {
    metrics.gauge("gateway_connections", "Clients' open connections.", connections::get);
    metrics.gauge(
        "gateway_in_flight_bytes", "WebSocket requests awaiting an answer.", inFlight::usedBytes);
    metrics.gauge(
        "gateway_unsent_bytes", "Answers and events not yet read by clients.", unsent::usedBytes);
    metrics.gauge(
        "gateway_overloads_total",
        "Requests and connections that the gateway had no room for.",
        overloads::sum);
    metrics.gauge(
        "gateway_slow_readers_total",
        "WebSockets closed because the client read too slowly.",
        slowReaders::sum);
  }
}
