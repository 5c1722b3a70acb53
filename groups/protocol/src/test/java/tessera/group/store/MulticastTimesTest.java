package tessera.group.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.base.WaitTracer.NOT_YET;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.base.WaitTracer;

final class MulticastTimesTest {
  private static final ServerId PEER = new ServerId("peer");

  private long nanos;
  private final MulticastTimes times = new MulticastTimes(tracer());

  @Test
  void eachMessageKeepsTheTimeAtWhichItsOwnPositionPassedEachStep() {
    at(1, () -> times.onSent(7));
    at(2, () -> times.onSent(8));
    at(3, () -> times.onLogged(7, 70, PEER));
    at(4, () -> times.onLogged(8, 72, PEER));
    at(5, () -> times.onSynced(71));
    at(6, () -> times.onSafe(70, PEER));
    at(7, () -> times.onSynced(72));
    at(8, () -> times.onSafe(72, null));

    WaitTracer.Steps first = deliver();
    WaitTracer.Steps second = deliver();

    assertThat(stampsOf(first)).containsExactly(1L, 3L, 5L, 6L);
    assertThat(first.sequencer).isEqualTo(PEER);
    assertThat(first.lastMember).isEqualTo(PEER);
    assertThat(stampsOf(second)).containsExactly(2L, 4L, 7L, 8L);
    assertThat(second.lastMember).isNull();
    assertThat(times.isEmpty()).isTrue();
  }

  @Test
  void aMessageThatIsDeliveredBeforeItsSyncDoesNotHoldUpTheStampsOfTheNext() {
    at(1, () -> times.onSent(1));
    at(2, () -> times.onLogged(1, 10, PEER));
    at(3, () -> times.onSafe(10, PEER));
    assertThat(stampsOf(deliver())).containsExactly(1L, 2L, NOT_YET, 3L);

    at(4, () -> times.onSent(2));
    at(5, () -> times.onSynced(10));
    at(6, () -> times.onLogged(2, 11, PEER));
    at(7, () -> times.onSynced(11));

    assertThat(stampsOf(deliver())).containsExactly(4L, 6L, 7L, NOT_YET);
  }

  @Test
  void aNewViewMarksOnlyTheMessagesThatWerePending() {
    at(1, () -> times.onSent(1));
    times.onNewView();
    at(2, () -> times.onSent(2));
    at(3, () -> times.onLogged(1, 20, PEER));
    at(4, () -> times.onLogged(2, 21, PEER));

    assertThat(deliver().spansViews).isTrue();
    WaitTracer.Steps later = deliver();
    assertThat(later.spansViews).isFalse();
    assertThat(later.loggedNanos).isEqualTo(4);
  }

  private WaitTracer.Steps deliver() {
    return requireNonNull(times.removeFirst());
  }

  private WaitTracer tracer() {
    var tracer = new WaitTracer();
    tracer.setTime(() -> nanos);
    return tracer;
  }

  private void at(long time, Runnable step) {
    nanos = time;
    step.run();
  }

  private static List<Long> stampsOf(WaitTracer.Steps steps) {
    return List.of(steps.sentNanos, steps.loggedNanos, steps.syncedNanos, steps.safeNanos);
  }
}
