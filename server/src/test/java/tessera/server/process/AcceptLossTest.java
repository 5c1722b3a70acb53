package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.cli.DevPartition;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;

/**
 * A mistaken {@code accept-loss} on real servers, and the way back from one that was carried out.
 */
class AcceptLossTest {
  private static final String BOOKING =
      """
      {"client": "c", "n": %d, "at": %d, "boards": {"north": [{"op": "equip", "addBerths": ["B%1$d"]}]}}""";

  @TempDir Path dir;
  private ProcessCluster cluster;

  @Test
  void aWorkingBoardIsNotGivenUpAndLostEditsAreSalvaged() throws Exception {
    Path backup = dir.resolve("north.backup");
    try (var started = new ProcessCluster(Files.createDirectory(dir.resolve("old")), 6)) {
      cluster = started;
      for (ProcessCluster.Server server : cluster.servers) {
        server.flags = List.of("--dev-partition=" + dir.resolve(server.name));
      }
      cluster.found();
      run("board create north --servers s4,s5,s6");
      assertThat(edit("s4", 1)).isOne();
      askThroughAServerThatIsCutOff();
      loseAnEdit();
      salvage(backup);
    }
    try (var started = new ProcessCluster(Files.createDirectory(dir.resolve("new")), 3)) {
      cluster = started;
      for (ProcessCluster.Server server : cluster.servers) {
        server.start();
      }
      run("restore " + backup);
      assertThat(read("s1").toString()).contains("B1", "B2", "B3").doesNotContain("B4");
    }
  }

  private void askThroughAServerThatIsCutOff() throws Exception {
    cutOff("s1", "s5", "s6");
    assertThat(run("status")).contains("4 of 6 servers answer").doesNotContain("no_majority");
    assertThat(fail("board accept-loss north --lost s5,s6 --yes")).contains("has a majority");
    assertThat(fail("board accept-loss north --lost s4,s5,s6 --yes")).contains("has a majority");
    assertThat(edit("s4", 2)).isEqualTo(2);
    cutOff("s1");
  }

  private void loseAnEdit() throws Exception {
    cutOff("s4", "s5", "s6");
    assertThat(edit("s5", 3)).isEqualTo(3);
    cluster.server("s5").kill();
    cluster.server("s6").kill();
    cutOff("s4");
    Await.until("the board stalls", () -> run("status").contains("no_majority"));
    assertThat(fail("board accept-loss north --lost s4,s5,s6 --yes")).contains("has a copy on s4");
    assertThat(fail("board accept-loss north --yes")).contains("name the servers that are lost");
    run("board accept-loss north --lost s5,s6 --yes");
    assertThat(run("status")).doesNotContain("no_majority");
    assertThat(edit("s4", 4)).isEqualTo((1L << 40) + 1);
  }

  private void salvage(Path backup) throws Exception {
    ProcessCluster.Server returned = cluster.server("s5");
    returned.start();
    returned.awaitReady();
    Await.until(
        "it sets its replica aside",
        () -> returned.http.get("/metrics").text().contains("\ntessera_set_aside_copies 1"));
    JsonNode copies = Http.json(run("status --json")).path("keptCopies");
    assertThat(copies).hasSize(1);
    String kept = "/v1/boards/" + copies.path(0).path("board").asString();
    assertThat(cluster.server("s1").http.insist("GET", kept, "").text()).contains("B3");
    assertThat(read("s5").toString()).contains("B1", "B2", "B4").doesNotContain("B3");
    returned.stop();
    String data = "--data=" + returned.data;
    assertThat(outputOf(LaunchedProcess.in(dir, "salvage", data)))
        .containsPattern("1 +north +declared_lost");
    assertThat(outputOf(LaunchedProcess.in(dir, "salvage", data, "--copy=1"))).contains("B3");
    assertThat(outputOf(LaunchedProcess.in(dir, "salvage", data, "--copy=1", "--out=" + backup)))
        .contains("north at seq 3");
    var piped = LaunchedProcess.in(dir, "salvage", data, "--copy=1", "--out=-");
    assertThat(piped.exitCode()).isZero();
    assertThat(outputOf(LaunchedProcess.in(dir, "verify", "--backup=" + piped.outFile())))
        .contains("is whole");
  }

  /** Cuts the wires between that server and the others; with no others, mends every wire. */
  private void cutOff(String server, String... others) throws Exception {
    for (ProcessCluster.Server each : cluster.servers) {
      List<String> far =
          each.name.equals(server)
              ? List.of(others)
              : List.of(others).contains(each.name) ? List.of(server) : List.of();
      List<Integer> ports = far.stream().map(it -> cluster.server(it).port).sorted().toList();
      DevPartition.write(dir.resolve(each.name), ports);
      Await.until(
          each.name + " has read its file",
          () -> !each.process().isAlive() || farSideOf(each).equals(ports.toString()));
    }
  }

  private static String farSideOf(ProcessCluster.Server server) throws Exception {
    return Pattern.compile("beyond the partition are now (.*)")
        .matcher(server.process().out())
        .results()
        .map(found -> found.group(1))
        .reduce("[]", (earlier, later) -> later);
  }

  private long edit(String via, int n) throws Exception {
    String body = BOOKING.formatted(n, System.currentTimeMillis());
    return cluster
        .server(via)
        .http
        .insist("POST", "/v1/edits", body)
        .json()
        .at("/seqs/north")
        .asLong();
  }

  private JsonNode read(String via) throws Exception {
    return cluster.server(via).http.insist("GET", "/v1/boards/north", "").json().path("state");
  }

  private String run(String command) throws Exception {
    return outputOf(start(command));
  }

  private static String outputOf(LaunchedProcess launch) throws Exception {
    assertThat(launch.exitCode()).as(launch.err()).isZero();
    return launch.out();
  }

  private String fail(String command) throws Exception {
    LaunchedProcess launch = start(command);
    assertThat(launch.exitCode()).isOne();
    return launch.err();
  }

  private LaunchedProcess start(String command) throws IOException {
    var args = new ArrayList<>(List.of(command.split(" ", -1)));
    args.add("--url=http://127.0.0.1:" + cluster.server("s1").port);
    args.add("--secret-file=" + cluster.secret);
    return LaunchedProcess.in(cluster.dir, args.toArray(String[]::new));
  }
}
