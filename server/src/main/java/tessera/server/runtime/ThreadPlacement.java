package tessera.server.runtime;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.io.FrontFolder;
import tessera.io.ThreadPriority;

/**
 * Decides on which of a server's own cores each thread runs, and which gives way. Each lane stays
 * on one of the first cores, and the front log's writer on those. The other threads may use all
 * cores, so the kernel gives them the last ones and whatever time the lanes leave. If the last ones
 * would be too few, as when a folder comes from a larger machine, the lanes move freely too. See
 * journal/experiments/sharing-cores.md.
 */
record ThreadPlacement(CpuList cpus, int lanes) {
  private static final Pattern LANE = Pattern.compile("protocol(?:-(\\d+))?");

  /** An edit waits for these. The last two work while the JVM has stopped all others. */
  private static final Pattern URGENT =
      Pattern.compile("(protocol|gateway|log-writer|VM Thread|GC Thread).*");

  private static final Pattern BACKGROUND =
      Pattern.compile("archive|(C2 Compiler|G1 Conc|G1 Refine).*");

  boolean reservesCores() {
    return lanes <= Machine.lanesWorth(cpus.size());
  }

  CpuList otherCores() {
    return cpus.slice(lanes, cpus.size());
  }

  /** Returns the cores of the thread that the kernel knows by this name. */
  CpuList coresOf(String thread) {
    if (reservesCores() && thread.equals(FrontFolder.WRITER)) {
      // It sleeps three times in each write, and these cores are awake and give way at once. See
      // journal/experiments/writer-beside-the-lanes.md.
      return cpus.slice(0, lanes);
    }
    Matcher name = LANE.matcher(thread);
    if (!reservesCores() || !name.matches()) {
      return cpus;
    }
    int lane = name.group(1) == null ? 0 : Integer.parseInt(name.group(1));
    return cpus.slice(lane, lane + 1);
  }

  /** Returns nothing for a thread that keeps the priority that it has. */
  Optional<ThreadPriority> priorityOf(String thread) {
    if (!reservesCores()) {
      return Optional.empty();
    } else if (URGENT.matcher(thread).matches()) {
      return Optional.of(ThreadPriority.URGENT);
    }
    return Optional.of(ThreadPriority.BACKGROUND)
        .filter(it -> BACKGROUND.matcher(thread).matches());
  }
}
