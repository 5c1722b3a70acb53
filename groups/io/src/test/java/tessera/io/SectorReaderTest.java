package tessera.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class SectorReaderTest {
  @Test
  void onlyTheUnreadableSectorIsLost() throws IOException {
    int bad = 100 * SECTOR_BYTES;
    SectorReader.Source device =
        (target, position) -> {
          int length = target.remaining();
          if (position < bad + SECTOR_BYTES && position + length > bad) {
            throw new IOException("Input/output error");
          }
          while (target.hasRemaining()) {
            target.put((byte) 1);
          }
          return length;
        };
    var unreadable = new ArrayList<Integer>();

    byte[] bytes = SectorReader.read(device, 7, 1 << 20, unreadable::add);

    byte[] expected = new byte[1 << 20];
    Arrays.fill(expected, (byte) 1);
    Arrays.fill(expected, bad - 7, bad - 7 + SECTOR_BYTES, (byte) 0);
    assertThat(bytes).isEqualTo(expected);
    assertThat(unreadable).containsExactly(bad);
  }

  @Test
  void aClosedFileIsNotTakenForABadOne() {
    SectorReader.Source closed =
        (target, position) -> {
          throw new ClosedChannelException();
        };

    assertThatThrownBy(() -> SectorReader.read(closed, 0, 10, unused -> {}))
        .isInstanceOf(ClosedChannelException.class);
  }
}
