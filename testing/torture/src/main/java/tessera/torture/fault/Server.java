package tessera.torture.fault;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.torture.record.Json;
import tools.jackson.databind.JsonNode;

/** One server process and its disk. */
final class Server {
  private static final String BOOT_MARKS = "/dev/shm/tessera-";

  final String name;
  final String host;
  final Path data;
  private final List<String> command;
  private final Path backup;
  private final Path log;
  private @Nullable Process process;
  private @Nullable Process leaving;
  private @Nullable FakeClock clock;
  private String heap = "1g";
  private boolean retired;

  Server(
      String name,
      String host,
      int port,
      String seeds,
      Launcher launcher,
      Path folder,
      int moveAfterSeconds) {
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
            String.valueOf(moveAfterSeconds),
            "--replace-after",
            String.valueOf(moveAfterSeconds));
  }

  synchronized void start() throws IOException {
    if (process == null && !retired) {
      Files.createDirectories(data);
      var builder = new ProcessBuilder(command).redirectErrorStream(true);
      builder.environment().putIfAbsent("TESSERA_JAVA_OPTS", "-Xmx" + heap);
      if (clock != null) {
        builder.environment().putAll(clock.environment());
      }
      process = builder.redirectOutput(Redirect.appendTo(log.toFile())).start();
    }
  }

  /** Sends SIGKILL and does not wait, so that several servers can die in the same instant. */
  synchronized void sendKill() {
    if (process != null) {
      process.destroyForcibly();
    }
  }

  /** Kills the process, and deletes the marks that it kept in memory, as a loss of power would. */
  synchronized void cutPower() throws IOException {
    List<Path> marks = List.of();
    if (process != null && Files.exists(Path.of("/proc", String.valueOf(process.pid())))) {
      marks =
          Files.readAllLines(Path.of("/proc", String.valueOf(process.pid()), "maps")).stream()
              .filter(line -> line.contains(BOOT_MARKS))
              .map(line -> Path.of(line.substring(line.indexOf(BOOT_MARKS))))
              .toList();
    }
    kill();
    for (Path mark : marks) {
      Files.deleteIfExists(mark);
    }
  }

  synchronized void kill() {
    if (leaving != null) {
      leaving.destroyForcibly().onExit().join();
      leaving = null;
    }
    if (process != null) {
      process.destroyForcibly().onExit().join();
      if (clock != null) {
        FakeClock.cleanUpAfter(process.pid());
      }
      process = null;
    }
  }

  synchronized void retire() {
    retired = true;
    kill();
  }

  /** Returns the exit code if the process has exited unexpectedly. Each exit is reported once. */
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

  /** Whether it has ended or was resumed. Where there is no /proc, only the former is noticed. */
  synchronized boolean isNoLongerPaused() throws IOException {
    if (process == null || !process.isAlive()) {
      return true;
    }
    var status = Path.of("/proc", String.valueOf(process.pid()), "status");
    return Files.exists(status) && !Files.readString(status).contains("State:\tT");
  }

  /** Sends SIGTERM and returns the process. Its exit then does not count as a crash. */
  synchronized Optional<Process> terminate() {
    leaving = process;
    process = null;
    return Optional.ofNullable(leaving).filter(p -> p.toHandle().destroy());
  }

  /** Confines all its threads to these processors, given as {@code taskset} takes them. */
  synchronized void confine(String processors) throws InterruptedException {
    if (process != null) {
      CpuAffinity.confine(process.pid(), processors);
    }
  }

  /** From its next start, the server has a heap of this size, such as {@code 256m}. */
  synchronized void limitHeap(String size) {
    heap = size;
  }

  /** From its next start, the cluster knows it by the other's name. The record does not. */
  synchronized void takeNameOf(Server other) {
    setOption("--name", other.name);
  }

  /** From its next start, the server has this value for an option. */
  synchronized void setOption(String option, Object value) {
    if (!command.contains(option)) {
      command.addAll(List.of(option, ""));
    }
    command.set(command.indexOf(option) + 1, value.toString());
  }

  /** From its next start, the server reads a wall clock that {@link #setClock} can move. */
  synchronized void useFakeClock() throws IOException {
    clock = new FakeClock(log.resolveSibling(name + ".clock"));
  }

  synchronized void setClock(Duration offset) throws IOException {
    Objects.requireNonNull(clock, "the server has no fake clock").set(offset);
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

  /** The state of the copy of a board that the server has set aside. */
  JsonNode salvage(String board) throws IOException, InterruptedException {
    var list = List.of(command.get(0), "salvage", "--data", data.toString());
    for (String line : Shell.run("", list).lines().toList()) {
      var columns = Pattern.compile(" +").splitAsStream(line).toList();
      if (columns.size() > 1 && columns.get(1).equals(board)) {
        var print = Stream.concat(list.stream(), Stream.of("--copy", columns.get(0)));
        return Json.parse(Shell.run("", print.toList()));
      }
    }
    throw new IOException(name + " has set aside no copy of " + board);
  }

  void tearLastSector(Random random) throws IOException {
    TornWrite.damageLastSector(data, random);
  }

  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    Shell.run("rm", "-rf", to.toString());
    Shell.run("cp", "-a", from.toString(), to.toString());
  }
}
