package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.testing.Await;
import tessera.server.testing.Http;

/** A server is removed between the second and the third step of a rotation, and keeps running. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class RemovedServerSecretTest {
  @Test
  void aTokenOfTheRetiredSecretDoesNothingThroughIt(@TempDir(cleanup = ON_SUCCESS) Path dir)
      throws Exception {
    try (var cluster = new ProcessCluster(dir, 4)) {
      Path previous = Files.copy(cluster.secret, Path.of(cluster.secret + ".previous"));
      Files.writeString(previous, UUID.randomUUID().toString());
      cluster.found();
      ProcessCluster.Server removed = cluster.server("s4");
      Http admin = cluster.server("s1").http;
      var holder = new Http(removed.port, SecretRotationTest.tokenOf(previous));
      assertThat(holder.insist("GET", "/v1/boards", "").code()).isEqualTo(200);

      assertThat(admin.insist("POST", "/v1/servers/s4/remove", "").code()).isEqualTo(200);

      Await.until("it refuses the token", () -> isRefusedAsRemoved(holder));
      assertThat(removed.http.insist("GET", "/v1/boards", "").code()).isEqualTo(200);
      removed.stop();
      removed.start();
      assertThat(removed.http.insist("GET", "/v1/boards", "").code()).isEqualTo(200);
      Await.until("it refuses the token after a restart", () -> isRefusedAsRemoved(holder));

      admin.insist("POST", "/v1/servers/s4/undrain", "");
      assertThat(holder.insist("GET", "/v1/boards", "").code()).isEqualTo(200);
    }
  }

  private static boolean isRefusedAsRemoved(Http holder) throws Exception {
    Http.Response answer = holder.get("/v1/boards");
    return answer.code() == 503 && answer.text().contains("has been removed");
  }
}
