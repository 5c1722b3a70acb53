package tessera.server.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;

final class InternalAnswersTest {
  @Test
  void anAnswerThatIsMeantForServersIsNoSuccess() {
    List<Answer> internal =
        List.of(
            Answer.Verdict.WAIT,
            Answer.Verdict.RELEASE,
            new Answer.Voted(1),
            new Answer.Batch(List.of()),
            new Answer.PackedEdits(0, 1, new byte[0]),
            new Answer.Lacking(1, Answer.Lacking.Why.MISSING));

    assertThat(internal).map(answer -> ResponseJson.status(answer).code()).containsOnly(504);
  }
}
