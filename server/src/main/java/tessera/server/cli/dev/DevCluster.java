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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.server.auth.Secret;
import tessera.server.cli.AdminClient;
import tessera.server.cli.DevPartition;
import tessera.server.cli.SecretFile;
import tessera.server.runtime.StartupException;

/** Five server processes on this machine, with their secret, ports and data in one folder. */
final class DevCluster {
  static final String HOST = "127.0.0.1";

  private static final int SERVERS = 5;

  /** One for each server, and one for the controls. */
  private static final int PORTS = SERVERS + 1;

  private static final int USUAL_PORT = 7400;
  private static final int MAX_PORT = 65_535;

  /** Set by the launcher, which alone knows the JVM and the options that a server should have. */
  private static final String LAUNCHER = System.getProperty("tessera.launcher", "./tessera");

  private final Path home;
  private final Path secretFile;
  private final int firstPort;
  private final Path partitionFile;
  private final List<DevServer> servers = new CopyOnWriteArrayList<>();
  private final Set<Integer> cutOffPorts = new ConcurrentSkipListSet<>();
  private @Nullable DevServer lastWiped;
  private volatile boolean reporting;
  private volatile boolean stopping;

  DevCluster(Path home, @Nullable Integer port) throws IOException {
    this.home = home;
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

  Secret secret() {
    return SecretFile.read(secretFile);
  }

  List<DevServer> servers() {
    return servers;
  }

  int controlsPort() {
    return firstPort + SERVERS;
  }

  /** All five are seeds, so that any two may be down and boards can still be made. */
  void start(List<String> moreFlags) throws IOException {
    String seeds =
        IntStream.range(0, SERVERS)
            .mapToObj(i -> HOST + ":" + (firstPort + i))
            .collect(Collectors.joining(","));
    for (int i = 0; i < SERVERS; i++) {
      String name = "s" + (i + 1);
      Path data = home.resolve(name);

      List<String> command = new ArrayList<>(List.of(LAUNCHER, "server", "--name", name));
      command.addAll(List.of("--listen", HOST + ":" + (firstPort + i), "--data", data.toString()));
      command.addAll(List.of("--seeds", seeds, "--secret-file", secretFile.toString()));
      command.addAll(moreFlags);
      // This also stops a server that was restarted by hand, and works even if this process is
      // killed.
      command.addAll(List.of("--exit-with", Long.toString(ProcessHandle.current().pid())));
      command.addAll(List.of("--zone", "zone-" + "abc".charAt(i % 3)));
      command.addAll(List.of("--dev-partition", partitionFile.toString()));
      command.addAll(List.of("--dev-controls", "http://" + HOST + ":" + controlsPort()));
      servers.add(new DevServer(name, firstPort + i, data, command, this::reportExit));
    }
  }

  void requireAlive() {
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

  void stop() {
    stopping = true;
    servers.forEach(server -> server.process().destroyForcibly());
    servers.forEach(server -> server.process().onExit().join());
  }

  private static int firstOfFreePorts(int from) {
    for (int first = from; first > 0 && first + PORTS - 1 <= MAX_PORT; first += PORTS) {
      if (IntStream.range(first, first + PORTS).allMatch(DevCluster::isFree)) {
        return first;
      }
    }
    throw new StartupException("found no six free ports from " + from + " on; change --port");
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
