package tessera.torture.fault;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tessera.torture.load.Target;

/** A cluster of server processes on this machine, each with its own loopback address. */
public final class Cluster implements AutoCloseable {
  private static final int SEEDS = 3;

  /** Below the ephemeral ports, so that a killed server's port is still free when it restarts. */
  private static final int FIRST_PORT = 20_000;

  private static final int PORTS = 10_000;

  /**
   * The delay before rebalancing and replacement is so short that boards move during other faults.
   */
  private static final int MOVE_SOON_SECONDS = 3;

  private static final int MOVE_NEVER_SECONDS = 86_400;

  /** An experiment's disks are in {@code experiments/NAME/disks}. */
  private static final int EXPERIMENT_DEPTH = 3;

  final List<Server> servers = new ArrayList<>();
  final int port;
  final Launcher launcher;
  final Path folder;
  private final String subnet;

  /** Configures servers at {@code subnet}.1 and up, and one to join later. Port 0 means any. */
  public Cluster(Path script, Path folder, String subnet, int wantedPort, int size)
      throws IOException {
    this(script, folder, subnet, wantedPort, size, MOVE_SOON_SECONDS);
  }

  private Cluster(
      Path script, Path folder, String subnet, int wantedPort, int size, int moveAfterSeconds)
      throws IOException {
    if (size < SEEDS || size > 253 || !subnet.matches("127\\.\\d+\\.\\d+")) {
      throw new IllegalArgumentException("--servers must be 3 to 253, and --subnet like 127.0.8");
    }
    this.folder = folder;
    this.subnet = subnet;
    var random = new SecureRandom();
    Files.createDirectories(folder);
    launcher = new Launcher(script, Files.writeString(folder.resolve("secret"), newSecret()));
    var hosts = IntStream.rangeClosed(1, size + 1).mapToObj(i -> subnet + "." + i).toList();
    port =
        (wantedPort > 0
                ? IntStream.of(wantedPort)
                : random.ints(100, FIRST_PORT, FIRST_PORT + PORTS))
            .filter(candidate -> hosts.stream().allMatch(host -> isFree(host, candidate)))
            .findFirst()
            .orElseThrow(() -> new IOException("cannot listen on " + hosts));
    String seeds =
        hosts.stream().limit(SEEDS).map(host -> host + ":" + port).collect(Collectors.joining(","));
    for (String host : hosts) {
      servers.add(
          new Server(
              "s" + (servers.size() + 1), host, port, seeds, launcher, folder, moveAfterSeconds));
    }
  }

  static String newSecret() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return HexFormat.of().formatHex(secret);
  }

  /** Configures a cluster of the minimum size, at the same addresses and another port. */
  Cluster another(Path elsewhere) throws IOException {
    return new Cluster(launcher.script(), elsewhere, subnet, 0, SEEDS);
  }

  /** Configures a cluster at the same addresses and another port, with no automatic moves. */
  Cluster another(Path elsewhere, int size) throws IOException {
    var cluster = new Cluster(launcher.script(), elsewhere, subnet, 0, size, MOVE_NEVER_SECONDS);
    cluster.servers.forEach(server -> server.setOption("--stand-in-after", MOVE_NEVER_SECONDS));
    return cluster;
  }

  private static boolean isFree(String host, int port) {
    try (var tcp = new ServerSocket();
        var udp = new DatagramSocket(new InetSocketAddress(host, port))) {
      tcp.bind(udp.getLocalSocketAddress());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  public Map<String, URI> urls() {
    var urls = new LinkedHashMap<String, URI>();
    servers.forEach(
        server -> urls.put(server.name, URI.create("http://" + server.host + ":" + port)));
    return urls;
  }

  Server newcomer() {
    return servers.get(servers.size() - 1);
  }

  /** Starts all servers except the one that joins later, and founds the cluster. */
  public Target start() throws IOException, InterruptedException {
    startFounders();
    var target = new Target(urls(), launcher.tokens());
    launcher.run("init", "--url", urls().values().iterator().next().toString());
    return target;
  }

  void startFounders() throws IOException {
    for (var server : servers.subList(0, servers.size() - 1)) {
      server.start();
    }
  }

  /** Deletes the servers' data, after a run that found nothing to investigate. */
  public void discardDisks() throws IOException, InterruptedException {
    List<Path> disks;
    try (var paths = Files.walk(folder, EXPERIMENT_DEPTH)) {
      disks = paths.filter(path -> path.endsWith("disks")).toList();
    }
    for (var path : disks) {
      Shell.run("rm", "-rf", path.toString());
    }
  }

  @Override
  public void close() {
    servers.forEach(Server::retire);
  }
}
