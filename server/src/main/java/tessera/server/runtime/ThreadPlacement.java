package tessera.server.runtime;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides on which of a server's own cores each thread runs. The protocol thread has the first core
 * to itself. Each gateway thread gets one too, as long as a core remains for all the others.
 *
 * <p>Every edit waits for the log's writer. It shares the first gateway thread's core, because that
 * thread runs in short bursts, whereas the compiler and the collector keep a core for milliseconds.
 */
record ThreadPlacement(CpuList cpus, int lanes, int gatewayThreads) {
  private static final Pattern GATEWAY = Pattern.compile("gateway-\\d+-(\\d+)");

  /** These work only while the JVM has stopped all others, so they may use every core. */
  private static final Pattern STOPS_THE_WORLD = Pattern.compile("VM Thread|GC Thread#\\d+");

  static boolean reservesCores(CpuList cpus, int lanes) {
    return lanes == 1 && cpus.size() > 1;
  }

  /** Returns the cores of the thread that the kernel knows by this name. */
  CpuList coresOf(String thread) {
    if (!reservesCores(cpus, lanes) || STOPS_THE_WORLD.matcher(thread).matches()) {
      return cpus;
    }
    int exclusive = Math.min(1 + gatewayThreads, cpus.size() - 1);
    Matcher gateway = GATEWAY.matcher(thread);
    int own =
        switch (thread) {
          case "protocol" -> 0;
          case "log-writer" -> 1;
          default -> gateway.matches() ? Integer.parseInt(gateway.group(1)) : exclusive;
        };
    return own < exclusive ? cpus.slice(own, own + 1) : cpus.slice(exclusive, cpus.size());
  }
}
