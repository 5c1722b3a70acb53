package tessera.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A decoder reads a number in one of three ways, by its length and by what follows it. */
final class EncodedNumberTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aNumberOfAnyLengthIsReadBackWhateverFollowsIt() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      long highest = 1L << bits;
      for (long value :
          new long[] {highest - 1, highest, highest | (random.nextLong() & (highest - 1))}) {
        for (int following = 0; following <= Long.BYTES; following++) {
          byte[] rest = new byte[following];
          random.nextBytes(rest);
          var in =
              new Decoder(new Encoder(following).number(value).raw(rest, 0, following).toBytes());

          assertThat(in.number()).isEqualTo(value);
          assertThat(in.rest()).isEqualTo(rest);
        }
      }
    }
  }

  @Test
  void aNumberThatIsCutShortIsMalformedEvenIfItsArrayGoesOn() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      byte[] whole = new Encoder().number(1L << bits).toBytes();
      var in = new Decoder(Arrays.copyOf(whole, 32), 0, whole.length - 1);

      assertThatThrownBy(in::number).isInstanceOf(MalformedException.class);
    }
  }
}
