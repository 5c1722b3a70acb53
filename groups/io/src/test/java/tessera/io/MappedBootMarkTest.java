package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static tessera.io.MappedBootMark.SHARED_MEMORY;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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

  /** It looks the same as a folder on a machine with this one's host name and id. */
  @Test
  void aCopyUnderTheSamePathHasAnotherPlace() throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    long original = placeAfterReboot(data);
    Files.move(data, folder.resolve("original"));

    assertThat(placeAfterReboot(Files.createDirectory(data))).isNotEqualTo(original);
  }

  private static long placeAfterReboot(Path folder) throws IOException {
    try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
      return mark.place();
    } finally {
      Files.delete(MappedBootMark.pathOf(SHARED_MEMORY, folder));
    }
  }

  @Test
  void aMarkThatWasRestoredFromACopyIsBlank() throws IOException {
    Path path = MappedBootMark.pathOf(SHARED_MEMORY, folder);
    byte[] copy;
    try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
      mark.set(7, 41);
      copy = Files.readAllBytes(path);
      mark.set(7, 42);
    }

    // The kernel's clock for files ticks only every few milliseconds.
    Object sealed = Files.getAttribute(path, "unix:ctime");
    do {
      Files.write(path, copy);
    } while (Files.getAttribute(path, "unix:ctime").equals(sealed));

    try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
      assertThat(mark.writer()).isZero();
      assertThat(mark.batch()).isZero();
    }
  }

  @Test
  void theMarkOfTheReleaseWithoutSealsOutlastsTheUpgrade() throws IOException {
    var released = ByteBuffer.allocate(16).order(ByteOrder.nativeOrder()).putLong(7).putLong(41);
    Files.write(MappedBootMark.pathOf(SHARED_MEMORY, folder), released.array());

    for (int start = 0; start < 2; start++) {
      try (var mark = MappedBootMark.open(SHARED_MEMORY, folder)) {
        assertThat(mark.writer()).isEqualTo(7);
        assertThat(mark.batch()).isEqualTo(41);
      }
    }
  }

  /** Otherwise a copy of its folder could be vouched for on any machine. */
  @Test
  void aDiskWhoseMarkCannotBeOpenedStillKnowsItsPlace() throws IOException {
    long place = placeAfterReboot(folder);
    Files.createDirectory(MappedBootMark.pathOf(SHARED_MEMORY, folder));

    try (var disk = FileDisk.open(folder, Runnable::run, line -> {})) {
      assertThat(disk.bootMark().place()).isEqualTo(place);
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
