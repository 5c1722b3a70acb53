package tessera.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.auth.Secrets;

final class SecretFileTest {
  private final SecretFile file = new SecretFile();
  private Path next;

  @BeforeEach
  void write(@TempDir Path dir) throws IOException {
    file.path = Files.writeString(dir.resolve("secret"), "a".repeat(32));
    next = dir.resolve("secret.next");
  }

  @Test
  void aFileThatIsMissingOrHalfWrittenChangesNothing() throws IOException {
    List<Secrets> used = new ArrayList<>();
    var fileWatcher = new FileWatcher<>("secrets", file.readAll(), file::readAll, used::add);
    Path aside = next.resolveSibling("aside");

    Files.move(file.path, aside);
    fileWatcher.run();
    Files.move(aside, file.path);
    Files.writeString(next, "b".repeat(16));
    fileWatcher.run();
    assertThat(used).isEmpty();

    Files.writeString(next, "b".repeat(32));
    fileWatcher.run();
    fileWatcher.run();
    assertThat(used).containsExactly(Secrets.of(file.read(), SecretFile.read(next)));
  }

  @Test
  void aSecretThatAnotherUserPutBesideItIsNotTrusted() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can give a file away");
    Files.writeString(next, "b".repeat(32));
    Files.setOwner(
        next, next.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));

    assertThatThrownBy(file::readAll).hasMessageContaining("same owner");
  }
}
