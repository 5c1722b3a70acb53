package tessera.group.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RingBufferTest {
  @Test
  void itBehavesLikeAListWhileItGrowsAndEmpties() {
    var random = new Random(1);
    var ring = new RingBuffer<Integer>(7) {};
    var list = new ArrayList<Integer>();
    long first = 7;
    for (int step = 0; step < 5_000; step++) {
      boolean isGrowing = step / 500 % 2 == 0;
      int choice = random.nextInt(isGrowing ? 7 : 4);
      if (list.isEmpty() || choice >= 3) {
        ring.addLast(step);
        list.add(step);
      } else if (choice == 0) {
        assertThat(ring.removeFirst()).isEqualTo(list.remove(0));
        first++;
      } else if (choice == 1 || !isGrowing) {
        assertThat(ring.removeLast()).isEqualTo(list.remove(list.size() - 1));
      } else {
        int index = random.nextInt(list.size());
        assertThat(ring.set(first + index, step)).isEqualTo(list.set(index, step));
      }

      assertThat(ring.first()).isEqualTo(first);
      assertThat(LongStream.rangeClosed(first, ring.last()).mapToObj(ring::get).toList())
          .isEqualTo(list);
    }
  }
}
