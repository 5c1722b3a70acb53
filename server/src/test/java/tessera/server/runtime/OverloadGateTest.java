package tessera.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.admission.AdmissionQueue.OverloadedSubject;
import tessera.api.Answer;
import tessera.api.Reply;

final class OverloadGateTest {
  private static final Reply REFUSAL =
      new Reply(new Answer.Refused(Answer.Refused.Reason.OVERLOADED, "too many", 300), null);

  private final OverloadGate gate = new OverloadGate();
  private int turnedAway;

  private final OverloadedSubject greedy =
      new OverloadedSubject() {
        @Override
        public String name() {
          return "greedy";
        }

        @Override
        public int room() {
          return 1;
        }

        @Override
        public Reply refusal() {
          return REFUSAL;
        }

        @Override
        public void onTurnedAway(int edits) {
          turnedAway += edits;
        }
      };

  @Test
  void onlyTheExcessOfAnOverloadedSubjectIsRefusedAndItIsReported() {
    gate.renew(List.of(greedy));

    assertThat(gate.refusalFor("greedy")).isNull();
    assertThat(gate.refusalFor("greedy")).isEqualTo(REFUSAL);
    assertThat(gate.refusalFor("greedy")).isEqualTo(REFUSAL);
    assertThat(gate.refusalFor("ines")).isNull();

    gate.renew(List.of(greedy));
    assertThat(turnedAway).isEqualTo(2);
    assertThat(gate.refusalFor("greedy")).isNull();
  }

  @Test
  void everythingPassesOnceTheOverloadHasEnded() {
    gate.renew(List.of(greedy));
    gate.renew(List.of());

    assertThat(gate.refusalFor("greedy")).isNull();
    assertThat(gate.refusalFor("greedy")).isNull();
    assertThat(gate.isActive()).isFalse();
  }
}
