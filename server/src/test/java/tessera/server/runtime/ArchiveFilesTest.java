package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.archive.ArchiveFolder;

class ArchiveFilesTest {
  @Test
  void aFileExistsFromItsCommitUntilTheArchiveItselfDeletesIt(@TempDir Path data)
      throws IOException {
    var files = new ArchiveFiles(data.resolve("archive"), (own, disk) -> disk, Runnable::run);
    assertThat(files.list()).isEmpty();
    ArchiveFolder.NewFile whole = files.create("whole");
    whole.append(new byte[] {1, 2, 3}, 2);
    whole.commit();
    whole.abandon();
    files.create("whole").append(new byte[] {9}, 1);

    assertThat(files.list()).containsExactly("whole");
    assertThat(data.resolve("archive").toFile().list()).containsExactly("whole");
    assertThat(files.read("whole", 1, 3)).containsExactly(2, 0, 0);

    Files.delete(data.resolve("archive/whole"));
    Files.delete(data.resolve("archive"));
    files.putBackDeleted();
    assertThat(data.resolve("archive/whole")).hasBinaryContent(new byte[] {1, 2});

    files.delete("whole");
    files.putBackDeleted();
    assertThat(files.list()).isEmpty();
  }

  @Test
  void aLaneMayUseWhatTheOthersLeaveUntilTheyClaimTheirPart() {
    var disk = new ArchiveDisk(0.5, 2);
    LongBinaryOperator busy = disk.newAllowance();
    LongBinaryOperator quiet = disk.newAllowance();

    assertThat(busy.applyAsLong(450, 1_000)).isEqualTo(500);
    assertThat(quiet.applyAsLong(100, 1_000)).isEqualTo(250);
    assertThat(busy.applyAsLong(450, 1_000)).isEqualTo(400);
  }
}
