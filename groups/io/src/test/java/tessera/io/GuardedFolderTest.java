package tessera.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program changes a folder in which an earlier process has left one file. */
final class GuardedFolderTest {
  @TempDir Path folder;
  private Path own;
  private GuardedFolder files;

  @BeforeEach
  void open() throws IOException {
    own = Files.writeString(folder.resolve("1.pack"), "own");
    files = new GuardedFolder(folder, name -> name.endsWith(".pack"));
  }

  @Test
  void aFileThatWasNeverReadIsPutBackBeforeItsGuardEnds() throws IOException {
    try (var unused = FileGuard.start("guard", files::putBack)) {
      Files.delete(own);
    }

    assertThat(own).hasContent("own");
  }

  @Test
  void theOwnerIsToldOnceOfAFileThatWasShortenedInPlace() throws IOException {
    var told = new ArrayList<String>();
    files.onShortened(told::add);
    files.change("1.pack", file -> file.truncate(2));
    assertThat(files.putBack()).isTrue();
    assertThat(told).isEmpty();

    Files.write(own, new byte[0]);

    assertThat(files.putBack()).isTrue();
    assertThat(files.putBack()).isTrue();
    assertThat(told).containsExactly("1.pack");
  }

  @Test
  void aReplacedFileIsPutBackAndEachStrangerIsKept() throws IOException {
    for (String stranger : new String[] {"", "first", "second"}) {
      Files.move(Files.writeString(folder.resolve("copy"), stranger), own, ATOMIC_MOVE);

      assertThat(files.putBack()).isTrue();
      assertThat(own).hasContent("own");
    }

    assertThat(folder.resolve("1.pack.displaced")).hasContent("first");
    assertThat(folder.resolve("1.pack.displaced-2")).hasContent("second");
  }

  @Test
  void aStrangerWithANewNameIsSetAside() throws IOException {
    Files.writeString(folder.resolve("2.pack"), "stranger");
    Files.writeString(folder.resolve("notes"), "of another kind");

    assertThat(files.putBack()).isTrue();

    assertThat(folder.toFile().list()).containsOnly("1.pack", "2.pack.displaced", "notes");
  }

  @Test
  void aChangeToADeletedFileGoesToTheWholeFile() throws IOException {
    Files.delete(own);

    files.change("1.pack", file -> file.write(UTF_8.encode("er"), 3));

    assertThat(own).hasContent("owner");
  }

  /** This path crosses from /proc, which has no room, as that of a mounted volume may. */
  @Test
  void theRoomThatCountsIsThatOfTheFoldersOwnFileSystem() throws IOException {
    Process inFolder = new ProcessBuilder("cat").directory(folder.toFile()).start();
    try {
      Path volume = Path.of("/proc/" + inFolder.pid() + "/cwd");
      assumeTrue(Files.isDirectory(volume), "there is no /proc");
      files = new GuardedFolder(volume, name -> name.endsWith(".pack"));
      Files.delete(own);

      assertThat(files.putBack()).isTrue();
      assertThat(own).hasContent("own");
    } finally {
      inFolder.destroy();
    }
  }

  @Test
  void aFailedReadIsAnError() throws IOException {
    Files.createDirectory(folder.resolve("2.pack"));
    files = new GuardedFolder(folder, name -> name.endsWith(".pack"));

    assertThatIOException().isThrownBy(() -> files.read("2.pack", 0, 1));
  }

  @Test
  void nothingIsWrittenWhereTheLogsFolderWas(@TempDir Path parent) throws IOException {
    Path data = parent.resolve("data");
    try (var unused = LockedFolder.take(data)) {
      Files.writeString(data.resolve("1.pack"), "own");
      files = new GuardedFolder(data, name -> name.endsWith(".pack"));
      Files.move(data, parent.resolve("moved"));
      Files.createDirectory(data);

      assertThat(files.putBack()).isFalse();
      assertThat(data).isEmptyDirectory();
    }
  }
}
