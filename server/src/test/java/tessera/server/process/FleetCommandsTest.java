package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** The operator's commands, as typed, against real servers. */
class FleetCommandsTest {
  private static final String BOOKING =
      """
      {"client": "c", "n": %d, "at": %d, "boards": {"north": [{"op": "equip", "addBerths": ["B%d"]}]}}""";

  private static final String MOVE =
      """
      {"client": "m", "n": 1, "at": %d, "boards": {"north": [%2$s], "south": [%2$s]}}""";
  private static final String NOTHING = "{\"op\": \"equip\"}";

  private final long startMillis = System.currentTimeMillis();
  private ProcessCluster cluster;

  @Test
  void aBoardIsMadeResizedMovedDeletedAndRescued(@TempDir Path dir) throws Exception {
    try (var started = new ProcessCluster(dir, 4)) {
      cluster = started;
      // If its first request times out while the founding goes on, init finds the cluster founded.
      String initOutcome = cluster.found().contains("founded already") ? "exists" : "done";

      assertThat(run("board create north --servers s1,s2,s4")).isEqualTo("north is made.\n");
      assertThat(edit("north", 1)).isOne();
      try (LaunchedProcess watch = start("board watch north")) {
        Await.until("the watch begins", () -> watch.out().contains("snapshot"));
        resizeAndDrain();
        run("board create south");
        assertThat(edit("north", 2)).isEqualTo(2);
        Await.until("the watch shows the edit", () -> watch.out().contains("B2"));
        assertThat(sendMove().code()).isEqualTo(200);
        assertThat(run("board label north port=rtm")).contains("{\"port\":\"rtm\"}");
        assertThat(run("board delete north")).isEqualTo("north is deleted.\n");
        assertThat(watch.exitCode()).isZero();
      }
      assertThat(fail("board label north port=ams")).contains("is deleted");
      assertThat(run("board undelete north")).isEqualTo("north is back.\n");
      assertThat(run("board label north --remove port")).contains("no labels");
      assertThat(run("board purge north")).isEqualTo("north is purged.\n");
      assertThat(fail("board show north")).contains("there is no board north");

      assertThat(fail("board create north")).contains("was deleted");
      assertThat(sendMove().code()).as("a resend").isEqualTo(200);
      assertThat(onTerminal("board delete south", "y")).contains("Type south", "nothing was done");
      backUpWithTheLeastRight();
      assertThat(onTerminal("board purge south", "south")).contains("south is purged.");
      run("board create west");
      assertThat(onTerminal("board purge west --yes", "")).contains("west is purged.");
      run("board create east");
      assertThat(edit("east", 3)).isOne();
      replaceTheDiskOfTheServerThatTookTheCommands();
      loseTwoOfThree();
      // A directory that has been recovered once issues era 65 first, with an offset below 2^39.
      long seq = edit("east", 4);
      assertThat(seq).isBetween((65L << 40) + 1, (65L << 40) + (1L << 39));
      assertThat(edit("east", 5)).isEqualTo(seq + 1);
      listWhatWasDone(initOutcome);
      loseTheOnlyJournalOfTheRescue(dir);
    }
  }

