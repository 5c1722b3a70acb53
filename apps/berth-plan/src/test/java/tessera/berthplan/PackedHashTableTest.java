package tessera.berthplan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PackedHashTableTest {
  @Property(tries = 20)
  void aTableBehavesAsAMapWhileItGrowsAndShrinks(@ForAll long seed) {
    var random = new Random(seed);
    var table = new PackedHashTable();
    Map<Utf8Text, byte[]> model = new HashMap<>();

    for (int step = 0; step < 15_000; step++) {
      Utf8Text name = Utf8Text.of("n" + random.nextInt(700));
      int slot = table.find(name);
      byte[] old = model.get(name);
      assertThat(slot == Arena.NONE).isEqualTo(old == null);
      if (old != null) {
        assertThat(valueOf(table, slot, old.length)).isEqualTo(old);
      }
      if (step / 3_000 % 2 == 0) {
        byte[] value = new byte[random.nextInt(1 << random.nextInt(10))];
        random.nextBytes(value);
        if (old == null) {
          slot = table.add(name, value.length);
        } else {
          table.resize(slot, value.length);
          int kept = Math.min(old.length, value.length);
          assertThat(valueOf(table, slot, kept)).isEqualTo(Arrays.copyOf(old, kept));
        }
        System.arraycopy(value, 0, table.bytes(), table.valueAt(slot), value.length);
        model.put(name, value);
      } else if (model.remove(name) != null) {
        table.remove(slot);
      }
    }

    assertThat(Arrays.stream(table.slots()).mapToObj(table::nameOf))
        .containsExactlyInAnyOrderElementsOf(model.keySet());
  }

  @Example
  void valuesComeAndGoInOneArrayWhichShrinksOnceTheyHaveGone() {
    var table = new PackedHashTable();
    for (int i = 0; i < 100; i++) {
      table.add(Utf8Text.of("n" + (1_000 + i)), 100);
    }
    byte[] settled = replaceOldest(table, 1_000, 2_000);

    assertThat(replaceOldest(table, 2_000, 9_000)).isSameAs(settled);
    assertThat(settled.length).isLessThan(15_000);

    Arrays.stream(table.slots()).forEach(table::remove);
    assertThat(table.bytes().length).isLessThan(500);
  }

  private static byte[] replaceOldest(PackedHashTable table, int from, int to) {
    for (int i = from; i < to; i++) {
      table.remove(table.find(Utf8Text.of("n" + i)));
      table.add(Utf8Text.of("n" + (i + 100)), 100);
    }
    return table.bytes();
  }

  private static byte[] valueOf(PackedHashTable table, int slot, int length) {
    return Arrays.copyOfRange(table.bytes(), table.valueAt(slot), table.valueAt(slot) + length);
  }
}
