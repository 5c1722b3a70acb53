package tessera.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.base.ServerId;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;

final class DataFolderOwnerTest {
  private static final Secrets SECRETS = Secrets.of(new Secret("a".repeat(32).getBytes(UTF_8)));
  private static final ServerId SELF = new ServerId("s1");

  @Test
  void anotherServersFileDoesNotStopTheNextStart(@TempDir Path own, @TempDir Path other)
      throws IOException {
    try (var folder = DataFolder.lock(other)) {
      folder.claim(new ServerId("s2"), SECRETS);
    }

    try (var folder = DataFolder.lock(own)) {
      folder.claim(SELF, SECRETS);
      Files.write(own.resolve("owner"), Files.readAllBytes(other.resolve("owner")));
    }

    try (var folder = DataFolder.lock(own)) {
      assertThatCode(() -> folder.claim(SELF, SECRETS)).doesNotThrowAnyException();
    }
  }
}
