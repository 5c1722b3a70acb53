package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.archive.ArchiveFolder;

class ArchiveFilesTest {
  @Test
  void aFileExistsFromItsCommitUntilTheArchiveItselfDeletesIt(@TempDir Path data)
      throws IOException {
    Path folder = data.resolve("archive");
    try (var files = open(folder)) {
      assertThat(files.list()).isEmpty();
      ArchiveFolder.NewFile whole = files.create("1-1.pack");
      whole.append(new byte[] {1, 2, 3}, 2);
      whole.commit();
      whole.abandon();
      files.create("1-1.pack").append(new byte[] {9}, 1);
    }

    try (var files = open(folder)) {
      assertThat(folder.toFile().list()).containsExactly("1-1.pack");
      Files.move(folder, data.resolve("bin"));
      assertThat(files.list()).containsExactly("1-1.pack");
      assertThat(files.read("1-1.pack", 1, 3)).containsExactly(2, 0, 0);
    }
    assertThat(folder.resolve("1-1.pack")).hasBinaryContent(new byte[] {1, 2});

    try (var files = open(folder)) {
      files.delete("1-1.pack");
      assertThat(files.list()).isEmpty();
    }
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFileThatIsEmptiedInPlaceIsReportedOnce(@TempDir Path folder) throws IOException {
    Path pack = Files.writeString(folder.resolve("1-1.pack"), "edits");
    ArchiveFiles files = open(folder);

    try (files) {
      Files.write(pack, new byte[0]);
    }

    assertThat(files.pollShortened()).isTrue();
    assertThat(files.pollShortened()).isFalse();
  }

  @Test
  void aFileThatIsDeletedWhileTheLogIsRecoveredIsPutBack(@TempDir Path folder) throws IOException {
    Path pack = Files.writeString(folder.resolve("1-1.pack"), "edits");
    var held = ArchiveFiles.hold(folder);

    Files.delete(pack);
    new ArchiveFiles(folder, held, 1, Runnable::run).close();

    assertThat(pack).hasContent("edits");
  }

  private static ArchiveFiles open(Path folder) {
    return new ArchiveFiles(folder, ArchiveFiles.hold(folder), 1, Runnable::run);
  }
}
