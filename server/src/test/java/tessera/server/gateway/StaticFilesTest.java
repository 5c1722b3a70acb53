package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.gateway.http.PageSignIn;
import tessera.server.gateway.http.StaticFiles;

final class StaticFilesTest {
  private FakeServer server;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    Path page = dir.resolve("page");
    Files.createDirectories(page.resolve("assets"));
    Files.writeString(dir.resolve("secret.js"), "the secret");
    Files.writeString(page.resolve("index.html"), "servers=[{{servers}}] dev=[{{dev-controls}}]");
    Files.writeString(page.resolve("assets/app-1f3c.js"), "plain");
    Files.writeString(page.resolve("assets/app-1f3c.js.gz"), "packed");
    server =
        new FakeServer(StaticFiles.read(page, List.of("http://a:1", "http://[::1]:2"), null, null));
  }

  @AfterEach
  void stop() throws Exception {
    server.close();
  }

  @Test
  void thePageIsToldItsFallbacksAndMayConnectToThemAlone() throws IOException {
    assertThat(ask("GET /?x"))
        .contains("cache-control: no-cache", "default-src 'none'")
        .contains("connect-src 'self' http://a:1 ws://a:1 http://*:2 ws://*:2\r\n")
        .endsWith("servers=[http://a:1 http://[::1]:2] dev=[]");
  }

  @Test
  void thePageIsToldItsProviderAndMayCallThat(@TempDir Path page) throws Exception {
    Files.writeString(page.resolve("index.html"), "[{{sign-in}}]");
    var issuer = URI.create("https://id.example:8443/port");
    var signIn = new PageSignIn(issuer, "\"><b", "openid x", List.of("https://tokens.example"));
    server.close();
    server = new FakeServer(StaticFiles.read(page, List.of(), null, signIn));

    assertThat(ask("GET /"))
        .contains("connect-src 'self' https://id.example:8443 https://tokens.example\r\n")
        .endsWith(
            "[issuer=https%3A%2F%2Fid.example%3A8443%2Fport&amp;client=%22%3E%3Cb&amp;scope=openid+x]");
  }

  @Test
  void filesNamedForTheirContentAreCachedForGoodAndPackedOnRequest() throws IOException {
    assertThat(ask("GET /assets/app-1f3c.js")).contains("immutable").endsWith("plain");
    assertThat(ask("GET /assets/app-1f3c.js", "Accept-Encoding: br, gzip"))
        .contains("content-encoding: gzip", "vary: accept-encoding")
        .endsWith("packed");
  }

  @Test
  void thePageNeedsNoOtherFileAndIsSentOnlyIfItHasChanged(@TempDir Path page) throws Exception {
    Files.writeString(
        page.resolve("index.html"),
        "<script type=\"module\" src=\"./a.js\"></script><link rel=\"stylesheet\" href=\"./a.css\">");
    Files.writeString(page.resolve("a.js"), "say('</script>')");
    Files.writeString(page.resolve("a.css"), "abc");
    server.close();
    server = new FakeServer(StaticFiles.read(page, List.of(), null, null));

    String answer = ask("GET /");

    assertThat(answer)
        .contains("style-src 'self' 'sha256-ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=';")
        .endsWith(">say('\\x3C/script>')</script><style>abc</style>");
    String tag = answer.replaceFirst("(?s).*etag: (\\S+).*", "$1");
    assertThat(ask("GET /", "If-None-Match: " + tag)).startsWith("HTTP/1.1 304");
    assertThat(ask("GET /", "If-None-Match: W/\"old\"")).startsWith("HTTP/1.1 200");
  }

  @Test
  void aBrowserIsSentBackToTheBalancerForAFileOfAnotherBuild() throws IOException {
    String browser = "User-Agent: Mozilla/5.0";

    assertThat(ask("GET /assets/old-77.js?x-try=3", browser))
        .startsWith("HTTP/1.1 307")
        .contains("location: old-77.js?x-try=4");
    assertThat(ask("GET /assets/old-77.js?x-try=18", browser)).startsWith("HTTP/1.1 404");
  }

  @Test
  void aTargetMayBeAWholeUrlOrBeginWithTwoSlashes() throws IOException {
    for (String target : List.of("HTTP://a:1/healthz", "//healthz", "https://a?x")) {
      assertThat(ask("GET " + target)).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void noPathLeadsOutOfThePage() throws IOException {
    for (String path :
        List.of("/../secret.js", "/assets/../../secret.js", "/%2e%2e/secret.js", "/assets/")) {
      assertThat(ask("GET " + path)).startsWith("HTTP/1.1 404").doesNotContain("the secret");
    }
  }

  @Test
  void aPageFromAnotherServerMayCallTheApiButStillNeedsAToken() throws IOException {
    assertThat(
            ask(
                "OPTIONS /v1/edits",
                "Origin: http://localhost:1",
                "Access-Control-Request-Method: POST"))
        .startsWith("HTTP/1.1 204")
        .contains("allow-origin: http://localhost:1", "allow-headers: authorization");
    assertThat(ask("GET /v1/cluster", "Origin: http://localhost:1"))
        .startsWith("HTTP/1.1 401")
        .contains("allow-origin: http://localhost:1");
  }

  private String ask(String request, String... headers) throws IOException {
    var text = new StringBuilder(request + " HTTP/1.1\r\nConnection: close\r\nHost: localhost\r\n");
    List.of(headers).forEach(header -> text.append(header).append("\r\n"));
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write((text + "\r\n").getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
