package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static tessera.io.MappedBootMark.SHARED_MEMORY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MappedBootMarkTest {
  @TempDir private Path folder;

  @AfterEach
  void deleteMark() throws IOException {
    Files.deleteIfExists(MappedBootMark.pathOf(SHARED_MEMORY, folder));
  }

  @Test
  void theNextProcessFindsTheMarkOfItsFolderUnderAnyName(@TempDir Path other) throws IOException {
    try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
      assertThat(mark.writer()).isZero();
      mark.set(7, 41);
    }

    Path link = Files.createSymbolicLink(other.resolve("link"), folder);
    try (var mark = MappedBootMark.open(SHARED_MEMORY, link)) {
      assertThat(mark.writer()).isEqualTo(7);
      assertThat(mark.batch()).isEqualTo(41);
    }
  }

  @Test
  void aFolderHasAPlaceOfItsOwnThatOutlastsAReboot(@TempDir Path other) throws IOException {
    assertThat(placeAfterReboot(folder))
        .isEqualTo(placeAfterReboot(folder))
        .isNotEqualTo(placeAfterReboot(other));
  }

  private static long placeAfterReboot(Path folder) throws IOException {
    try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
      return mark.place();
    } finally {
      Files.delete(MappedBootMark.pathOf(SHARED_MEMORY, folder));
    }
  }

  @Test
  void aMarkHasOneUserAtATime() throws IOException {
    try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
      mark.set(7, 41);

      assertThatIOException().isThrownBy(() -> MappedBootMark.open(SHARED_MEMORY, folder));
    }
  }

  /** A file on a disk could be restored together with the log. */
  @Test
  void aLinkToAnotherFileSystemIsRefused() throws IOException {
    Path onDisk = Files.createFile(folder.resolve("mark"));
    Files.createSymbolicLink(MappedBootMark.pathOf(SHARED_MEMORY, folder), onDisk);

    assertThatIOException().isThrownBy(() -> MappedBootMark.open(SHARED_MEMORY, folder));
    assertThat(onDisk).isEmptyFile();
  }

  @Test
  void soIsAPlaceThatIsNoTmpfs() {
    assertThatIOException()
        .isThrownBy(() -> MappedBootMark.open(Path.of("/proc"), folder))
        .withMessageContaining("not a tmpfs");
  }
}
