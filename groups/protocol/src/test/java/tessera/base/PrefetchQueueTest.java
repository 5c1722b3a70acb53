package tessera.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PrefetchQueueTest {
  @Property(tries = 200)
  void handsOutItemsInOrderAndPrefetchesEachOnceBefore(
      @ForAll List<@IntRange(min = -40, max = 40) Integer> changes) {
    var prefetched = new ArrayList<Integer>();
    var queue =
        new PrefetchQueue<Integer>(
            Integer[]::new,
            (items, from, to) -> {
              prefetched.addAll(Arrays.asList(items).subList(from, to));
              return 0;
            });
    var model = new ArrayDeque<Integer>();
    int added = 0;

    for (int change : changes) {
      for (int i = 0; i < change; i++) {
        queue.add(added);
        model.add(added++);
      }
      for (int i = 0; i > change && !model.isEmpty(); i--) {
        int item = queue.remove();
        assertThat(item).isEqualTo(model.remove()).isEqualTo(prefetched.get(item));
      }
      assertThat(queue.size()).isEqualTo(model.size());
    }
  }

  @Example
  void removingSomeItemsKeepsTheOrderOfTheRest() {
    var queue = new PrefetchQueue<Integer>(Integer[]::new, (items, from, to) -> 0);
    for (int i = 0; i < 50; i++) {
      queue.add(i);
    }

    queue.removeIf(item -> item % 20 != 1);

    assertThat(List.of(queue.remove(), queue.remove(), queue.remove())).containsExactly(1, 21, 41);
    assertThat(queue.isEmpty()).isTrue();
  }
}
