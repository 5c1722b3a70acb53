package tessera.torture.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TornWriteTest {
  private static final int SEGMENT_BYTES = 16_384;

  @TempDir Path data;

  @Test
  void onlyTheLastWrittenSectorIsDamaged() throws IOException {
    var random = new Random(1);
    for (int i = 0; i < 20; i++) {
      byte[] full = segment("0.log", SEGMENT_BYTES);
      byte[] current = segment("1.log", 9_000);
      byte[] spare = segment("2.log", 0);

      TornWrite.damageLastSector(data, random);

      assertThat(data.resolve("0.log")).hasBinaryContent(full);
      assertThat(data.resolve("2.log")).hasBinaryContent(spare);
      byte[] damaged = Files.readAllBytes(data.resolve("1.log"));
      assertThat(Arrays.mismatch(current, damaged)).isBetween(8_192, 8_999);
    }
  }

  private byte[] segment(String name, int written) throws IOException {
    byte[] bytes = new byte[SEGMENT_BYTES + TornWrite.TRAILER_BYTES];
    Arrays.fill(bytes, SEGMENT_BYTES, bytes.length, (byte) 9);
    Arrays.fill(bytes, 0, written, (byte) 7);
    Files.write(data.resolve(name), bytes);
    return bytes;
  }
}
