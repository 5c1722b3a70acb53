package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.process.ProcessCluster.Server;
import tessera.server.testing.Await;

/**
 * Under load: upgrades half of a cluster, kills a server, rolls back, upgrades all and finalizes.
 * {@code release/upgrade-test} sets the properties for a larger run, which may start from the
 * latest release. By default it goes from this build to a {@link NextBuild}.
 */
@SuppressWarnings("NullAway.Init")
final class UpgradeTest {
  private static final @Nullable String PREVIOUS = System.getProperty("tessera.previous");
  private static final boolean IS_LARGE = Boolean.getBoolean("tessera.upgrade.large");
  private static final String MOVE =
      "{'client':'mover','n':%d,'boards':{'east':[{'op':'equip','addBerths':['B%<d']}],"
          + "'west':[{'op':'equip','addBerths':['B%<d']}]}}";

  private ProcessCluster cluster;
  private Planners planners;
  private SteadyLoad load;
  private Path older;
  private Path newer;
  private int moves;

  /** At first the directory, the two boards of the planners, and the four of the load. */
  private int boardCount = 7;

  @Test
  void twoReleasesWorkTogetherAndReadEachOthersDisksUntilTheUpgradeIsFinalized(
      @TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    older = PREVIOUS != null ? Path.of(PREVIOUS) : LaunchedProcess.LAUNCHER;
    newer = PREVIOUS != null ? LaunchedProcess.LAUNCHER : NextBuild.compileIn(dir);
    try (var servers = new ProcessCluster(dir, IS_LARGE ? 6 : 3)) {
      cluster = servers;
      found();
      try (var bookings = new Planners(cluster);
          var edits = new SteadyLoad(cluster, IS_LARGE ? 100 : 4, IS_LARGE ? 1_000 : 50)) {
        planners = bookings;
        load = edits;
        upgrade();
        planners.stopAndVerify();
        load.stopAndVerify();
      }
    }
    load.waits()
        .forEach(
            (phase, waits) ->
                System.out.printf(
                    "%-14s %,8d edits, all confirmed; the longest waited %,5d ms%n",
                    phase, waits.getCount(), waits.getMax()));
  }

  private void found() throws Exception {
    cluster.servers.forEach(server -> server.launcher = older);
    cluster.found();
    create("east");
    create("west");
  }

  private void create(String board) throws Exception {
    String settings = "{'app':'berth-plan','replicas':3,'init':{}}";
    assertThat(cluster.server("s1").http.insist("PUT", "/v1/boards/" + board, settings).code())
        .isIn(200, 201);
    boardCount++;
  }

  private void upgrade() throws Exception {
    List<Server> half = cluster.servers.subList(0, (cluster.servers.size() + 1) / 2);
    load.awaitProgress();
    roll("upgrade half", half, newer);
    LaunchedProcess tooEarly = command("upgrade", "finalize");
    assertThat(tooEarly.exitCode()).isNotZero();
    assertThat(tooEarly.err()).contains("have a build without format");

    load.begin("kill one");
    cluster.server("s2").kill();
    load.awaitProgress();
    assertThat(command("server", "ok-to-stop", "s1").exitCode()).isOne();
    start(cluster.server("s2"), older);
    roll("roll back", half, older);
    roll("upgrade all", cluster.servers, newer);
    if (IS_LARGE) {
      roll("roll all back", cluster.servers, older);
      roll("upgrade again", cluster.servers, newer);
    }
    // Two releases may have the same format.
    if (PREVIOUS == null || !formatsOf(older).equals(formatsOf(newer))) {
      finalizeUpgrade();
      assertTheOldBuildIsTurnedAway(cluster.server("s2"));
    }
  }

  private String formatsOf(Path launcher) throws Exception {
    LaunchedProcess version = LaunchedProcess.of(launcher, "", cluster.dir, "--version");
    assertThat(version.exitCode()).isZero();
    return version.out().substring(version.out().indexOf("writes disk"));
  }

