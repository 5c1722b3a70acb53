package tessera.sim.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.sim.check.HandWrittenHistory.A;
import static tessera.sim.check.HandWrittenHistory.B;
import static tessera.sim.check.HandWrittenHistory.BOARD;
import static tessera.sim.check.HandWrittenHistory.INIT;
import static tessera.sim.check.HandWrittenHistory.booking;
import static tessera.sim.check.HandWrittenHistory.confirmed;
import static tessera.sim.check.HandWrittenHistory.copy;
import static tessera.sim.check.HandWrittenHistory.view;
import static tessera.sim.world.EventQueue.MILLIS;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.base.ServerId;
import tessera.group.api.Roster;

/**
 * Tests which late {@code unknown} answers are allowed on the minority side of a board on A to C.
 */
final class MinorityRefusesTest {
  private static final ServerId STRANGER = new ServerId("D");
  private static final Answer UNKNOWN = new Answer.Unknown("");

  private final ReferenceHistory reference = new ReferenceHistory();
  private final MinorityRefuses checker =
      new MinorityRefuses(reference, this::nanos, edit -> false);
  private long nanos;

  MinorityRefusesTest() {
    byte[] init = INIT.getBytes(StandardCharsets.UTF_8);
    var create = new Request.CreateBoard(BOARD, "berth-plan", 3, "", List.of(), init);
    reference.onSent(new Call(0, A, create, 0, 0));
    reference.onCreated(copy(A), BOARD);
    reference.onBelieves(copy(A), copy(A).roster());
  }

  @Test
  void aShortTimeoutExcusesAServerThatReachesAMajorityOfAFormerRoster() {
    shrinkToAAndCutItOff();

    assertThatCode(() -> answerAfter(B, 1, UNKNOWN)).doesNotThrowAnyException();
  }

  @Test
  void aFormerRosterDoesNotExcuseALongWait() {
    shrinkToAAndCutItOff();

    assertThatThrownBy(() -> answerAfter(B, 10, UNKNOWN)).isInstanceOf(Violation.class);
  }

  @Test
  void aFormerRosterDoesNotExcuseAConfirmation() {
    shrinkToAAndCutItOff();

    assertThatThrownBy(() -> answerAfter(B, 1, confirmed(1))).isInstanceOf(Violation.class);
  }

  @Test
  void aShortTimeoutDoesNotExcuseAServerThatReachesOnlyAMinorityOfEveryRoster() {
    checker.onIsolated(List.of(A, B));

    assertThatThrownBy(() -> answerAfter(STRANGER, 1, UNKNOWN)).isInstanceOf(Violation.class);
  }

  @Test
  void aFormerRosterDoesNotExcuseAServerThatReachesOnlyAMinorityOfIt() {
    shrinkToAAndCutItOff();
    checker.onIsolated(List.of(A, B));

    assertThatThrownBy(() -> answerAfter(STRANGER, 1, UNKNOWN)).isInstanceOf(Violation.class);
  }

  private void shrinkToAAndCutItOff() {
    var alone = new Roster(1, List.of(A), false);
    reference.onBelieves(copy(A), alone);
    reference.onView(copy(A), 2, view(alone, 2, A));
    checker.onIsolated(List.of(A));
  }

  /** Sends an edit two seconds into the partition, and answers it as its timeout ends. */
  private void answerAfter(ServerId server, long timeoutMillis, Answer answer) {
    nanos += 2_000 * MILLIS;
    var call = new Call(1, server, booking(1, 0), nanos, timeoutMillis * MILLIS);
    checker.onSent(call);
    nanos += call.timeoutNanos();
    checker.onAnswered(call, answer);
  }

  private long nanos() {
    return nanos;
  }
}
