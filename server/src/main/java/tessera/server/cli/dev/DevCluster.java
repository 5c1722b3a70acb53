package tessera.server.cli.dev;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.server.auth.Secret;
import tessera.server.cli.AdminClient;
import tessera.server.cli.DevPartition;
import tessera.server.cli.SecretFile;
import tessera.server.runtime.StartupException;

/** Server processes on this machine, with their secret, ports and data in one folder. */
public final class DevCluster {
  static final String HOST = "127.0.0.1";

  private static final int USUAL_PORT = 7400;
  private static final int MAX_PORT = 65_535;

  /** Set by the launcher, which alone knows the JVM and the options that a server should have. */
  private static final String LAUNCHER = System.getProperty("tessera.launcher", "./tessera");

  private final Path home;
  private final int size;
  private final Path secretFile;
  private final int firstPort;
  private final Path partitionFile;
  private final List<DevServer> servers = new CopyOnWriteArrayList<>();
  private final Set<Integer> cutOffPorts = new ConcurrentSkipListSet<>();
  private @Nullable DevServer lastWiped;
  private volatile boolean reporting;
  private volatile boolean stopping;

  DevCluster(Path home, int size, @Nullable Integer port) throws IOException {
    this.home = home;
    this.size = size;
    this.secretFile = home.resolve("secret");
    this.partitionFile = home.resolve("cut-off");
    DevPartition.write(partitionFile, cutOffPorts);
    if (!Files.exists(secretFile)) {
      var secret = new byte[Secret.MIN_BYTES];
      new SecureRandom().nextBytes(secret);
      var ownerOnly = PosixFilePermissions.fromString("rw-------");
      Files.write(
          Files.createFile(secretFile, PosixFilePermissions.asFileAttribute(ownerOnly)), secret);
    }
    Path portFile = home.resolve("port");
    String last = Files.exists(portFile) ? Files.readString(portFile).strip() : "";
    int usual = last.matches("[0-9]{1,5}") ? Integer.parseInt(last) : USUAL_PORT;
    this.firstPort = firstOfFreePorts(port != null ? port : usual);
    Files.writeString(portFile, firstPort + "\n");
  }

  /** Picks ports at random, away from those of real servers and of outgoing connections. */
  public static DevCluster throwaway(Path home, int size) throws IOException {
    return new DevCluster(home, size, ThreadLocalRandom.current().nextInt(20_000, 30_000));
  }

  public Secret secret() {
    return SecretFile.read(secretFile);
  }

  public List<DevServer> servers() {
    return servers;
  }

  int controlsPort() {
    return firstPort + size;
  }

  /** Starts all servers, with the hooks through which the page controls them. */
  void start(List<String> moreFlags) throws IOException {
    var flags = new ArrayList<>(moreFlags);
    flags.addAll(List.of("--dev-partition", partitionFile.toString()));
    flags.addAll(List.of("--dev-controls", "http://" + HOST + ":" + controlsPort()));
    while (servers.size() < size) {
      add(flags, System.getenv().getOrDefault(DevServer.JAVA_OPTIONS, ""));
    }
  }

  /**
   * Starts the next server. All are seeds, so that boards can be made while any minority is down.
   */
  public void add(List<String> moreFlags, String javaOptions) throws IOException {
    String seeds =
        IntStream.range(0, size)
            .mapToObj(i -> HOST + ":" + (firstPort + i))
            .collect(Collectors.joining(","));
    int index = servers.size();
    String name = "s" + (index + 1);
    int port = firstPort + index;
    Path data = home.resolve(name);
    List<String> command = new ArrayList<>(List.of(LAUNCHER, "server", "--name", name));
    command.addAll(List.of("--listen", HOST + ":" + port, "--data", data.toString()));
    command.addAll(List.of("--seeds", seeds, "--secret-file", secretFile.toString()));
    // This also stops a server that was restarted by hand, and works even if this process is
    // killed.
    command.addAll(List.of("--exit-with", Long.toString(ProcessHandle.current().pid())));
    command.addAll(List.of("--zone", "zone-" + "abc".charAt(index % 3)));
    command.addAll(moreFlags);
    servers.add(new DevServer(name, port, data, command, javaOptions, this::reportExit));
  }

  /** Founds the cluster if need be, and returns a client of its first server once all are ready. */
  public AdminClient found(String token, Duration patience) throws InterruptedException {
    List<AdminClient> clients =
        servers.stream()
            .map(server -> URI.create(server.url()))
            .map(url -> new AdminClient(url, token, patience, why -> requireAlive()))
            .toList();
    clients.get(0).send("POST", "/v1/init", "");
    for (AdminClient client : clients) {
      client.send("GET", "/readyz", "");
    }
    return clients.get(0);
  }

  public void requireAlive() {
    for (DevServer server : servers) {
      if (!server.process().isAlive() && !stopping) {
        throw new StartupException(server.name() + " has stopped: " + lastLine(server.log()));
      }
    }
  }

  void reportExits() {
    reporting = true;
  }

  private void reportExit(DevServer server) {
    Process process = server.process();
    if (reporting && !stopping && !process.isAlive()) {
      System.out.printf(
          "%s has stopped, with status %d. Start it again on the fleet page, or by:%n  %s%n",
          server.name(), process.exitValue(), server.restartLine());
    }
  }

  boolean isCutOff(DevServer server) {
    return cutOffPorts.contains(server.port());
  }

  /** Servers that are cut off still reach each other. */
  void setCutOff(DevServer server, boolean cutOff) throws IOException {
    if (cutOff) {
      cutOffPorts.add(server.port());
    } else {
      cutOffPorts.remove(server.port());
    }
    DevPartition.write(partitionFile, cutOffPorts);
  }

  /**
   * Wipes a server, unless another wiped server has not yet caught up; that one is then returned.
   * The guarantees assume that only a minority of disks is lost, and a demonstration should not
   * destroy its own boards.
   */
  Optional<DevServer> wipe(DevServer server) throws IOException, InterruptedException {
    if (lastWiped != null && !lastWiped.equals(server) && !isReady(lastWiped)) {
      return Optional.of(lastWiped);
    }
    lastWiped = server;
    server.wipe();
    return Optional.empty();
  }

  private static boolean isReady(DevServer server) throws InterruptedException {
    if (!server.state().equals("running")) {
      return false;
    }
    try {
      new AdminClient(URI.create(server.url()), "", Duration.ZERO, why -> {})
          .send("GET", "/readyz", "");
      return true;
    } catch (StartupException notYet) {
      return false;
    }
  }

  public void stop() {
    stopping = true;
    servers.forEach(server -> server.process().destroyForcibly());
    servers.forEach(server -> server.process().onExit().join());
  }

  private int firstOfFreePorts(int from) {
    int ports = size + 1; // The last is for the controls.
    for (int first = from; first > 0 && first + ports - 1 <= MAX_PORT; first += ports) {
      if (IntStream.range(first, first + ports).allMatch(DevCluster::isFree)) {
        return first;
      }
    }
    throw new StartupException(
        "found no " + ports + " free ports from " + from + " on; change --port");
  }

  private static boolean isFree(int port) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    try (var tcp = new ServerSocket();
        var udp = new DatagramSocket(null)) {
      tcp.bind(address);
      udp.bind(address);
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static String lastLine(Path log) {
    try (Stream<String> lines = Files.lines(log)) {
      return lines.reduce((earlier, later) -> later).orElse("its log is empty");
    } catch (IOException e) {
      return "see " + log;
    }
  }
}
