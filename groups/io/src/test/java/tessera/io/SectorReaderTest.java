package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.testing.BrokenPromise;

final class SectorReaderTest {
  private static final int SIZE = 4 << 20;
  private static final int BAD = 100 * SECTOR_BYTES;

  private final FailingDevice device = new FailingDevice();
  private final SectorReader reader = readerOf(device.reading(SectorReaderTest::readOnes));

  @ParameterizedTest
  @ValueSource(ints = {SECTOR_BYTES, 64 << 10, 2 << 20})
  void onlyTheUnreadableSectorIsLost(int folioBytes) throws IOException {
    device.folioBytes = folioBytes;
    device.fail(BAD, BAD + SECTOR_BYTES);

    byte[] bytes = reader.read(7, 1 << 20);

    byte[] expected = new byte[1 << 20];
    Arrays.fill(expected, (byte) 1);
    Arrays.fill(expected, BAD - 7, BAD - 7 + SECTOR_BYTES, (byte) 0);
    assertThat(bytes).isEqualTo(expected);
    assertThat(reader.badSectors()).containsExactly(BAD);
  }

  @Test
  void aSectorThatFailsForSecondsIsWaitedFor() throws IOException {
    device.failFor(9_000, BAD, BAD + SECTOR_BYTES);

    assertThat(reader.read(BAD - 7, 20)).containsOnly(1);
    assertThat(reader.badSectors()).isEmpty();
  }

  @Test
  void aLargeAreaThatFailsForAMinuteIsWaitedFor() throws IOException {
    device.failFor(60_000, BAD, SIZE);

    assertThat(reader.read(BAD, 20)).containsOnly(1);
    assertThat(reader.badSectors()).isEmpty();
  }

  @Test
  void storageThatKeepsFailingHasNoBadSectors() throws IOException {
    device.failAll();

    assertThatThrownBy(() -> reader.read(7, 20)).isInstanceOf(UnreadableFileException.class);

    device.recover();
    assertThat(reader.read(7, 20)).containsOnly(1);
    assertThat(reader.badSectors()).isEmpty();
  }

  @Test
  void norHasItIfThePageCacheHasNearlyAllOfTheFile() {
    device.isDown = true;
    device.fail(BAD, BAD + SECTOR_BYTES);

    assertThatThrownBy(() -> reader.read(BAD, 20)).isInstanceOf(UnreadableFileException.class);
    assertThat(reader.badSectors()).isEmpty();
  }

  @Test
  void aBadSectorThatHasRecoveredIsWaitedForLikeAnyOther() throws IOException {
    device.fail(BAD, BAD + SECTOR_BYTES);
    assertThat(reader.read(BAD, 20)).containsOnly(0);
    device.recover();
    assertThat(reader.read(BAD, 20)).containsOnly(1);

    device.failFor(1_000, 0, SIZE);

    assertThat(reader.read(BAD, 20)).containsOnly(1);
  }

  @Test
  void aClosedFileIsNotTakenForABadOne() {
    SectorReader.Source closed =
        (target, position) -> {
          throw new ClosedChannelException();
        };

    assertThatThrownBy(() -> readerOf(closed).read(0, 10))
        .isInstanceOf(ClosedChannelException.class);
  }

  @Test
  @ExpectedToFail(
      value = "without direct reads it looks like an outage of the device",
      withExceptions = BrokenPromise.class)
  void aLargeBadAreaIsGivenUpWithoutDirectReadsToo() {
    device.hasDirectReads = false;
    device.fail(BAD, BAD + (2L << 20));

    Throwable failure = catchThrowable(() -> reader.read(0, SIZE));

    BrokenPromise.require(
        !(failure instanceof UnreadableFileException),
        "a damaged log is opened",
        String.valueOf(failure));
    assertThat(reader.badSectors()).hasSize((2 << 20) / SECTOR_BYTES);
  }

  private static SectorReader readerOf(SectorReader.Source file) {
    return new SectorReader(Path.of("segment"), file, SIZE);
  }

  private static int readOnes(ByteBuffer target, long position) {
    int length = target.remaining();
    while (target.hasRemaining()) {
      target.put((byte) 1);
    }
    return length;
  }
}
