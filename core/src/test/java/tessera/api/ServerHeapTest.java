package tessera.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerHeapTest {
  private static final long BYTES = 1L << 30;

  private final ServerHeap heap = new ServerHeap(BYTES, 4, new HashMap<>());

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 80, 100})
  void whatTheBoardsTakeAndAllOtherLimitsFitInTheHeap(int percentFull) {
    long taken = 0;
    for (HeapShare pool : new HeapShare[] {HeapShare.STATES, HeapShare.OUTCOMES}) {
      long bytes = heap.limitOf(pool) * percentFull / 100;
      heap.count(pool).add(bytes);
      taken += bytes;
    }

    long others =
        Stream.of(HeapShare.values())
            .filter(share -> share != HeapShare.STATES && share != HeapShare.OUTCOMES)
            .mapToLong(heap::limitOf)
            .sum();

    assertThat(taken + others).isLessThanOrEqualTo(BYTES);
  }

  @Test
  void clientsHaveTheirWholeSharesBesideFewBoardsAndAQuarterAtWorst() {
    ServerHeap.Count states = heap.count(HeapShare.STATES);

    states.add(BYTES / 4);
    assertThat(heap.limitOf(HeapShare.UNSENT)).isEqualTo(BYTES / 4);
    states.add(BYTES);
    assertThat(heap.limitOf(HeapShare.UNSENT)).isEqualTo(BYTES / 16);
  }

  @Test
  void aLaneSeesItsOwnPartExactlyAndAnothersWithinAStepAndNothingOnceThatIsGone() {
    ServerHeap.Count first = heap.count("key");
    ServerHeap.Count second = heap.count("key");

    for (int i = 1; i <= 1_000; i++) {
      first.add(1_000);
      assertThat(first.total()).isEqualTo(1_000L * i);
      assertThat(second.total()).isBetween(1_000L * i - (16 << 10), 1_000L * i);
    }
    first.add(-999_999);
    first.add(-1);

    assertThat(second.total()).isZero();
  }
}
