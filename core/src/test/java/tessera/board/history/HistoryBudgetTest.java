package tessera.board.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import tessera.api.ServerHeap;

final class HistoryBudgetTest {
  @Test
  @SuppressWarnings("NullAway") // The budget uses a board's history only as a key.
  void aLargeHeapDoesNotLetReadersOfHistoryCrowdOutEdits() {
    var budget = new HistoryBudget(new ServerHeap(64L << 30));
    var started = new ArrayList<Integer>();

    for (int i = 0; i < 1_000; i++) {
      int read = i;
      budget.add(null, () -> started.add(read));
    }

    assertThat(started).hasSizeBetween(2, 8);
  }
}
