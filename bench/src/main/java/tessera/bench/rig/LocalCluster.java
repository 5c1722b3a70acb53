package tessera.bench.rig;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Server processes on this machine, in a fresh folder. They end with this process, however it ends.
 */
public final class LocalCluster implements AutoCloseable {
  private static final int SEEDS = 3;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Path home;
  private final Path logs;
  private final Path secretFile;
  private final @Nullable String javaOptions;
  private final Map<String, String> addresses = new LinkedHashMap<>();
  private final Map<String, Process> processes = new ConcurrentHashMap<>();

  /** Data goes under {@code parent} and is removed at the end; the servers' logs stay. */
  public LocalCluster(int size, String host, Path parent, Path logs, @Nullable String javaOptions)
      throws IOException {
    this.home = Files.createTempDirectory(Files.createDirectories(parent), "tessera-bench-");
    this.logs = logs;
    this.javaOptions = javaOptions;
    var secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    this.secretFile = Files.write(home.resolve("secret"), secret);
    // Below the ports that the kernel hands out, so that a killed server's is free when it returns.
    for (int port = ThreadLocalRandom.current().nextInt(10_000, 25_000);
        addresses.size() < size;
        port++) {
      if (port > 32_000) {
        throw new IOException("found no free ports on " + host);
      } else if (isFree(new InetSocketAddress(host, port))) {
        addresses.put("s" + (addresses.size() + 1), host + ":" + port);
      }
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Starts the servers, founds the cluster, and returns an admin's token once all are ready. */
  public String found() throws IOException, InterruptedException {
    String token = Launcher.adminToken(secretFile);
    for (String name : addresses.keySet()) {
      start(name);
    }
    Launcher.output(
        Launcher.command("init", "--url=" + urls().get(0), "--secret-file=" + secretFile));
    var admin = new Admin(token);
    Instant deadline = Instant.now().plus(PATIENCE);
    for (URI url : urls()) {
      while (admin.get(url, "/readyz").join().isEmpty()) {
        if (Instant.now().isAfter(deadline) || !stopped().isEmpty()) {
          throw new IOException(url + " did not get ready; see the logs in " + logs);
        }
        Thread.sleep(100);
      }
    }
    return token;
  }

  public List<URI> urls() {
    return addresses.values().stream().map(address -> URI.create("http://" + address)).toList();
  }

  public Path home() {
    return home;
  }

  public void start(String name) throws IOException {
    ProcessBuilder command =
        Launcher.command(
            "server",
            "--name=" + name,
            "--listen=" + addresses.get(name),
            "--data=" + home.resolve(name),
            "--seeds=" + addresses.values().stream().limit(SEEDS).collect(Collectors.joining(",")),
            "--secret-file=" + secretFile,
            "--exit-with=" + ProcessHandle.current().pid());
    if (javaOptions != null) {
      command.environment().put("TESSERA_JAVA_OPTS", javaOptions);
    }
    var log = ProcessBuilder.Redirect.appendTo(logs.resolve(name + ".log").toFile());
    processes.put(name, command.redirectErrorStream(true).redirectOutput(log).start());
  }

  public void kill(String name) {
    requireNonNull(processes.remove(name)).destroyForcibly().onExit().join();
  }

  public void signal(String name, String signal) throws IOException, InterruptedException {
    long pid = requireNonNull(processes.get(name)).pid();
    Launcher.output(new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid));
  }

  /** The servers that have ended without being killed. */
  public List<String> stopped() {
    return processes.entrySet().stream()
        .filter(server -> !server.getValue().isAlive())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The most that any server has had resident so far, or 0 where there is no {@code /proc}. */
  public long peakResidentBytes() {
    return processes.values().stream().mapToLong(LocalCluster::peakResidentBytes).max().orElse(0);
  }

  private static long peakResidentBytes(Process process) {
    try (Stream<String> status = Files.lines(Path.of("/proc/" + process.pid() + "/status"))) {
      return status
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException | UncheckedIOException gone) {
      return 0;
    }
  }

  @Override
  public synchronized void close() {
    processes.values().forEach(Process::destroyForcibly);
    processes.values().forEach(process -> process.onExit().join());
    if (Files.exists(home)) {
      try (Stream<Path> files = Files.walk(home)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      } catch (IOException e) {
        System.err.println("Could not remove " + home + ": " + e);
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
