package example.stock;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.random.RandomGenerator;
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
}
