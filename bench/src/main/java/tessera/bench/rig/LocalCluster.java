package tessera.bench.rig;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs server processes on this machine, in a new folder. They stop when this process ends, however
 * it ends.
 */
public final class LocalCluster implements AutoCloseable {
  public static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final int SEEDS = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /**
   * The cluster's settings.
   *
   * @param mostServers the size after any servers have been added
   * @param zoneRoundTrip the distance between any two zones; the generator is in the first
   * @param data the folder that holds the servers' data until the end of the run
   * @param logs the folder for their logs, which are kept
   * @param coresEach how many cores each server is pinned to, or 0 to let them share all
   * @param sharedCores how many more cores pinned servers share for their background threads
   */
  public record Settings(
      int size,
      int mostServers,
      int zones,
      Duration zoneRoundTrip,
      String host,
      Path data,
      Path logs,
      Launcher launcher,
      String javaOptions,
      int coresEach,
      int sharedCores) {}

  private final Settings settings;
  private final Path home;
  private final Path secretFile;
  private final @Nullable CoreAllocation allocation;
  private final @Nullable ZoneRelay relay;

  /**
   * The servers' addresses, sorted by server number, which is the order in which they were first
   * started.
   */
  private final Map<String, String> addresses =
      new ConcurrentSkipListMap<>(
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  /** Where the servers listen that are reached through the relay. */
  private final Map<String, String> relayed = new ConcurrentHashMap<>();

  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final Map<String, InjectedFault> disks = new ConcurrentHashMap<>();
  private final List<InjectedFault> stalls = new CopyOnWriteArrayList<>();
  private String token = "";

  /**
   * Ports are below the kernel's ephemeral range, so that a killed server's port is still free when
   * it restarts.
   */
  private int nextPort = ThreadLocalRandom.current().nextInt(10_000, 14_000);

  public LocalCluster(Settings settings) throws IOException {
    this.settings = settings;
    this.allocation =
        settings.coresEach > 0
            ? new CoreAllocation(settings.mostServers, settings.coresEach, settings.sharedCores)
            : null;
    this.relay = settings.zoneRoundTrip.isZero() ? null : new ZoneRelay(settings.zoneRoundTrip);
    this.home =
        Files.createTempDirectory(Files.createDirectories(settings.data), "tessera-bench-")
            .toAbsolutePath();
    var secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    this.secretFile = Files.write(home.resolve("secret"), secret);
    for (int i = 0; i < settings.size; i++) {
      nameAnother();
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  private String nameAnother() throws IOException {
    String name = "s" + (addresses.size() + 1);
    InetSocketAddress advertised = freeAddress();
    addresses.put(name, settings.host + ":" + advertised.getPort());
    if (relay != null) {
      InetSocketAddress own = freeAddress();
      relayed.put(name, settings.host + ":" + own.getPort());
      relay.add(advertised, own, zoneOf(name));
    }
    return name;
  }

  private int zoneOf(String name) {
    return names().indexOf(name) % settings.zones;
  }

  private InetSocketAddress freeAddress() throws IOException {
    while (!isFree(new InetSocketAddress(settings.host, nextPort))) {
      if (++nextPort > 32_000) {
        throw new IOException("found no free ports on " + settings.host);
      }
    }
    return new InetSocketAddress(settings.host, nextPort++);
  }

  /** Runs {@code tessera prepare}. An old checkout lacks that command, and is measured as it is. */
  public void prepare() throws IOException, InterruptedException {
    if (settings.launcher.command("prepare").inheritIO().start().waitFor() != 0) {
      System.err.println("The servers are not prepared, and may be slower for it");
    }
  }

  /** Starts the servers, founds the cluster, and returns an admin's token once all are ready. */
  public String found() throws IOException, InterruptedException {
    for (String name : addresses.keySet()) {
      start(name);
    }
    token = settings.launcher.adminToken(secretFile);
    operate("init");
    awaitReady();
    if (allocation != null) {
      allocation.confineGenerator();
    }
    return token;
  }

  /** Returns how many cores the generator may use. */
  public int generatorCores() {
    return allocation == null ? CORES : allocation.generatorCores();
  }

  /** Pins the generator's threads of this kind, if the servers have cores of their own. */
  public void pinGeneratorThreads(String kind) throws IOException, InterruptedException {
    if (allocation != null) {
      allocation.pinGeneratorThreads(kind);
    }
  }

  public String tokenOf(String subject) throws IOException, InterruptedException {
    return settings.launcher.adminToken(secretFile, subject);
  }

  /** Runs an operator's command, and returns what it printed. */
  public String operate(String... words) throws IOException, InterruptedException {
    ProcessBuilder command = settings.launcher.command(words);
    command.command().addAll(List.of("--url=" + urls().get(0), "--secret-file=" + secretFile));
    return Launcher.output(command);
  }

  public void addOnePerZone() throws IOException {
    for (int zone = 0; zone < settings.zones; zone++) {
      start(nameAnother());
    }
  }

  /** Drains the last few of the first servers, all at once, and returns when they are empty. */
  public void drainOnePerZone() throws IOException, InterruptedException {
    List<String> leavers = names().subList(settings.size - settings.zones, settings.size);
    for (String leaver : leavers) {
      operate("server", "drain", leaver, "--detach");
    }
    for (String leaver : leavers) {
      operate("server", "drain", leaver);
    }
  }

  public void restartAll() throws IOException, InterruptedException {
    names().forEach(this::kill);
    for (String name : names()) {
      start(name);
    }
    awaitReady();
  }

  /** Restarts a server as an operator would: it sends SIGTERM, starts it, and waits for /readyz. */
  public void restartInOrder(String name) throws IOException, InterruptedException {
    stopInOrder(name);
    start(name);
    awaitReady();
  }

  public void stopInOrder(String name) throws IOException, InterruptedException {
    Process process = requireNonNull(processes.remove(name));
    process.destroy();
    if (process.waitFor() != 0) {
      throw new IOException(name + " did not stop in order; see the logs in " + logs());
    }
  }

  private void awaitReady() throws IOException, InterruptedException {
    var admin = new Admin(token);
    Instant deadline = Instant.now().plus(PATIENCE);
    for (URI url : urls()) {
      while (admin.get(url, "/readyz").join().isEmpty()) {
        if (Instant.now().isAfter(deadline) || !stopped().isEmpty()) {
          throw new IOException(url + " did not get ready; see the logs in " + logs());
        }
        Thread.sleep(100);
      }
    }
  }

  public List<String> names() {
    return List.copyOf(addresses.keySet());
  }

  public List<String> namesInZoneOf(String name) {
    return names().stream().filter(other -> zoneOf(other) == zoneOf(name)).toList();
  }

  public List<URI> urls() {
    return names().stream().map(this::url).toList();
  }

  public URI url(String name) {
    return URI.create("http://" + addresses.get(name));
  }

  public long pid(String name) {
    return requireNonNull(processes.get(name), name).pid();
  }

  List<Long> pids() {
    return processes.values().stream().map(Process::pid).toList();
  }

  public Path logs() {
    return settings.logs;
  }

  public Path home() {
    return home;
  }

  public void start(String name) throws IOException {
    ProcessBuilder command =
        settings.launcher.command(
            "server",
            "--name=" + name,
            "--listen=" + relayed.getOrDefault(name, addresses.get(name)),
            "--advertise=" + addresses.get(name),
            "--data=" + (disks.containsKey(name) ? diskOf(name) : home).resolve(name),
            "--seeds=" + addresses.values().stream().limit(SEEDS).collect(Collectors.joining(",")),
            "--secret-file=" + secretFile,
            "--exit-with=" + ProcessHandle.current().pid());
    if (!InetAddress.getByName(settings.host).isLoopbackAddress()) {
      command.command().add("--allow-plaintext");
    }
    if (settings.zones > 1) {
      command.command().add("--zone=z" + (1 + zoneOf(name)));
    }
    if (allocation != null) {
      allocation.assign(command, names().indexOf(name));
    }
    // Log asynchronously, or a slow disk would lengthen the pauses being recorded.
    String pauses =
        "-Xlog:async -Xlog:safepoint:file=%s-%%p%s:timemillis:filecount=0 "
            .formatted(logs().resolve(name), ProcessMeter.PAUSES_SUFFIX);
    command.environment().put("TESSERA_JAVA_OPTS", pauses + settings.javaOptions);
    var log = ProcessBuilder.Redirect.appendTo(logs().resolve(name + ".log").toFile());
    processes.put(name, command.redirectErrorStream(true).redirectOutput(log).start());
  }

  public void kill(String name) {
    requireNonNull(processes.remove(name)).destroyForcibly().onExit().join();
  }

  /** Deletes a server's data. The server must be down. */
  public void wipe(String name) throws IOException {
    delete(home.resolve(name));
  }

  /**
   * Gives a server its own file system, so that its disk can be stalled. Call it before the server
   * first starts.
   */
  public void giveOwnDisk(String name) throws IOException {
    disks.put(name, FaultInjector.mount(diskOf(name)));
  }

  public InjectedFault stallDisk(String name) throws IOException {
    InjectedFault stall = FaultInjector.freeze(diskOf(name));
    stalls.add(stall);
    return stall;
  }

  private Path diskOf(String name) {
    return home.resolve(name + "-disk");
  }

  /** Runs {@code jcmd} on a server. */
  public void command(String name, String... words) throws IOException, InterruptedException {
    var jcmd = new ProcessBuilder(System.getProperty("java.home") + "/bin/jcmd", "" + pid(name));
    jcmd.command().addAll(List.of(words));
    Launcher.output(jcmd);
  }

  /** The servers that have ended without being killed. */
  public List<String> stopped() {
    return processes.entrySet().stream()
        .filter(server -> !server.getValue().isAlive())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public synchronized void close() {
    try {
      // A process that waits for a frozen disk can't even be killed.
      for (InjectedFault stall : stalls) {
        stall.close();
      }
      processes.values().forEach(Process::destroyForcibly);
      processes.values().forEach(process -> process.onExit().join());
      for (InjectedFault disk : disks.values()) {
        disk.close();
      }
      delete(home);
    } catch (IOException e) {
      System.err.println("Could not remove " + home + ": " + e);
    }
  }

  private static void delete(Path dir) throws IOException {
    if (Files.exists(dir)) {
      try (Stream<Path> files = Files.walk(dir)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private static boolean isFree(InetSocketAddress address) {
    try (var tcp = new ServerSocket();
        var udp = new DatagramSocket(null)) {
      tcp.bind(address);
      udp.bind(address);
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
