package tessera.group.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tessera.group.api.GroupId;

/** Tests the limiter with groups that book again and again, as they do for a flapping joiner. */
class BurstLimiterTest {
  private static final int GROUPS = 6_000;
  private static final int PER_BURST = 128;
  private static final long ONE_SLOT_EACH_NANOS =
      MILLISECONDS.toNanos(200 * (GROUPS / PER_BURST + 2));

  @Test
  void theWaitDoesNotGrowWithTheNumberOfFlapsAndTheBurstsStaySmall() {
    var limiter = BurstLimiter.ofViewChanges();
    for (int flap = 0; flap < 30; flap++) {
      long nowNanos = SECONDS.toNanos(3L * flap);
      Map<Long, Integer> bursts = new HashMap<>();
      for (int group = 0; group < GROUPS; group++) {
        bursts.merge(limiter.book(new GroupId(group), nowNanos), 1, Integer::sum);
      }

      assertThat(bursts.keySet()).allMatch(nanos -> nanos >= nowNanos);
      assertThat(bursts.keySet()).allMatch(nanos -> nanos <= nowNanos + ONE_SLOT_EACH_NANOS);
      assertThat(bursts.values()).allMatch(groups -> groups <= PER_BURST);
    }
  }
}
