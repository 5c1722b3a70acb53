package tessera.log;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.log.LogFixture.bytes;
import static tessera.log.LogFixture.replay;

import java.util.List;
import org.junit.jupiter.api.Test;

final class IndexHorizonTest {
  private static final LogSettings LONG = LogSettings.small().withBudgetBytes(1 << 30);

  @Test
  void aStartOnALongLogIndexesWhatFitsItsHeapAndAllAfterEachCheckpoint() {
    var rig = new LogFixture(1, LONG);
    rig.group(2).append(1, bytes("never in a checkpoint"));
    for (int index = 1; index <= 20_001; index++) {
      rig.group(1).append(index, bytes("edit " + index));
      if (index % 100 == 0) {
        rig.group(1).checkpoint(index, bytes("state"), List.of());
        rig.sync();
      }
    }
    rig.settle();
    LogSettings smallHeap = LONG.forHeap(72_000);

    rig.restartWith(smallHeap);

    Ledger busy = rig.group(1);
    assertThat(busy.lastIndex() - busy.firstIndex()).isBetween(1_000L, 2_000L);
    assertThat(rig.read(busy, 19_001, 1)).containsExactly("edit 19001");
    assertThat(replay(busy)).containsExactly("[state]", "edit 20001");
    assertThat(replay(rig.group(2))).containsExactly("never in a checkpoint");
  }
}
