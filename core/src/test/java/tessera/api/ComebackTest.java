package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.BoardRefusals;

final class ComebackTest {
  @ParameterizedTest
  @EnumSource(Comeback.class)
  void aRewordedMessageDoesNotMakeABoardPassForPurged(Comeback comeback) {
    var out = new Encoder();
    AnswerCodec.write(
        new Answer.Invalid(Answer.Invalid.Reason.NO_SUCH_BOARD, "in other words", comeback), out);

    Answer received = AnswerCodec.read(new Decoder(out.toBytes()));

    assertThat(received).hasFieldOrPropertyWithValue("comeback", comeback);
    assertThat(BoardRefusals.saysPurged(received)).isEqualTo(comeback == Comeback.NONE);
  }
}
