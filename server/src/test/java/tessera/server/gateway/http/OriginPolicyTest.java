package tessera.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OriginPolicyTest {
  private final OriginPolicy policy =
      new OriginPolicy(
          List.of("https://boards.example:8443/", "https://*.port.example"), false, false);

  @Test
  void aProgramThatSendsALanguageMayUseANamedHostInAnySchemeAndAtAnyPort() {
    for (String host : List.of("boards.example", "Boards.Example:443", "a.port.example:7400")) {
      assertThat(policy.permit(readWithLanguage(host))).as(host).isTrue();
    }
    assertThat(policy.permit(readWithLanguage("boards.example.evil.test"))).isFalse();
  }

  @Test
  void aPageThatStatesItsOriginMustMatchInFull() {
    HttpRequest request = readWithLanguage("inner");

    request.headers().set("origin", "http://boards.example:8443");
    assertThat(policy.permit(request)).isFalse();
    request.headers().set("origin", "https://boards.example:8443");
    assertThat(policy.permit(request)).isTrue();
  }

  @Test
  void aLoopbackPageMayCallALocalServerOnlyByALoopbackAddress() {
    var local = new OriginPolicy(List.of(), true, false);
    HttpRequest request = readWithLanguage("127.0.0.1:7400");
    request.headers().set("origin", "http://localhost:3000");
    assertThat(local.permit(request)).isTrue();

    request.headers().set("host", "boards.example");
    assertThat(local.permit(request)).isFalse();
  }

  private static HttpRequest readWithLanguage(String host) {
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/cluster");
    request.headers().set("host", host).set("authorization", "x").set("accept-language", "*");
    return request;
  }
}
