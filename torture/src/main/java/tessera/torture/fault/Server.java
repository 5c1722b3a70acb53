package tessera.torture.fault;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** One server process and its disk. */
final class Server {
  // In seconds, and so short that boards move unasked in the middle of other faults.
  private static final String SPREAD_AFTER = "3";
  private static final String REPLACE_AFTER = "3";

  final String name;
  final String host;
  private final List<String> command;
  private final Path data;
  private final Path backup;
  private final Path log;
  private @Nullable Process process;
  private @Nullable Process leaving;
  private boolean retired;

  Server(String name, String host, int port, String seeds, Launcher launcher, Path folder) {
    this.name = name;
    this.host = host;
    data = folder.resolve("disks").resolve(name).toAbsolutePath();
    backup = data.resolveSibling(name + ".old");
    log = folder.resolve(name + ".log");
    command =
        launcher.command(
            "server",
            "--name",
            name,
            "--listen",
            host + ":" + port,
            "--data",
            data.toString(),
            "--seeds",
            seeds,
            "--spread-after",
            SPREAD_AFTER,
            "--replace-after",
            REPLACE_AFTER);
  }

  synchronized void start() throws IOException {
    if (process == null && !retired) {
      Files.createDirectories(data);
      var builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().putIfAbsent("TESSERA_JAVA_OPTS", "-Xmx1g");
      process = builder.redirectOutput(Redirect.appendTo(log.toFile())).start();
    }
  }

  /** Sends SIGKILL and does not wait, so that several servers can die in the same instant. */
  synchronized void strike() {
    if (process != null) {
      process.destroyForcibly();
    }
  }

  synchronized void kill() {
    if (leaving != null) {
      leaving.destroyForcibly().onExit().join();
      leaving = null;
    }
    if (process != null) {
      process.destroyForcibly().onExit().join();
      process = null;
    }
  }

  synchronized void retire() {
    retired = true;
    kill();
  }

  /** The exit code, once, if the process has ended by itself. */
  synchronized OptionalInt reap() {
    if (process == null || process.isAlive()) {
      return OptionalInt.empty();
    }
    int code = process.exitValue();
    process = null;
    return OptionalInt.of(code);
  }

  synchronized void signal(String signal) throws IOException, InterruptedException {
    if (process != null && process.isAlive()) {
      Shell.run("sh", "-c", "kill -" + signal + " " + process.pid());
    }
  }

  /** Sends SIGTERM, and gives the process, whose end is then no surprise. */
  synchronized Optional<Process> terminate() {
    leaving = process;
    process = null;
    return Optional.ofNullable(leaving).filter(p -> p.toHandle().destroy());
  }

  /** Confines all its threads to these processors, given as {@code taskset} takes them. */
  synchronized void confine(String processors) throws InterruptedException {
    if (process != null) {
      Processors.confine(process.pid(), processors);
    }
  }

  // The disk is touched only while the server is dead.

  boolean hasBackup() {
    return Files.exists(backup);
  }

  void backUp() throws IOException, InterruptedException {
    copy(data, backup);
  }

  void restoreBackup() throws IOException, InterruptedException {
    copy(backup, data);
  }

  void discardBackup() throws IOException, InterruptedException {
    Shell.run("rm", "-rf", backup.toString());
  }

  void wipe() throws IOException, InterruptedException {
    Shell.run("rm", "-rf", data.toString());
  }

  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    Shell.run("rm", "-rf", to.toString());
    Shell.run("cp", "-a", from.toString(), to.toString());
  }
}
