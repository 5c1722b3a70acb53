package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;

class RelayTimesTest {
  private static final ServerId FIRST = new ServerId("s1");
  private static final ServerId SECOND = new ServerId("s2");
  private static final List<ServerId> BOTH = List.of(FIRST, SECOND);

  private final RelayTimes times = new RelayTimes();

  @Test
  void aRelayThatLimpsIsLeftForAWhile() {
    read(FIRST, 20, 500);

    assertThat(times.ordered(BOTH, SECONDS.toNanos(19))).containsExactly(SECOND, FIRST);
    assertThat(times.ordered(BOTH, SECONDS.toNanos(21))).isEqualTo(BOTH);
  }

  @Test
  void oneLateBoardIsNoReasonToLeaveIt() {
    read(FIRST, 20, 20);
    read(FIRST, 1, 1_500);

    assertThat(times.ordered(BOTH, 0)).isEqualTo(BOTH);
  }

  @Test
  void norIsASlownessThatTheOtherShares() {
    read(FIRST, 20, 500);
    read(SECOND, 20, 400);

    assertThat(times.ordered(BOTH, 0)).isEqualTo(BOTH);
  }

  private void read(ServerId relay, int count, long millis) {
    for (int i = 0; i < count; i++) {
      times.onRead(relay, MILLISECONDS.toNanos(millis), 0);
    }
  }
}
