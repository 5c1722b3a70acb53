package tessera.server.cli.dev;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One server of a {@link DevCluster}, across all restarts of its process. */
public final class DevServer {
  static final String JAVA_OPTIONS = "TESSERA_JAVA_OPTS";

  private final String name;
  private final int port;
  private final Path data;
  private final Path log;
  private final List<String> command;
  private final String javaOptions;
  private final Consumer<DevServer> onExit;
  private Process process;
  private boolean paused;

  /** Starts the server's process. */
  DevServer(
      String name,
      int port,
      Path data,
      List<String> command,
      String javaOptions,
      Consumer<DevServer> onExit)
      throws IOException {
    this.name = name;
    this.port = port;
    this.data = data;
    this.log = data.resolveSibling(name + ".log");
    this.command = command;
    this.javaOptions = javaOptions;
    this.onExit = onExit;
    Files.deleteIfExists(log);
    this.process = launch();
  }

  String name() {
    return name;
  }

  int port() {
    return port;
  }

  public String url() {
    return "http://" + DevCluster.HOST + ":" + port;
  }

  Path data() {
    return data;
  }

  Path log() {
    return log;
  }

  public synchronized Process process() {
    return process;
  }

  synchronized String state() {
    return !process.isAlive() ? "killed" : paused ? "paused" : "running";
  }

  String restartLine() {
    return command.stream().map(DevServer::quoted).collect(Collectors.joining(" "));
  }

  /** Sends SIGKILL, which loses no data and also stops a paused server. */
  public synchronized void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
    paused = false;
  }

  public synchronized void restart() throws IOException, InterruptedException {
    kill();
    process = launch();
  }

  /** Restarts the server with an empty disk. */
  synchronized void wipe() throws IOException, InterruptedException {
    kill();
    if (Files.exists(data)) {
      try (Stream<Path> files = Files.walk(data)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
    process = launch();
  }

  public synchronized void setPaused(boolean pause) throws IOException, InterruptedException {
    if (process.isAlive()) {
      String kill = "kill -" + (pause ? "STOP " : "CONT ") + process.pid();
      new ProcessBuilder("sh", "-c", kill).start().waitFor();
      paused = pause;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private Process launch() throws IOException {
    var builder = new ProcessBuilder(command);
    builder.environment().put(JAVA_OPTIONS, javaOptions);
    Process started =
        builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile())).start();
    started.onExit().thenRun(() -> onExit.accept(this));
    return started;
  }

  private static String quoted(String word) {
    return word.matches("[\\w./:,=-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
