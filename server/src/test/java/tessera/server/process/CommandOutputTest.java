package tessera.server.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;

/** What a command prints is whole and right, or else the command fails. */
@EnabledOnOs(OS.LINUX)
final class CommandOutputTest {
  @TempDir(cleanup = ON_SUCCESS)
  private Path dir;

  @Test
  void aCommandFailsIfItsOutputCannotBeWritten() throws Exception {
    Files.writeString(dir.resolve("secret"), "x".repeat(32));

    try (var token = shell("$0 token --secret-file secret --subject ines >/dev/full")) {
      assertThat(token.exitCode()).isOne();
      assertThat(token.err()).contains("the output could not be written");
    }
  }

  @Test
  void anArgumentThatTheLocaleCannotDecodeIsRefused() throws Exception {
    Files.writeString(dir.resolve("secret"), "x".repeat(32));

    try (var token = shell("LC_ALL=C $0 token --secret-file secret --subject $'\\xc3\\x85sa'")) {
      assertThat(token.exitCode()).isEqualTo(2);
      assertThat(token.err()).contains("this locale lacks");
    }
  }

  @Test
  void jsonIsPrintedAsUtf8InAnyLocale() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      ProcessCluster.Server s1 = cluster.server("s1");
      createAndAwait(s1, "north");
      s1.http.insist("DELETE", "/v1/boards/north?purge=true", "");
      Await.until(
          "the replica is set aside", () -> s1.http.metric("tessera_replicas_set_aside_total") > 0);
      // This board is logged after the erasure, which is therefore on the disk too.
      createAndAwait(s1, "south");
      s1.kill();

      try (var salvage = shell("LC_ALL=C $0 salvage --copy 1 --data " + s1.data)) {
        assertThat(salvage.exitCode()).isZero();
        assertThat(salvage.out()).contains("Kaj Å");
      }
    }
  }

  @Test
  void salvageExportsWhatIsLeftOfADamagedCopyAndFails() throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      ProcessCluster.Server s1 = cluster.server("s1");
      createAndAwait(s1, "north");
      String op = "{'op': 'add', 'path': '/-', 'value': 'doomed'}";
      s1.http.insist(
          "POST", "/v1/edits", "{'client': 'late', 'n': 1, 'boards': {'north': [" + op + "]}}");
      s1.http.insist("DELETE", "/v1/boards/north?purge=true", "");
      Await.until(
          "the replica is set aside", () -> s1.http.metric("tessera_replicas_set_aside_total") > 0);
      Path segment = s1.firstSegmentWith("doomed");
      // The front log would mend the last batch, so a later one must follow in the same lane.
      byte[] before = Files.readAllBytes(segment);
      for (int n = 0; Arrays.equals(Files.readAllBytes(segment), before); n++) {
        assertThat(n).as("the boards that went to other lanes").isLessThan(30);
        createAndAwait(s1, "south" + n);
      }
      s1.kill();
      Files.writeString(
          segment, Files.readString(segment, ISO_8859_1).replace("doomed", "rotten"), ISO_8859_1);

      try (var salvage = shell("$0 salvage --copy 1 --data " + s1.data)) {
        assertThat(salvage.exitCode()).isOne();
        assertThat(salvage.out()).contains("Kaj").doesNotContain("doomed", "rotten");
        assertThat(salvage.err()).contains("later edits are missing");
      }
    }
  }

  /** Makes a board, and waits until the server has logged its first edit. */
  private static void createAndAwait(ProcessCluster.Server server, String board) throws Exception {
    server.http.insist("PUT", "/v1/boards/" + board, "{'app': 'json', 'init': ['Kaj Å']}");
    String edit =
        "{'client': '%s', 'n': 1, 'boards': {'%s': [{'op': 'add', 'path': '/-', 'value': 1}]}}";
    server.http.insist("POST", "/v1/edits", edit.formatted(board, board));
    Await.until(
        "it has applied an edit of " + board,
        () ->
            server
                .http
                .get("/v1/replicas")
                .json()
                .path("replicas")
                .valueStream()
                .anyMatch(
                    it ->
                        it.path("board").asString().equals(board) && it.path("seq").asLong() == 1));
    // A majority may have confirmed the edit without this server, whose log is then a sync behind.
    long syncs = server.http.metric("tessera_log_syncs_total");
    for (int n = 2; server.http.metric("tessera_log_syncs_total") < syncs + 2; n++) {
      server.http.insist(
          "POST", "/v1/edits", edit.formatted(board, board).replace("'n': 1", "'n': " + n));
    }
  }

  /** Runs a line in which {@code $0} is the launcher. */
  private LaunchedProcess shell(String line) throws Exception {
    return LaunchedProcess.of(
        Path.of("bash"), "", dir, "-c", line, LaunchedProcess.LAUNCHER.toString());
  }
}