  private void loseTheOnlyJournalOfTheRescue(Path dir) throws Exception {
    cluster.server("s1").kill();
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".audit")).toList()) {
        Files.delete(file);
      }
    }
    cluster.server("s1").start();
    Await.until("s1 answers", () -> start("audit").exitCode() == 0);

    assertThat(run("audit"))
        .containsPattern("operator:\\S+ +accept-loss +- +unknown +.this machine. +servers=s2,s3");
  }

  private void resizeAndDrain() throws Exception {
    assertThat(run("board resize north 4")).endsWith("north has 4 replicas.\n");
    assertThat(fail("server drain s4")).contains("board north needs 4 servers");
    assertThat(fail("server drain s9")).contains("there is no server s9");
    run("board resize north --replicas 3");
    assertThat(run("server remove s4")).endsWith("s4 holds no replicas, and may be stopped.\n");

    assertThat(Http.json(run("server list --json")).path("servers")).hasSize(3);
    assertThat(run("board list")).containsPattern("north +berth-plan +ready +3 ");
    assertThat(run("board show north")).containsPattern("s3 +member +\\d+ +1 +[0-9a-f]{32}");
  }

  private void loseTwoOfThree() throws Exception {
    cluster.server("s2").kill();
    cluster.server("s3").kill();
    Await.until(
        "s1 stalls",
        () -> cluster.server("s1").http.get("/v1/replicas").text().contains("stalled"));
    assertThat(run("status"))
        .contains("1 of 3 servers answer")
        .containsPattern("east +no_majority +\\S+ +s[23],s[23]");

    LaunchedProcess verify = start("verify");
    assertThat(verify.exitCode()).isEqualTo(3);
    assertThat(verify.out()).contains("There may be more boards");

    LaunchedProcess warned = start("board accept-loss --lost s2,s3");
    assertThat(warned.exitCode()).isOne();
    assertThat(warned.out()).contains("WARNING", ".directory, east", "Nothing was done");
    assertThat(run("board accept-loss --lost s2,s3 --yes")).contains("Done for .directory, east");
  }

  /** The audit log must then come from the copies that other servers had. */
  private void replaceTheDiskOfTheServerThatTookTheCommands() throws Exception {
    ProcessCluster.Server s1 = cluster.server("s1");
    s1.kill();
    s1.wipe();
    s1.start();
    s1.awaitReady();
    Await.until("s1 has its journal again", () -> s1.http.get("/v1/audit").text().contains("east"));
  }

  private void listWhatWasDone(String initOutcome) throws Exception {
    String operator = "operator:\\S+ +";
    // Init may find the cluster founded only if an earlier request of its own founded it.
    assertThat(run("audit"))
        .containsPattern("Z +" + operator + "init +- +(done|unknown) +s1")
        .containsPattern("Z +" + operator + "init +- +" + initOutcome + " +s1")
        .containsPattern(
            operator + "create +north +done +s1 +app=berth-plan replicas=3 servers=s1,s2,s4")
        .containsPattern(operator + "drain +s9 +no_such_server")
        .containsPattern(operator + "delete +north +done")
        .containsPattern("nightly +backup-or-restore")
        .containsPattern(operator + "accept-loss +- +done +s1 +lost=s2,s3")
        .containsOnlyOnce("accept-loss")
        .contains("No answer from s2,s3");
    assertThat(Http.json(run("audit --target south --json")).path("actions"))
        .extracting(action -> action.path("action").asString())
        .containsExactly("create", "purge");
  }

  private void backUpWithTheLeastRight() throws Exception {
    String token = "--token=" + cluster.token("--subject=nightly", "--backup");
    LaunchedProcess backup = LaunchedProcess.in(cluster.dir, "backup", "file", url(), token);
    assertThat(backup.exitCode()).as(backup.err()).isZero();
    assertThat(backup.out()).contains("Backed up 1 boards");
  }

  /** Runs a command on a pseudo-terminal, types one line, and returns what the terminal shows. */
  private String onTerminal(String command, String typed) throws Exception {
    String line =
        "'%s' %s %s --secret-file='%s'"
            .formatted(LaunchedProcess.LAUNCHER, command, url(), cluster.secret);
    Process script = new ProcessBuilder("script", "-qc", line, "/dev/null").start();
    try (var keyboard = script.getOutputStream()) {
      keyboard.write((typed + "\n").getBytes(UTF_8));
      keyboard.flush();
      return new String(script.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private String url() {
    return "--url=http://127.0.0.1:" + cluster.server("s1").port;
  }

  private Http.Response sendMove() throws Exception {
    return cluster
        .server("s1")
        .http
        .insist("POST", "/v1/edits", MOVE.formatted(startMillis, NOTHING));
  }

  private long edit(String board, int n) throws Exception {
    Http.Response answer =
        cluster
            .server("s1")
            .http
            .insist(
                "POST",
                "/v1/edits",
                BOOKING.formatted(n, System.currentTimeMillis(), n).replace("north", board));
    return answer.json().path("seqs").path(board).asLong();
  }

  private String run(String command) throws Exception {
    LaunchedProcess launch = start(command);
    assertThat(launch.exitCode()).as(launch.err()).isZero();
    return launch.out();
  }

  private String fail(String command) throws Exception {
    LaunchedProcess launch = start(command);
    assertThat(launch.exitCode()).isOne();
    assertThat(launch.err()).hasLineCount(1);
    return launch.err();
  }

  private LaunchedProcess start(String command) throws IOException {
    var args = new ArrayList<>(List.of(command.split(" ", -1)));
    args.add(url());
    args.add("--secret-file=" + cluster.secret);
    return LaunchedProcess.in(cluster.dir, args.toArray(String[]::new));
  }
}
