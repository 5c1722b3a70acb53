package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.base.Encoder;

class BufferGrowthTest {
  @Test
  void aBufferOfOverAGibibyteStillGrowsInOneStep() {
    int length = (1 << 30) + 1;

    assertThat(Encoder.grownLength(length, length, 10, 16)).isGreaterThan(length + length / 2);
  }
}
