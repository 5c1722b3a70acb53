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
    long[] edges = {0, 1, FormerHash.BASE, 1L << 60, FormerHash.PRIME - 2, FormerHash.PRIME - 1};
    for (long a : edges) {
      for (long b : edges) {
        for (long c : edges) {
          BigInteger exact = big(a).multiply(big(b)).add(big(c)).mod(big(FormerHash.PRIME));
          assertThat(FormerHash.multiplyAdd(a, b, c)).isEqualTo(exact.longValueExact());
        }
      }
    }
  }

  @Test
  void matricesAreMultipliedExactly() {
    BigInteger prime = BigInteger.TWO.pow(127).subtract(BigInteger.ONE);
    long[] edges = {0, 1, 2, -1, -2, -3, Long.MAX_VALUE, Long.MIN_VALUE, 1L << 62};
    var random = new Random(1);
    for (int run = 0; run < 100_000; run++) {
      var factors = new long[2][8];
      for (long[] matrix : factors) {
        for (int at = 0; at < 8; at++) {
          long half =
              random.nextInt(8) == 0 ? random.nextLong() : edges[random.nextInt(edges.length)];
          matrix[at] = at % 2 == 0 ? half & Long.MAX_VALUE : half;
        }
      }
      long[] product = Matrices.multiply(factors[0], factors[1]);
      int row = 2 * random.nextInt(2);
      int column = random.nextInt(2);
      BigInteger first = cell(factors[0], row).multiply(cell(factors[1], column));
      BigInteger second = cell(factors[0], row + 1).multiply(cell(factors[1], column + 2));
      assertThat(cell(product, row + column)).isEqualTo(first.add(second).mod(prime));
    }
  }

  private static BigInteger cell(long[] matrix, int index) {
    return big(matrix[2 * index])
        .shiftLeft(64)
        .add(new BigInteger(Long.toUnsignedString(matrix[2 * index + 1])));
  }

  private static BigInteger big(long number) {
    return BigInteger.valueOf(number);
  }
}
