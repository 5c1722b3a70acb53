package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;

class ReplicaSamplerTest {
  private static final Duration PATIENCE = Duration.ofNanos(ReplicaSampler.PATIENCE_NANOS);

  private final ScriptedReplica replica =
      ScriptedReplica.ofUsersApp(new PaddedTallyApp(0), 4L << 30);

  @Test
  void aSampleIsTakenAsItsSeqGoesBy() {
    List<Answer> second = sampleAt(2);
    List<Answer> first = sampleAt(1);

    replica.applyEdits(3, "5");
    outwait();

    assertThat(first).extracting(ReplicaSamplerTest::describe).containsExactly("5 at 1");
    assertThat(second).extracting(ReplicaSamplerTest::describe).containsExactly("10 at 2");
    assertThat(replica.board.isObserved()).isFalse();
  }

  @Test
  void aSeqThatIsPastOrDoesNotComeGivesOnlyThePresentOne() {
    replica.applyEdits(2, "5");
    List<Answer> future = sampleAt(3);

    assertThat(sampleAt(1)).containsExactly(new Answer.Reached(2));
    assertThat(sampleAt(2)).extracting(ReplicaSamplerTest::describe).containsExactly("10 at 2");
    assertThat(future).isEmpty();
    outwait();
    assertThat(future).containsExactly(new Answer.Reached(2));
  }

  @Test
  void samplesThatWaitAreBoundedAndAllAreAnsweredWhenTheReplicaIsClosed() {
    var answers = new ArrayList<Answer>();
    for (int i = 0; i <= ReplicaSampler.MAX_WAITING; i++) {
      replica.board.sample(OptionalLong.of(9), answers::add);
    }
    assertThat(answers).singleElement().isInstanceOf(Answer.Refused.class);

    replica.board.close();
    outwait();

    assertThat(answers)
        .hasSize(ReplicaSampler.MAX_WAITING + 1)
        .hasOnlyElementsOfType(Answer.Refused.class);
  }

  private void outwait() {
    replica.pass(PATIENCE);
    replica.settle();
  }

  private List<Answer> sampleAt(long seq) {
    var answers = new ArrayList<Answer>();
    replica.board.sample(OptionalLong.of(seq), answers::add);
    return answers;
  }

  private static String describe(Answer answer) {
    Event.Snapshot state = ((Answer.Found) answer).snapshot();
    return new String(state.stateJson(), UTF_8) + " at " + state.seq();
  }
}
