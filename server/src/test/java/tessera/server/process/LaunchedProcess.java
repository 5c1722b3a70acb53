package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tessera.server.testing.Await;

/** One run of {@code ./tessera}, as a user would start it, with its output in files. */
record LaunchedProcess(Process process, Path outFile, Path errFile) implements AutoCloseable {
  static final Path LAUNCHER = Path.of("../tessera").toAbsolutePath().normalize();

  static {
    // Builds once, and for as long as that takes, so that no test's deadline includes it.
    try {
      new ProcessBuilder(LAUNCHER.toString(), "--help").start().onExit().join();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  static LaunchedProcess in(Path dir, String... args) throws IOException {
    return of(LAUNCHER, "", dir, args);
  }

  static LaunchedProcess of(Path launcher, String javaOptions, Path dir, String... args)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(List.of(args));
    Path out = Files.createTempFile(dir, args[0], ".out");
    Path err = Files.createTempFile(dir, args[0], ".err");
    var builder = new ProcessBuilder(command).directory(dir.toFile());
    // Short-lived servers on few cores never repay the optimising compiler.
    builder
        .environment()
        .put("TESSERA_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xmx512m " + javaOptions);
    // So small a heap would get one lane, whereas most real servers have several.
    builder.environment().putIfAbsent("TESSERA_LANES", "2");
    // Otherwise the speed of the machine would decide whether a killed server is still a member.
    builder.environment().putIfAbsent("TESSERA_STAND_IN_AFTER", "300");
    builder.environment().put("XDG_STATE_HOME", dir.resolve("state").toString());
    return new LaunchedProcess(
        builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start(), out, err);
  }

  int exitCode() throws IOException, InterruptedException {
    if (!process.waitFor(Await.PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
      close();
      throw new AssertionError("still running, having said: " + out() + err());
    }
    return process.exitValue();
  }

  String out() throws IOException {
    return new String(Files.readAllBytes(outFile), UTF_8);
  }

  String err() throws IOException {
    return new String(Files.readAllBytes(errFile), UTF_8);
  }

  void signal(String name) throws IOException, InterruptedException {
    String kill = "kill -" + name + " " + process.pid();
    if (new ProcessBuilder("bash", "-c", kill).start().waitFor() != 0) {
      throw new AssertionError(kill + " failed; the process said: " + err());
    }
  }

  /** Sends SIGSTOP, which takes a moment to reach every thread, and waits until it has. */
  void pause() throws Exception {
    signal("STOP");
    Await.until("every thread has stopped", this::isStopped);
  }

  /** Linux shows each thread's state. Other systems stop a process as a whole. */
  private boolean isStopped() {
    File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try {
        if (!Files.readString(thread.toPath().resolve("status")).contains("State:\tT")) {
          return false;
        }
      } catch (IOException hasJustEnded) {
        return false;
      }
    }
    return true;
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the version of the Java that the launcher has chosen. */
  int javaVersion() throws IOException {
    Path java = Path.of(process.info().command().orElseThrow());
    String release = Files.readString(java.resolveSibling("../release"));
    return Integer.parseInt(release.replaceFirst("(?s).*JAVA_VERSION=\"(\\d+).*", "$1"));
  }

  /** Works like kill -9. After the end, {@code onExit} would wait for whoever has that id now. */
  @Override
  public void close() {
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }
}
