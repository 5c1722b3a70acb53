package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;
import tessera.server.testing.RawSocket;
import tessera.testing.FreePorts;

final class DevTest {
  @Test
  void runsFiveServersOutlivesOneEndsThemAllAndRunsAgain(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    String hash;
    try (var dev =
        LaunchedProcess.in(dir, "dev", "--no-page-build", "--port=" + FreePorts.consecutive(6))) {
      Http first = awaitWelcome(dev);
      List<ProcessHandle> servers = dev.process().children().toList();
      assertThat(servers).hasSize(5);
      assertThat(first.insist("GET", "/v1/boards/rotterdam-north", "").json().at("/state/calls"))
          .hasSizeGreaterThan(10);

      ProcessHandle.of(Long.parseLong(find("s2 +pid (\\d+)", dev))).orElseThrow().destroyForcibly();
      Await.until("dev says so", () -> dev.out().contains("s2 has stopped"));
      String edit =
          find("(?s)-d '(.*?\\})'", dev).replace("'$NOW'", "" + System.currentTimeMillis());
      assertThat(first.insist("POST", "/v1/edits", edit).field("status")).isEqualTo("confirmed");
      hash = first.insist("GET", "/v1/boards/rotterdam-north", "").field("hash");

      String kill = "/dev/servers/s3/kill";
      assertThat(first.send("POST", kill, "").code()).as("a server has no controls").isEqualTo(404);
      assertThat(new Http(first.port() + 5, "").send("POST", kill, "").code()).isEqualTo(401);
      try (var foreign = new RawSocket(first.port() + 5)) {
        String head =
            " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nOrigin: http://evil.example";
        foreign.send(
            "POST " + kill + head + "\r\nAuthorization: Bearer " + first.token() + "\r\n\r\n");
        foreign.expect("HTTP/1.1 403");
      }

      dev.signal("TERM");
      dev.exitCode();
      assertThat(servers).noneMatch(ProcessHandle::isAlive);
    }

    List<ProcessHandle> orphans;
    try (var dev = LaunchedProcess.in(dir, "dev", "--no-page-build")) {
      assertThat(awaitWelcome(dev).insist("GET", "/v1/boards/rotterdam-north", "").field("hash"))
          .isEqualTo(hash);
      orphans = dev.process().children().toList();
    }
    Await.until(
        "the servers follow a dev that was killed",
        () -> orphans.stream().allMatch(server -> server.info().command().isEmpty()));
  }

  private static Http awaitWelcome(LaunchedProcess dev) throws Exception {
    Await.until("dev is ready", () -> dev.out().contains("Ctrl-C") || !dev.process().isAlive());
    return new Http(
        Integer.parseInt(find("http://localhost:(\\d+)", dev)), find("Token: (\\S+)", dev));
  }

  private static String find(String regex, LaunchedProcess dev) throws Exception {
    var match = Pattern.compile(regex).matcher(dev.out());
    assertThat(match.find()).as("%s in: %s%s", regex, dev.out(), dev.err()).isTrue();
    return match.group(1);
  }
}
