package tessera.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.backup.BackupException;

/** A backup must arrive where its path leads, or be refused before it begins. */
final class BackupDestinationTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linksAreFollowedAndKept(boolean isDangling) throws IOException {
    Path file = Files.createDirectory(dir.resolve("offsite")).resolve("backup");
    if (!isDangling) {
      Files.writeString(file, "old");
    }
    Path inner = Files.createSymbolicLink(dir.resolve("offsite/latest"), Path.of("backup"));
    Path outer = Files.createSymbolicLink(dir.resolve("link"), inner);

    BackupDestination destination = BackupDestination.of(outer);
    destination.publish(Files.writeString(destination.newDraft(), "new"));

    assertThat(file).hasContent("new");
    assertThat(inner).isSymbolicLink();
    assertThat(outer).isSymbolicLink();
  }

  @Test
  void aLinkIntoAMissingFolderIsRefused() throws IOException {
    assertRefused(
        Files.createSymbolicLink(dir.resolve("link"), Path.of("unmounted/backup")), "no folder");
  }

  @Test
  void aLoopOfLinksIsRefused() throws IOException {
    assertRefused(Files.createSymbolicLink(dir.resolve("link"), Path.of("link")), "loop");
  }

  @Test
  void aFolderIsRefusedAlsoBehindALink() throws IOException {
    assertRefused(dir, "is a folder");
    assertRefused(Files.createSymbolicLink(dir.resolve("link"), dir), "is a folder");
  }

  @Test
  void aPipeIsRefusedAlsoBehindALinkAndAsASource() throws Exception {
    Path pipe = dir.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertRefused(pipe, "not a regular file");
    assertRefused(Files.createSymbolicLink(dir.resolve("link"), pipe), "not a regular file");
    assertThatThrownBy(() -> BackupFile.open(pipe)).hasMessageContaining("not a regular file");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/dev/null", "/dev/stdout", "/dev/fd/2"})
  void aDeviceOrAnOpenFileIsRefused(String path) {
    assertRefused(Path.of(path), "give - for the standard output");
  }

  private static void assertRefused(Path path, String reason) {
    assertThatThrownBy(() -> BackupDestination.of(path))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining(reason);
  }
}