  private LaunchedProcess command(String... words) throws IOException {
    Stream<String> remote =
        Stream.of(
            "--url=http://" + cluster.server("s1").advertised, "--secret-file=" + cluster.secret);
    return LaunchedProcess.in(
        cluster.dir, Stream.concat(Stream.of(words), remote).toArray(String[]::new));
  }

  private String outputOf(String... words) throws Exception {
    LaunchedProcess launch = command(words);
    assertThat(launch.exitCode()).as(launch.err()).isZero();
    return launch.out();
  }

  private void finalizeUpgrade() throws Exception {
    load.begin("finalize");
    assertThat(outputOf("status")).contains("BUILD", "run `tessera upgrade finalize`");
    assertThat(outputOf("server", "restart-plan").lines())
        .containsExactlyInAnyOrderElementsOf(cluster.servers.stream().map(it -> it.name).toList());
    assertThat(outputOf("upgrade", "finalize")).matches("format \\d+ is active.*\n");
    assertThat(outputOf("status")).doesNotContain("finalize");
    create("after");
    planners.awaitProgress();
    if (PREVIOUS == null) {
      assertThat(cluster.server("s1").firstSegmentWith("next entry")).exists();
      assertThat(cluster.server("s1").firstSegmentWith("NextChange")).exists();
    }
  }

  private void assertTheOldBuildIsTurnedAway(Server server) throws Exception {
    load.begin("old build");
    stop(server);
    Map<Path, FileTime> before = filesOf(server);
    assertDoesNotStart(server, "run the newer release that wrote it");
    assertThat(filesOf(server)).isEqualTo(before);
    start(server, newer);

    stop(server);
    server.wipe();
    assertDoesNotStart(server, "the cluster has finalized format");
    start(server, newer);
  }

  private void assertDoesNotStart(Server server, String why) throws Exception {
    LaunchedProcess launch = LaunchedProcess.of(older, "", cluster.dir, server.command());
    assertThat(launch.exitCode()).isNotZero();
    assertThat(launch.err()).hasLineCount(1).contains(why);
  }

  private static Map<Path, FileTime> filesOf(Server server) throws IOException {
    var times = new HashMap<Path, FileTime>();
    try (Stream<Path> files = Files.walk(server.data)) {
      for (Path file : files.toList()) {
        times.put(file, Files.getLastModifiedTime(file));
      }
    }
    return times;
  }

  /** The first server to change also loses its disk, and so is filled by the other build. */
  private void roll(String phase, List<Server> servers, Path launcher) throws Exception {
    load.begin(phase);
    for (Server server : servers) {
      if (!server.launcher.equals(launcher)) {
        stop(server);
        if (server.name.equals("s1")) {
          server.wipe();
        }
        start(server, launcher);
      }
    }
  }

  private void stop(Server server) throws Exception {
    String question = "{'servers':['" + server.name + "']}";
    Await.until(
        server.name + " may stop",
        () ->
            server
                .http
                .insist("POST", "/v1/ok-to-stop", question)
                .json()
                .path("okToStop")
                .asBoolean());
    // Among six servers, boards may be moving.
    String boards = IS_LARGE ? "\\d+" : Integer.toString(boardCount);
    server.stop();
    assertThat(server.process().out())
        .containsPattern("all " + boards + " boards carry on elsewhere");
  }

  private void start(Server server, Path launcher) throws Exception {
    server.launcher = launcher;
    server.start();
    server.awaitReady();
    planners.awaitProgress();
    for (Server via : cluster.servers) {
      moveVia(via);
    }
  }

  private void moveVia(ProcessCluster.Server server) throws Exception {
    Await.until(
        "a move is confirmed",
        () -> server.http.insist("POST", "/v1/edits", MOVE.formatted(++moves)).code() == 200);
    assertThat(server.http.insist("GET", "/v1/boards/east", "").field("hash"))
        .isEqualTo(server.http.insist("GET", "/v1/boards/west", "").field("hash"));
  }
}
