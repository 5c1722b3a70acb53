package tessera.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Divides this machine's cores: each local server gets some, and the generator gets the rest. */
public final class CoreAllocation {
  /** With fewer, a server uses no sender thread, and is slower than an unpinned one. */
  private static final int MIN_AUTOMATIC = 3;

  /** A server has no more busy threads than this. */
  private static final int MAX_AUTOMATIC = 6;

  private static final Path STATUS = Path.of("/proc/self/status");

  private final List<String> cores;
  private final int coresEach;
  private final List<String> generatorCores;

  CoreAllocation(int servers, int coresEach) throws IOException {
    this.cores = allowedCores();
    this.coresEach = coresEach;
    this.generatorCores = cores.subList(servers * coresEach, cores.size());
  }

  /** Whether this system can pin threads. */
  public static boolean isSupported() {
    return Files.exists(STATUS);
  }

  /** Shares three quarters of the cores among the servers. It returns 0 if they are too few. */
  public static int automaticCoresEach(int cores, int servers) {
    int each = cores * 3 / 4 / Math.max(1, servers);
    return each < MIN_AUTOMATIC ? 0 : Math.min(each, MAX_AUTOMATIC);
  }

  /**
   * Starts a server on its cores, so that its JVM sizes itself for them. The option {@code --cpus}
   * is given as a variable, which the servers of an older checkout ignore.
   */
  void assign(ProcessBuilder server, int index) {
    String own = String.join(",", cores.subList(index * coresEach, (index + 1) * coresEach));
    server.command().addAll(0, List.of("taskset", "-c", own));
    server.environment().put("TESSERA_CPUS", own);
  }

  int generatorCores() {
    return generatorCores.size();
  }

  void confineGenerator() throws IOException, InterruptedException {
    taskset("-apc", generatorCores, "" + ProcessHandle.current().pid());
  }

  /** Gives each of the generator's threads of this kind a core, if one remains for the others. */
  void pinGeneratorThreads(String kind) throws IOException, InterruptedException {
    List<Path> threads = ProcessMeter.ownThreads(kind);
    if (threads.size() < generatorCores.size()) {
      List<String> rest = generatorCores.subList(threads.size(), generatorCores.size());
      taskset("-apc", rest, "" + ProcessHandle.current().pid());
      for (int i = 0; i < threads.size(); i++) {
        taskset("-pc", generatorCores.subList(i, i + 1), threads.get(i).getFileName().toString());
      }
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
