package tessera.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides this machine's cores. Each local server gets some to itself, all servers may share a few
 * more for their background threads, and the generator gets the rest.
 */
public final class CoreAllocation {
  /** With only so many cores, a server needs shared ones for all threads but its lanes. */
  private static final int BUSY_THREADS = 2;

  /** A thread may have ended by its turn. */
  private static final String PIN_EACH = "for id; do taskset -pc $0 $id 2>&1 || true; done";

  private static final Path STATUS = Path.of("/proc/self/status");

  private final List<String> cores;
  private final int coresEach;
  private final List<String> sharedCores;
  private final List<String> generatorCores;

  CoreAllocation(int servers, int coresEach, int shared) throws IOException {
    this.cores = allowedCores();
    this.coresEach = coresEach;
    this.sharedCores = cores.subList(servers * coresEach, servers * coresEach + shared);
    this.generatorCores = cores.subList(servers * coresEach + shared, cores.size());
  }

  /** Whether this system can pin threads. */
  public static boolean isSupported() {
    return Files.exists(STATUS);
  }

  /** Divides the servers' share of the cores. It returns 0 if they are too few. */
  public static int automaticCoresEach(int cores, int servers) {
    int each = serversShare(cores) / Math.max(1, servers);
    boolean areEnough = each > BUSY_THREADS || automaticSharedCores(cores, servers) > 0;
    return areEnough ? each : 0;
  }

  /** Returns what is left of that share, if it is at least half a core for each server. */
  public static int automaticSharedCores(int cores, int servers) {
    int left = serversShare(cores) - servers * BUSY_THREADS;
    return left < servers && 2 * left >= servers ? left : 0;
  }

  /** The generator takes about 36 us for an edit, and the servers 160. */
  private static int serversShare(int cores) {
    return cores * 13 / 16;
  }

  /**
   * Starts a server on its cores, so that its JVM sizes itself for them. The option {@code --cpus}
   * is given as a variable, which the servers of an older checkout ignore.
   */
  void assign(ProcessBuilder server, int index) {
    var usable = new ArrayList<>(cores.subList(index * coresEach, (index + 1) * coresEach));
    usable.addAll(sharedCores);
    server.command().addAll(0, List.of("taskset", "-c", String.join(",", usable)));
    server.environment().put("TESSERA_CPUS", String.join(",", usable));
    if (!sharedCores.isEmpty()) {
      // The server would take the shared cores for its own, and start threads for them too.
      server.environment().putIfAbsent("TESSERA_LANES", "" + coresEach);
      int gateways = (coresEach + 1) / 2;
      server.environment().putIfAbsent("TESSERA_GATEWAY_THREADS", "" + gateways);
    }
  }

  int generatorCores() {
    return generatorCores.size();
  }

  void confineGenerator() throws IOException, InterruptedException {
    taskset("-apc", generatorCores, "" + ProcessHandle.current().pid());
  }

  /**
   * Gives each of the generator's threads of this kind a core, if one remains for the others. They
   * may be at work, so they never share a core meanwhile.
   */
  void pinGeneratorThreads(String kind) throws IOException, InterruptedException {
    List<Path> threads = ProcessMeter.ownThreads(kind);
    if (threads.size() < generatorCores.size()) {
      for (int i = 0; i < threads.size(); i++) {
        taskset("-pc", generatorCores.subList(i, i + 1), threads.get(i).getFileName().toString());
      }
      String rest = String.join(",", generatorCores.subList(threads.size(), generatorCores.size()));
      var command = new ArrayList<>(List.of("sh", "-c", PIN_EACH, rest));
      ProcessMeter.ownThreads("").stream()
          .filter(thread -> !threads.contains(thread))
          .forEach(thread -> command.add(thread.getFileName().toString()));
      Launcher.output(new ProcessBuilder(command));
    }
  }

  private static void taskset(String flags, List<String> cores, String id)
      throws IOException, InterruptedException {
    Launcher.output(new ProcessBuilder("taskset", flags, String.join(",", cores), id));
  }

  /** Returns the cores that this process may use, which need not start at the machine's first. */
  private static List<String> allowedCores() throws IOException {
    String ranges =
        Files.readString(STATUS).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
    var cores = new ArrayList<String>();
    for (String range : ranges.split(",", -1)) {
      String[] ends = range.split("-", -1);
      for (int i = Integer.parseInt(ends[0]); i <= Integer.parseInt(ends[ends.length - 1]); i++) {
        cores.add(Integer.toString(i));
      }
    }
    return cores;
  }
}
