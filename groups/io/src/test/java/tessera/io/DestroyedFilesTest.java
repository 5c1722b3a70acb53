package tessera.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.runtime.Disk;

/** Another program changes the files of an open log. Each has two writes, with a 1 and a 2. */
final class DestroyedFilesTest {
  private static final int SECTOR = Disk.SECTOR_BYTES;
  private static final int SIZE = 4 * SECTOR;

  private final List<Long> losses = new ArrayList<>();
  private Path folder;
  private Path segment;
  private SegmentFiles files;
  private byte[] afterFirstWrite;

  @BeforeEach
  void open(@TempDir Path parent) throws IOException {
    folder = parent.resolve("data");
    segment = folder.resolve("000000000001.log");
    files = SegmentFiles.open(folder);
    files.create(1, SIZE, new byte[0], false);
    assertThat(write(1)).isTrue();
    afterFirstWrite = Files.readAllBytes(segment);
    assertThat(write(2)).isTrue();
  }

  @AfterEach
  void close() throws IOException {
    files.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, SECTOR})
  void theNextWriteNoticesThatItsFileWasShortened(int size) throws IOException {
    try (var channel = FileChannel.open(segment, WRITE)) {
      channel.truncate(size);
    }

    assertThat(write(3)).isFalse();

    assertMendedTo(size == 0 ? 0 : 1, 0, 3);
    assertThat(losses).containsExactly(1L);
  }

  @Test
  void theNextWriteNoticesAnOldCopyOfTheSameSize() throws IOException {
    Files.write(segment, afterFirstWrite);

    assertThat(write(3)).isFalse();

    assertMendedTo(1, 0, 3);
    assertThat(losses).containsExactly(1L);
  }

  @Test
  void anOldCopyOfAFileFromAnEarlierRunIsNoticedWithoutAWrite() throws IOException {
    files.close();
    files = SegmentFiles.open(folder);
    assertThat(files.areSound()).isTrue();

    Files.write(segment, afterFirstWrite);

    assertMendedTo(1, 0, 0);
    assertThat(losses).containsExactly(1L);
  }

  @Test
  void nothingOfAnotherLogIsKept() throws IOException {
    afterFirstWrite[0] = 9;
    Files.write(segment, afterFirstWrite);

    assertMendedTo(0, 0, 0);
    assertThat(losses).containsExactly(1L);
  }

  @Test
  void aFileThatWasReplacedIsPutBackAndTheOtherIsKept() throws IOException {
    Files.move(Files.write(folder.resolve("copy"), afterFirstWrite), segment, ATOMIC_MOVE);
    Files.write(folder.resolve("000000000000.log"), afterFirstWrite);

    assertMendedTo(1, 2, 0);
    assertThat(losses).isEmpty();
    assertThat(SegmentFiles.list(folder)).containsOnlyKeys(1L);
    assertThat(folder.resolve("000000000001.log.displaced")).hasBinaryContent(afterFirstWrite);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedFilesArePutBackAndLocked(boolean deletesFolder) throws IOException {
    for (String name :
        List.of("log.lock", "log.marks", "000000000001.log", "000000000001.segment")) {
      Files.delete(folder.resolve(name));
    }
    if (deletesFolder) {
      Files.delete(folder);
    }

    assertMendedTo(1, 2, 0);
    assertThat(losses).isEmpty();
    assertThat(folder.resolve("log.marks")).exists();
    assertThatThrownBy(() -> SegmentFiles.open(folder)).hasMessageContaining("in use");
  }

  @Test
  void aFolderThatIsPutBackKeepsItsPlaceAndItsCopyDoesNot(@TempDir Path copy) throws IOException {
    Path mark = Path.of("mark");
    FolderPlace place = FolderPlace.of(folder, mark);

    for (int deletions = 0; deletions < 2; deletions++) {
      for (Path path : contents()) {
        Files.delete(path);
      }
      Files.delete(folder);
      assertThat(files.mend(losses::add)).isTrue();
      assertThat(FolderPlace.of(folder, mark)).isEqualTo(place);
    }

    for (Path path : contents()) {
      Files.copy(path, copy.resolve(path.getFileName()));
    }
    assertThat(FolderPlace.of(copy, mark)).isNotEqualTo(place);
  }

  private List<Path> contents() throws IOException {
    try (var paths = Files.list(folder)) {
      return paths.toList();
    }
  }

  @Test
  void aLossIsToldBeforeTheWriteThatFollowsIt() throws Exception {
    files.close();
    BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
    var events = new ArrayList<String>();
    try (var disk = FileDisk.open(folder, completions::add, events::add)) {
      disk.onLoss(lost -> events.add("lost " + lost));
      Files.write(segment, new byte[0]);

      disk.write(1, 2 * SECTOR, new byte[] {3}, () -> events.add("synced"));

      while (!events.contains("synced")) {
        Runnable next = completions.poll(30, SECONDS);
        assertThat(next).as("a completion after %s", events).isNotNull();
        next.run();
      }
      assertThat(events).containsExactly("lost 1", "synced");
    }
  }

  private boolean write(int number) throws IOException {
    return files.write(1, (number - 1) * SECTOR, ByteBuffer.wrap(new byte[] {(byte) number}), null);
  }

  private void assertMendedTo(int... firstBytesOfSectors) throws IOException {
    assertThat(files.areSound()).isFalse();
    assertThat(files.mend(losses::add)).isTrue();
    assertThat(files.areSound()).isTrue();
    byte[] expected = new byte[SIZE];
    for (int i = 0; i < firstBytesOfSectors.length; i++) {
      expected[i * SECTOR] = (byte) firstBytesOfSectors[i];
    }
    assertThat(segment).hasBinaryContent(expected);
    assertThat(files.read(1, 0, SIZE)).isEqualTo(expected);
  }
}
