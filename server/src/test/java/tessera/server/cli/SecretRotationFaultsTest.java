package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.base.ServerId;
import tessera.io.FileSync;
import tessera.server.auth.Secret;
import tessera.server.auth.Secrets;
import tessera.server.auth.Tokens;
import tessera.server.runtime.DataFolder;

/** Nothing that goes wrong with a file keeps a retired secret in force. */
final class SecretRotationFaultsTest {
  private static final ServerId S1 = new ServerId("s1");
  private static final Secret OLD = new Secret("a".repeat(32).getBytes(UTF_8));
  private static final Secret NEW = new Secret("b".repeat(32).getBytes(UTF_8));

  private final Tokens tokens = new Tokens(OLD);

  @Test
  void aServerThatCannotWriteRetiresTheSecretAndStartsAgain(@TempDir Path dir) throws IOException {
    try (var folder = DataFolder.lock(dir)) {
      folder.claim(S1, Secrets.of(OLD));
      Files.createDirectory(dir.resolve("owner.new")); // No new version can be written now.
      var written = new CompletableFuture<Void>();
      var rotation =
          new SecretRotation(
              tokens,
              links -> {},
              secret -> {
                try {
                  folder.assign(S1, secret);
                } finally {
                  written.complete(null);
                }
              });

      rotation.use(Secrets.of(NEW));

      assertThat(tokens.secrets()).isEqualTo(Secrets.of(NEW));
      written.join();
      assertThatCode(() -> folder.claim(S1, Secrets.of(NEW))).doesNotThrowAnyException();
    }
  }

  @Test
  void aFailedSyncOfTheOwnerFileStopsTheServer(@TempDir Path dir) {
    var stops = new ArrayList<String>();
    FileSync.Call failing =
        (file, withMetadata) -> {
          throw new IOException("Input/output error");
        };
    try (var folder = DataFolder.lock(dir, new FileSync(failing, stops::add))) {
      assertThatCode(() -> folder.assign(S1, NEW)).hasMessageContaining("Input/output error");
    }

    assertThat(stops).singleElement().asString().contains("owner");
  }

  @Test
  @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStalledDiskHoldsUpNoStep() {
    var disk = new CompletableFuture<Void>();
    var rotation = new SecretRotation(tokens, links -> {}, secret -> disk.join());

    rotation.use(Secrets.of(NEW, OLD));
    rotation.use(Secrets.of(NEW));

    assertThat(tokens.secrets()).isEqualTo(Secrets.of(NEW));
    disk.complete(null);
  }

  /** A file that is being overwritten in place is just as empty. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecretIsRetiredThoughTheMainFileCannotBeUsed(boolean missesStepTwo, @TempDir Path dir)
      throws IOException {
    var file = new SecretFile();
    file.path = Files.write(dir.resolve("secret"), OLD.bytes());
    Path next = Files.write(dir.resolve("secret.next"), NEW.bytes());
    file.readAll();
    Path previous = Files.copy(file.path, dir.resolve("secret.previous"));
    Files.move(next, file.path, REPLACE_EXISTING);
    if (!missesStepTwo) {
      file.readUsable();
    }

    Files.writeString(file.path, "");
    assertThat(file.readUsable().all()).containsExactlyInAnyOrder(OLD, NEW);
    Files.delete(previous);

    assertThat(file.readUsable()).isEqualTo(Secrets.of(NEW));
  }

  @Test
  void anUnusableFileBesideTheSecretIsLeftOut(@TempDir Path dir) throws IOException {
    var file = new SecretFile();
    file.path = Files.write(dir.resolve("secret"), NEW.bytes());
    Files.writeString(dir.resolve("secret.next"), "");

    assertThat(file.readUsable()).isEqualTo(Secrets.of(NEW));
  }
}
