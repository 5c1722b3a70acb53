package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.Edit;
import tessera.client.Session;
import tessera.client.TesseraClient;
import tessera.server.process.drifter.DrifterApp;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** The SHA-256 of a state, through reads, {@code verify} and a backup, on real servers. */
class Sha256Test {
  @Test
  void everyKindOfReadAndABackupGiveTheDigestOfTheCanonicalJson(@TempDir Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.found();
      Http http = cluster.server("s1").http;
      for (String note : List.of("é", "x".repeat(100_000))) {
        String board = "b" + note.length();
        String init = "{'app':'json','init':{'z':1.0e2,'a':'%s'}}".formatted(note);
        assertThat(http.insist("PUT", "/v1/boards/" + board, init).code()).isIn(200, 201);
        String expected = sha256("{\"a\":\"%s\",\"z\":100}".formatted(note));
        String path = "/v1/boards/" + board;
        String cut = "{'boards':['%s'],'sha256':true}".formatted(board);
        String file = dir.resolve("backup").toString();

        assertThat(http.insist("GET", path, "").json().has("sha256")).isFalse();
        assertThat(http.insist("GET", path + "?sha256=yes", "").code()).isEqualTo(400);
        assertThat(http.insist("GET", path + "?sha256=true", "").field("sha256"))
            .isEqualTo(expected);
        assertThat(http.insist("POST", "/v1/reads", cut).json().findValue("sha256").asString())
            .isEqualTo(expected);
        try (TesseraClient client = clientOf(cluster)) {
          assertThat(client.openSession().readWithSha256(board).get().sha256()).isEqualTo(expected);
        }
        assertThat(run(cluster, "backup", file).exitCode()).isZero();
        LaunchedProcess verify = run(cluster, "verify", "--backup=" + file, "--json");
        assertThat(verify.exitCode()).isZero();
        assertThat(verify.out()).contains(expected);
      }
    }
  }

  @Test
  void verifyFindsReplicasOfABusyBoardThatDifferBehindOneRunningHash(@TempDir Path dir)
      throws Exception {
    Path jar = Jars.of(DrifterApp.class, dir.resolve("drifter.jar"));
    ExecutorService thread = Executors.newSingleThreadExecutor();
    var isStopping = new AtomicBoolean();
    try (var cluster = new ProcessCluster(dir, 3)) {
      cluster.servers.forEach(server -> server.flags = List.of("--app=" + jar));
      cluster.found();
      Http http = cluster.server("s1").http;
      assertThat(http.insist("PUT", "/v1/boards/busy", "{'app':'drifter'}").code()).isIn(200, 201);
      try (TesseraClient client = clientOf(cluster)) {
        Session session = client.openSession();
        Future<?> load =
            thread.submit(
                () -> {
                  while (!isStopping.get()) {
                    session.edit(Edit.on("busy", "[1]")).join();
                  }
                });
        LaunchedProcess sound = run(cluster, "verify");
        assertThat(sound.exitCode()).as(sound.out()).isZero();

        session.edit(Edit.on("busy", "[\"drift\"]")).get();
        LaunchedProcess drifted = run(cluster, "verify");

        assertThat(drifted.exitCode()).as(drifted.out()).isEqualTo(1);
        assertThat(drifted.out()).containsPattern("busy: at seq \\d+ the SHA-256 differs");
        isStopping.set(true);
        load.get();
      }
    } finally {
      isStopping.set(true);
      thread.shutdownNow();
    }
  }

  private static TesseraClient clientOf(ProcessCluster cluster) {
    ProcessCluster.Server seed = cluster.server("s1");
    return TesseraClient.builder(List.of(URI.create("http://" + seed.advertised)), seed.http::token)
        .patience(Await.PATIENCE)
        .build();
  }

  private static LaunchedProcess run(ProcessCluster cluster, String... command) throws Exception {
    Stream<String> way =
        Stream.of(
            "--url=http://127.0.0.1:" + cluster.server("s1").port,
            "--secret-file=" + cluster.secret);
    return LaunchedProcess.in(
        cluster.dir, Stream.concat(Stream.of(command), way).toArray(String[]::new));
  }

  private static String sha256(String text) throws Exception {
    return HexFormat.of()
        .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
  }
}
