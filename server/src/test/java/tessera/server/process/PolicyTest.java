package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.Socket;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class PolicyTest {
  @AutoClose private ProcessCluster cluster;
  private int edits;

  @BeforeEach
  void start(@TempDir(cleanup = ON_SUCCESS) Path dir) throws Exception {
    cluster = new ProcessCluster(dir, 3);
    for (ProcessCluster.Server server : cluster.servers) {
      server.flags = List.of("--policy=" + fileOf(server.name));
    }
    write("{}", "s1", "s2", "s3");
    cluster.found();
  }

  @Test
  void aRevokedTokenEndsEverywhereAndALaterOneWorks() throws Exception {
    Http old = via("s1", "--subject=feed");
    Http other = via("s1", "--subject=ines");
    String policy =
        "{'revoked': [{'subject': 'feed', 'issuedBefore': %d}]}"
            .formatted(System.currentTimeMillis());
    Http later = via("s1", "--subject=feed");
    try (var socket = Socket.to(old)) {
      write(policy, "s1");

      assertThat(socket.awaitClose()).contains("revoked");
    }
    assertThat(old.get("/v1/cluster").code()).isEqualTo(401);
    assertThat(old.get("/v1/cluster").json().path("reason").asString()).isEqualTo("revoked");
    assertThat(List.of(other, later))
        .allSatisfy(it -> assertThat(it.get("/v1/cluster").code()).isEqualTo(200));
    assertThat(report(1)).contains("The servers differ");

    write(policy, "s2", "s3");
    Await.until("all hold it", () -> isRevoked(old, "s2") && isRevoked(old, "s3"));
    assertThat(report(0)).contains("Every server holds the same policy.");
  }

  @Test
  void aRequestThatWaitsShowsNoEditAfterItsTokenIsRevoked() throws Exception {
    make("doc", "s1");
    Http holder = via("s1", "--subject=feed", "--read=doc");
    String cursor = holder.insist("POST", "/v1/changes", "{}").json().path("cursor").asString();
    String poll = "{\"cursor\": \"%s\", \"waitMs\": 30000}".formatted(cursor);
    var waiting = new FutureTask<>(() -> holder.send("POST", "/v1/changes", poll));
    new Thread(waiting).start();

    write("{'revoked': [{'subject': 'feed'}]}", "s1");
    Await.until("it is revoked", () -> isRevoked(holder, "s1"));
    assertThat(edit("doc", "{'op': 'add', 'path': '/a', 'value': 1}", "s2").code()).isEqualTo(200);

    assertThat(waiting.get().json().path("reason").asString()).isEqualTo("revoked");
  }

  @Test
  void aBrokenFileKeepsTheLastPolicyAndPreventsAStart() throws Exception {
    Http holder = via("s2", "--subject=feed");
    write("{'revoked': [{'subject': 'feed'}]}", "s1", "s2", "s3");
    Await.until("it is revoked", () -> isRevoked(holder, "s2"));

    write("{'revoke': []}", "s2");

    ProcessCluster.Server server = cluster.server("s2");
    Await.until(
        "it has read that", () -> server.http.get("/v1/policy").text().contains("cannot use"));
    assertThat(isRevoked(holder, "s2")).isTrue();
    assertThat(report(1)).contains("and not \"revoke\"");
    server.kill();
    try (var again = LaunchedProcess.in(cluster.dir, server.command())) {
      assertThat(again.exitCode()).isNotZero();
      assertThat(again.err()).contains("cannot use the policy");
    }
  }

  @Test
  void aQuotaLimitsBoardsAndRetentionAndCountsDeletedBoards() throws Exception {
    write(
        "{'quotas': [{'boards': 'trial-*', 'maxBoards': 2, 'maxRetainDays': 3}]}",
        "s1",
        "s2",
        "s3");
    Await.until("all hold it", () -> holdsAQuota("s1") && holdsAQuota("s2") && holdsAQuota("s3"));
    Http admin = cluster.server("s1").http;

    assertOverQuota(
        admin.insist("PUT", "/v1/boards/trial-0", "{\"app\": \"json\", \"retainDays\": 4}"));
    assertThat(List.of(make("trial-1", "s1"), make("trial-2", "s2"), make("other", "s3")))
        .allMatch(made -> made.code() / 100 == 2);
    assertOverQuota(make("trial-3", "s3"));
    assertThat(make("trial-1", "s3").code()).isEqualTo(200);
    assertThat(
            admin
                .insist("GET", "/v1/boards/trial-1/retention", "")
                .json()
                .path("retainDays")
                .asInt())
        .isEqualTo(3);
    assertOverQuota(admin.insist("PUT", "/v1/boards/trial-1/retention", "{\"retainDays\": 4}"));
    assertThat(report(0)).containsPattern("trial-\\* +2 +2 ");

    admin.insist("DELETE", "/v1/boards/trial-2", "");
    assertOverQuota(make("trial-3", "s2"));
    admin.insist("DELETE", "/v1/boards/trial-2?purge=true", "");
    assertThat(make("trial-3", "s2").code() / 100).isEqualTo(2);
  }

  @Test
  void boardsBeyondTheirBytesMayShrinkButNotGrow() throws Exception {
    write("{'quotas': [{'boards': 'trial-*', 'maxBytes': 100000}]}", "s1", "s2", "s3");
    make("trial-1", "s1");
    make("other", "s1");
    String large = "{'op': 'add', 'path': '/large', 'value': '" + "x".repeat(150_000) + "'}";
    String small = "{'op': 'add', 'path': '/small', 'value': 'x'}";
    assertThat(edit("trial-1", large, "s1").code()).isEqualTo(200);

    for (String server : List.of("s1", "s2", "s3")) {
      Await.until(
          "it refuses growth", () -> edit("trial-1", small, server).text().contains("quota"));
      assertThat(edit("trial-1", small, server).json().path("reason").asString())
          .isEqualTo("overloaded");
    }
    assertOverQuota(make("trial-2", "s2"));
    assertThat(edit("other", large, "s2").code()).isEqualTo(200);

    assertThat(edit("trial-1", "{'op': 'remove', 'path': '/large'}", "s2").code()).isEqualTo(200);
    Await.until("it may grow again", () -> edit("trial-1", small, "s3").code() == 200);
  }

  private boolean holdsAQuota(String server) throws Exception {
    return cluster.server(server).http.get("/v1/policy?usage=true").json().has("quotas");
  }

  private Http.Response make(String board, String server) throws Exception {
    return cluster
        .server(server)
        .http
        .insist("PUT", "/v1/boards/" + board, "{\"app\": \"json\", \"init\": {}}");
  }

  private Http.Response edit(String board, String op, String server) throws Exception {
    String body = "{'client': 'c', 'n': %d, 'boards': {'%s': [%s]}}".formatted(++edits, board, op);
    return cluster.server(server).http.send("POST", "/v1/edits", body.replace('\'', '"'));
  }

  @Test
  void thereIsNoAllClearBesideARemovedServerWithAnOldFileOrWithoutAnyFile() throws Exception {
    ProcessCluster.Server fourth = cluster.new Server();
    cluster.servers.add(fourth);
    fourth.flags = List.of("--policy=" + fileOf("s4"));
    write("{}", "s4");
    fourth.start();
    fourth.awaitReady();
    cluster.command("server", "remove", "s4");
    Http holder = via("s1", "--subject=ais", "--read=*");
    write("{'revoked': [{'subject': 'ais'}]}", "s1", "s2", "s3");
    for (String server : List.of("s1", "s2", "s3")) {
      Await.until(server + " has read its file", () -> isRevoked(holder, server));
    }
    assertThat(report(1)).contains("s4");

    write("{'revoked': [{'subject': 'auditor'}]}", "s4");
    Http auditor = via("s1", "--subject=auditor", "--admin");
    Await.until("s4 turns the command away", () -> isRevoked(auditor, "s4"));
    assertThat(report(1, "--token=" + auditor.token())).contains("s4");

    fourth.kill();
    report(0);

    for (ProcessCluster.Server server : cluster.servers.subList(0, 3)) {
      server.stop();
      server.flags = List.of();
      server.start();
      server.awaitReady();
    }
    assertThat(report(1)).contains("without --policy");
  }

  private static void assertOverQuota(Http.Response answer) {
    assertThat(answer.code()).as(answer.text()).isEqualTo(409);
    assertThat(answer.json().path("reason").asString()).isEqualTo("over_quota");
  }

  private boolean isRevoked(Http holder, String server) throws Exception {
    return new Http(cluster.server(server).port, holder.token()).get("/v1/cluster").code() == 401;
  }

  private Http via(String server, String... flags) throws Exception {
    return new Http(cluster.server(server).port, cluster.token(flags));
  }

  private Path fileOf(String server) {
    return cluster.dir.resolve(server + ".json");
  }

  private void write(String policy, String... servers) throws Exception {
    for (String server : servers) {
      Files.writeString(fileOf(server), policy.replace('\'', '"'));
    }
  }

  private String report(int exitCode) throws Exception {
    return report(exitCode, "--secret-file=" + cluster.secret);
  }

  private String report(int exitCode, String credential) throws Exception {
    String url = "--url=http://" + cluster.server("s1").advertised;
    try (var command = LaunchedProcess.in(cluster.dir, "policy", url, credential)) {
      assertThat(command.exitCode()).as(command.out() + command.err()).isEqualTo(exitCode);
      return command.out();
    }
  }
}
