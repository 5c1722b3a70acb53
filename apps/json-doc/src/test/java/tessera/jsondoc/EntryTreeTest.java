package tessera.jsondoc;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryTreeTest {
  @Test
  void aRunIsAListWhoseSumsIgnoreItsHistory() {
    var random = new Random(1);
    List<Entry> list = new ArrayList<>();
    EntryTree run = EntryTree.EMPTY;
    for (int i = 0; i < 3_000; i++) {
      Entry entry = Entry.element(Scalar.of(i));
      int index = random.nextInt(list.size() + 1);
      switch (index == list.size() ? 0 : random.nextInt(4)) {
        case 0, 1 -> {
          list.add(index, entry);
          run = run.insert(index, entry);
        }
        case 2 -> {
          list.set(index, entry);
          run = run.set(index, entry);
        }
        default -> {
          list.remove(index);
          run = run.remove(index);
        }
      }
      assertThat(Container.of(true, run).hash())
          .isEqualTo(Container.of(true, EntryTree.of(list)).hash());
    }
    List<Entry> inOrder = new ArrayList<>();
    run.forEach(inOrder::add);
    assertThat(inOrder).isEqualTo(list);
  }

  @Test
  void aQueueStaysShallow() {
    EntryTree run = EntryTree.EMPTY;
    for (int i = 0; i < 100_000; i++) {
      run = run.insert(run.count, Entry.element(Scalar.NULL));
      run = i % 3 == 0 ? run.remove(0) : run;
    }
    // No child has over three quarters of its parent's weight.
    assertThat((double) run.height()).isLessThan(Math.log(run.count) / Math.log(4 / 3.0));
  }

  @Test
  void theArithmeticHoldsAtItsEdges() {
    long[] edges = {0, 1, Hashes.BASE, 1L << 60, Hashes.PRIME - 2, Hashes.PRIME - 1};
    for (long a : edges) {
      for (long b : edges) {
        for (long c : edges) {
          BigInteger exact = big(a).multiply(big(b)).add(big(c)).mod(big(Hashes.PRIME));
          assertThat(Hashes.multiplyAdd(a, b, c)).isEqualTo(exact.longValueExact());
        }
      }
    }
  }

  private static BigInteger big(long number) {
    return BigInteger.valueOf(number);
  }
}
