package tessera.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.io.FileSync;
import tessera.server.audit.AuditLog.Cursor;

final class JournalFilesTest {
  private static final byte[] ENTRY = "{}".getBytes(UTF_8);
  private static final byte[] LINE = JournalLines.lineOf(ENTRY);
  private static final String JOURNAL = "0000000000000001.audit";
  private static final String RESERVE = "audit.reserve";

  private static final int UNIT_BYTES = 16 << 10;

  private @Nullable Path fileToTear;
  @TempDir Path folder;

  @Test
  void deletedFilesArePutBack() throws IOException {
    open().append(1, 0, LINE, true);
    JournalFiles files = open();
    Files.delete(folder.resolve(JOURNAL));
    Files.delete(folder.resolve(RESERVE));

    assertThat(files.putBack()).isTrue();

    assertThat(folder.resolve(RESERVE)).hasSize(JournalReserve.BYTES);
    assertThat(open().page(Cursor.START).entries()).containsExactly(ENTRY);
  }

  @Test
  void aJournalThatIsEmptiedInPlaceIsDamagedUntilAPeerHasSentAllOfIt() throws IOException {
    JournalFiles files = open();
    files.onShortened(() -> {});
    files.append(1, 0, LINE, true);
    files.append(1, LINE.length, LINE, true);

    Files.write(folder.resolve(JOURNAL), new byte[0]);
    assertThat(files.putBack()).isTrue();

    for (long offset : new long[] {0, LINE.length}) {
      assertThat(files.damage()).containsEntry(1L, offset);
      files.append(1, offset, LINE, false);
    }
    assertThat(files.damage()).isEmpty();
    assertThat(open().page(Cursor.START).entries()).containsExactly(ENTRY, ENTRY);
  }

  @Test
  void aJournalThatCouldNotBeReadAtTheStartComesBack() throws IOException {
    open().append(1, 0, LINE, true);
    makeUnreadable(JOURNAL);
    JournalFiles files = open();
    assertThat(files.lengths()).isEmpty();

    makeReadable(JOURNAL);

    assertThat(files.page(Cursor.START).entries()).containsExactly(ENTRY);
  }

  @Test
  void aReserveThatCouldNotBeReadIsNotOverwrittenAndComesBack() throws IOException {
    var sync = new FileSync(FileChannel::force, Assertions::fail);
    var copy = new UnitCopy(folder.resolve("copy"), UNIT_BYTES, sync);
    var reserve = new JournalReserve(folder.resolve(RESERVE), copy);
    reserve.allocate();
    reserve.add(new JournalReserve.Piece(1, 0, LINE), JournalReserve.BYTES);
    makeUnreadable(RESERVE);
    JournalFiles files = open();
    assertThat(files.lengths()).isEmpty();
    makeReadable(RESERVE);
    Files.createDirectory(folder.resolve("0000000000000002.audit")); // Writing it fails.

    assertThatIOException().isThrownBy(() -> files.append(2, 0, LINE, true));

    assertThat(files.checkAgain()).isTrue();
    assertThat(files.read(1, 0, LINE.length)).isEqualTo(LINE);
  }

  /** SECURITY.md lists this among what is not defended. */
  @Test
  void aChecksumDoesNotShowThatARecordWasForged() throws IOException {
    open().append(1, 0, LINE, true);
    byte[] other = "[]".getBytes(UTF_8);

    Files.write(folder.resolve(JOURNAL), JournalLines.lineOf(other));

    assertThat(open().page(Cursor.START).entries()).containsExactly(other);
  }

  @Test
  void aTornWriteOfSixteenKibibytesHarmsNoEarlierRecord() throws IOException {
    JournalFiles files = open(this::tearIfDue);
    files.append(1, 0, LINE, true);

    fileToTear = folder.resolve(JOURNAL);
    assertThatExceptionOfType(PowerLoss.class)
        .isThrownBy(() -> files.append(1, LINE.length, LINE, true));

    assertThat(open().page(Cursor.START).entries()).containsExactly(ENTRY);
  }

  @Test
  void norDoesOneOfTheReserve() throws IOException {
    JournalFiles files = open(this::tearIfDue);
    files.lengths();
    Files.createDirectory(folder.resolve(JOURNAL)); // Its writes fail, as on a full disk.
    files.append(1, 0, LINE, true);

    fileToTear = folder.resolve(RESERVE);
    assertThatExceptionOfType(PowerLoss.class)
        .isThrownBy(() -> files.append(1, LINE.length, LINE, true));

    Files.deleteIfExists(folder.resolve(JOURNAL));
    assertThat(open().page(Cursor.START).entries()).containsExactly(ENTRY);
  }

  @Test
  void norDoesTheMendingOfALineBetweenOthers() throws IOException {
    for (int i = 0; i < 3; i++) {
      open().append(1, (long) i * LINE.length, LINE, true);
    }
    byte[] damaged = Files.readAllBytes(folder.resolve(JOURNAL));
    damaged[LINE.length] ^= 1;
    Files.write(folder.resolve(JOURNAL), damaged);
    JournalFiles files = open(this::tearIfDue);
    files.lengths();

    fileToTear = folder.resolve(JOURNAL);
    assertThatExceptionOfType(PowerLoss.class)
        .isThrownBy(() -> files.append(1, LINE.length, LINE, false));

    JournalFiles restarted = open();
    restarted.append(1, LINE.length, LINE, false);
    assertThat(restarted.page(Cursor.START).entries()).containsExactly(ENTRY, ENTRY, ENTRY);
  }

  private static final class PowerLoss extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Cuts the power at the sync of that file, and destroys its first unit. */
  private void tearIfDue(FileChannel file, boolean withMetadata) throws IOException {
    if (fileToTear != null && file.size() == Files.size(fileToTear)) {
      file.write(ByteBuffer.allocate((int) Math.min(UNIT_BYTES, file.size())), 0);
      throw new PowerLoss();
    }
  }

  private JournalFiles open() {
    return open(FileChannel::force);
  }

  private JournalFiles open(FileSync.Call call) {
    var sync = new FileSync(call, Assertions::fail);
    return new JournalFiles(folder, folder.resolve(RESERVE), UNIT_BYTES, sync);
  }

  /** A link to itself cannot be opened. */
  private void makeUnreadable(String name) throws IOException {
    Files.move(folder.resolve(name), folder.resolve("hidden"));
    Files.createSymbolicLink(folder.resolve(name), Path.of(name));
  }

  private void makeReadable(String name) throws IOException {
    Files.delete(folder.resolve(name));
    Files.move(folder.resolve("hidden"), folder.resolve(name));
  }
}
