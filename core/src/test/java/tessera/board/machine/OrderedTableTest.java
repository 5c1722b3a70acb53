package tessera.board.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OrderedTableTest {
  private int comparisons;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, Integer.MAX_VALUE})
  void behavesLikeALinkedSetHoweverManyHashesThereAre(int hashes) {
    var table = tableWith(key -> key % hashes * 0x9e3779b9);
    var model = new LinkedHashSet<Integer>();
    var random = new Random(hashes);
    for (int step = 0; step < 30_000; step++) {
      int key = random.nextInt(500);
      assertThat(table.get(key)).isEqualTo(model.contains(key) ? key : null);
      // The table fills up and runs empty by turns.
      if (random.nextInt(100) < (step / 3_000 % 2 == 0 ? 80 : 1)) {
        if (model.add(key)) {
          table.insert(key);
        }
      } else if (model.remove(key)) {
        table.delete(key);
      }
      assertThat(table.stream().toList()).isEqualTo(List.copyOf(model));
    }
  }

  @Test
  void keysThatAllCollideAreFoundWithoutAScan() {
    var table = tableWith(key -> 7);
    for (int key = 0; key < 10_000; key++) {
      table.insert(key);
    }
    comparisons = 0;

    assertThat(table.get(9_999)).isEqualTo(9_999);
    assertThat(comparisons).isLessThan(100);
  }

  private OrderedTable<Integer, Integer> tableWith(IntUnaryOperator hash) {
    return new OrderedTable<>() {
      @Override
      Integer keyOf(Integer value) {
        comparisons++;
        return value;
      }

      @Override
      int hashOf(Integer key) {
        return hash.applyAsInt(key);
      }
    };
  }
}
