package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the launcher as that of a release on 32 cores and 64 GiB, with a Java that prints its
 * arguments.
 */
final class LauncherOptionsTest {
  private static final String HUGE_PAGES = "-XX:+UseTransparentHugePages";
  private static final String FEW_COMPILERS = "-XX:CICompilerCount=3";
  private static final String TOUCHED_HEAP = "-XX:+AlwaysPreTouch";

  private final Path home;
  private String memoryMax = "max";
  private String cpuMax = "max 100000";

  LauncherOptionsTest(@TempDir Path home) throws IOException {
    this.home = home;
    Files.copy(LaunchedProcess.LAUNCHER, home.resolve("tessera"));
    Files.createSymbolicLink(
        home.resolve("launcher"), LaunchedProcess.LAUNCHER.resolveSibling("launcher"));
    Files.createFile(home.resolve("VERSION"));
    Files.createFile(Files.createDirectory(home.resolve("lib")).resolve("in-use"));
    Files.writeString(home.resolve("release"), "JAVA_VERSION=\"17\"\n");
    Files.createDirectory(home.resolve("bin"));
    Files.createSymbolicLink(home.resolve("bin/java"), Path.of("/bin/echo"));
  }

  /** JUnit would warn of a link that leads out of its folder. */
  @AfterEach
  void removeLinks() throws IOException {
    Files.delete(home.resolve("bin/java"));
    Files.delete(home.resolve("launcher"));
  }

  @Test
  void aServerThatSharesItsCoresHasNoHugePagesAndFewCompilerThreads() throws IOException {
    assertThat(javaArgumentsFor("server")).contains(FEW_COMPILERS).doesNotContain(HUGE_PAGES);
  }

  @Test
  void oneWithCoresOfItsOwnKeepsItsCompilerThreads() throws IOException {
    assertThat(javaArgumentsFor("server", "--cpus", "0-7"))
        .contains("tessera.server.Main")
        .doesNotContain(FEW_COMPILERS);
  }

  @Test
  void aPinnedServerTouchesItsHeapOnlyIfItsShareOfTheMemoryIsLarge() throws IOException {
    assertThat(javaArgumentsFor("server", "--cpus=0-3")).contains(TOUCHED_HEAP);
    assertThat(javaArgumentsFor("server", "--cpus", "0-2")).doesNotContain(TOUCHED_HEAP);
    assertThat(javaArgumentsFor("server")).doesNotContain(TOUCHED_HEAP);
  }

  @Test
  void aContainersLimitsArePassedOnToJava() throws IOException {
    assertThat(javaArgumentsFor("server")).noneMatch(it -> it.matches(".*(MaxRAM|orCount)=.*"));

    memoryMax = "268435456";
    cpuMax = "150000 100000";

    assertThat(javaArgumentsFor("server"))
        .contains("-XX:MaxRAM=268435456", "-XX:ActiveProcessorCount=2");
  }

  @Test
  void aServerWithoutATrainedCacheKeepsTheOptionsThatAFailoverNeeds() throws IOException {
    Files.writeString(home.resolve("release"), "JAVA_VERSION=\"25\"\n");

    assertThat(javaArgumentsFor("server"))
        .contains("-XX:PerMethodTrapLimit=0", "-Dtessera.untrained=true")
        .doesNotContain("-XX:PerMethodTrapLimit=1");
  }

  @Test
  void newClassesAndCompiledCodeStartNoCollection() throws IOException {
    // Before Java 20 the threshold starts a concurrent sweeper, which stops nothing.
    assertThat(javaArgumentsFor("server")).noneMatch(it -> it.contains("SweeperThreshold"));

    Files.writeString(home.resolve("release"), "JAVA_VERSION=\"21\"\n");

    assertThat(javaArgumentsFor("server"))
        .contains("-XX:MetaspaceSize=256m", "-XX:SweeperThreshold=100");
  }

  private List<String> javaArgumentsFor(String... arguments) throws IOException {
    var command = new ArrayList<>(List.of("bash", home.resolve("tessera").toString()));
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("TESSERA_"));
    builder.environment().put("TESSERA_JAVA_HOME", home.toString());
    // This is how Bash exports a function.
    builder.environment().put("BASH_FUNC_nproc%%", "() { echo 32; }");
    builder.environment().put("BASH_FUNC_taskset%%", "() { echo $((1 - ($2))); }"); // For 0-N.
    String getconf =
        "() { case $1 in _PHYS*) echo $((16 << 20));; PAGE*) echo 4096;; *) echo 32;; esac; }";
    builder.environment().put("BASH_FUNC_getconf%%", getconf);
    String cat =
        "() { case ${1:-} in */memory.max) echo %s;; */cpu.max) echo %s;; *) command cat \"$@\";; esac; }";
    builder.environment().put("BASH_FUNC_cat%%", cat.formatted(memoryMax, cpuMax));
    return List.of(new String(builder.start().getInputStream().readAllBytes(), UTF_8).split("\\s"));
  }
}
