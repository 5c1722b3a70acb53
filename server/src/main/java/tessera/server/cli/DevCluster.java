package tessera.server.cli;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.server.auth.Secret;
import tessera.server.runtime.StartupException;

/** Five server processes on this machine, with their secret, ports and data in one folder. */
final class DevCluster {
  private static final int SERVERS = 5;
  private static final int USUAL_PORT = 7400;
  private static final int MAX_PORT = 65_535;
  private static final String HOST = "127.0.0.1";

  /** Set by the launcher, which alone knows the JVM and the options that a server should have. */
  private static final String LAUNCHER = System.getProperty("tessera.launcher", "./tessera");

  record Server(String name, int port, Path data, Path log, List<String> command, Process process) {
    String address() {
      return HOST + ":" + port;
    }

    String restartLine() {
      return command.stream().map(DevCluster::quoted).collect(Collectors.joining(" "));
    }
  }

  private final Path home;
  private final Path secretFile;
  private final int firstPort;
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private volatile boolean stopping;

  DevCluster(Path home, @Nullable Integer port) throws IOException {
    this.home = home;
    this.secretFile = home.resolve("secret");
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

  List<Server> servers() {
    return servers;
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
      Path log = home.resolve(name + ".log");
      List<String> command = new ArrayList<>(List.of(LAUNCHER, "server", "--name", name));
      command.addAll(List.of("--listen", HOST + ":" + (firstPort + i), "--data", data.toString()));
      command.addAll(List.of("--seeds", seeds, "--secret-file", secretFile.toString()));
      command.addAll(moreFlags);
      // Also for a server that was started again by hand, and also if this process is killed.
      command.addAll(List.of("--exit-with", Long.toString(ProcessHandle.current().pid())));
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      servers.add(new Server(name, firstPort + i, data, log, command, process));
    }
  }

  void requireAlive() {
    for (Server server : servers) {
      if (!server.process().isAlive() && !stopping) {
        throw new StartupException(server.name() + " has stopped: " + lastLine(server.log()));
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void reportExits() {
    for (Server server : servers) {
      server.process().onExit().thenRun(() -> reportExit(server));
    }
  }

  private void reportExit(Server server) {
    if (!stopping) {
      System.out.printf(
          "%s has stopped, with status %d. To start it again:%n  %s%n",
          server.name(), server.process().exitValue(), server.restartLine());
    }
  }

  /** By SIGKILL, which loses nothing, and which even a paused server obeys. */
  void stop() {
    stopping = true;
    servers.forEach(server -> server.process().destroyForcibly());
    servers.forEach(server -> server.process().onExit().join());
  }

  private static int firstOfFreePorts(int from) {
    for (int first = from; first > 0 && first + SERVERS - 1 <= MAX_PORT; first += SERVERS) {
      if (IntStream.range(first, first + SERVERS).allMatch(DevCluster::isFree)) {
        return first;
      }
    }
    throw new StartupException("found no five free ports from " + from + " on; change --port");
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

  private static String quoted(String word) {
    return word.matches("[\\w./:,=-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
