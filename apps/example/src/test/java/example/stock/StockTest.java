package example.stock;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tessera.kit.AppCheck;

class StockTest {
  private static final List<String> ITEMS = List.of("bolts", "nuts", "nuts", "anvils");

  @Test
  void keepsTheContractOfAnApp() {
    AppCheck.of(new StockApp(), "{\"bolts\": 5, \"nuts\": 5}", (random, state) -> anEdit(random))
        .run();
  }

  private static String anEdit(RandomGenerator random) {
    return Stream.generate(() -> ITEMS.get(random.nextInt(ITEMS.size())))
        .limit(random.nextInt(1, 3))
        .map(item -> "{\"item\": \"%s\", \"add\": %d}".formatted(item, random.nextInt(-5, 4)))
        .collect(joining(", ", "[", "]"));
  }

  /** Jackson's hash of a long name is the same for every order of its four-byte groups. */
  @Test
  void readsNamesThatCollideInAParsersTable() {
    String counts =
        IntStream.range(0, 1 << 16)
            .filter(bits -> Integer.bitCount(bits) == 8)
            .mapToObj(bits -> Integer.toBinaryString(bits | 1 << 16).replaceAll("[01]", "$0$0$0$0"))
            .map(name -> "\"prefixprefix" + name + "\":1")
            .collect(joining(",", "{", "}"));

    assertDoesNotThrow(() -> new StockApp().restore(counts.getBytes(UTF_8)));
  }
}
