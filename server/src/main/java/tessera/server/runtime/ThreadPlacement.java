package tessera.server.runtime;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides on which of a server's own cores each thread runs. Each lane has one of the first cores
 * to itself, and the other threads share the rest. If that would leave them too few, as when a
 * folder comes from a larger machine, all threads share all cores.
 */
record ThreadPlacement(CpuList cpus, int lanes) {
  private static final Pattern LANE = Pattern.compile("protocol(?:-(\\d+))?");

  /** These work only while the JVM has stopped all others, so they may use every core. */
  private static final Pattern STOPS_THE_WORLD = Pattern.compile("VM Thread|GC Thread#\\d+");

  boolean reservesCores() {
    return lanes <= Machine.lanesWorth(cpus.size());
  }

  CpuList otherCores() {
    return cpus.slice(lanes, cpus.size());
  }

  /** Returns the cores of the thread that the kernel knows by this name. */
  CpuList coresOf(String thread) {
    if (!reservesCores() || STOPS_THE_WORLD.matcher(thread).matches()) {
      return cpus;
    }
    Matcher name = LANE.matcher(thread);
    if (!name.matches()) {
      return otherCores();
    }
    int lane = name.group(1) == null ? 0 : Integer.parseInt(name.group(1));
    return cpus.slice(lane, lane + 1);
  }
}
