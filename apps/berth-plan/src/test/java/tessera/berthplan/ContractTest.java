package tessera.berthplan;

import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import tessera.kit.AppCheck;

/** Checks the berth plan with the same test kit that users' apps are checked with. */
class ContractTest {
  @Test
  void keepsTheContractOfAnApp() {
    AppCheck.of(
            new BerthPlanApp(),
            "{\"berths\": [\"A\", \"B\"], \"cranes\": [\"A\", \"B\"]}",
            (random, state) ->
                ("[" + anOp(random) + (random.nextInt(4) == 0 ? "," + anOp(random) : "") + "]")
                    .replace('\'', '"'))
        .seeds(1, 300)
        .run();
  }

  private static String anOp(RandomGenerator random) {
    String id = "'id': 'c" + random.nextInt(5) + "'";
    int start = random.nextInt(12);
    String window = "'start': " + start + ", 'end': " + (start + random.nextInt(1, 4));
    String berth = "'berth': " + aName(random);
    String cranes = "'cranes': [" + (random.nextBoolean() ? aName(random) : "") + "]";
    String field = oneOf(random, window, berth, cranes, "'note': " + aName(random));
    return switch (random.nextInt(10)) {
      case 0, 1, 2, 3 ->
          "{'op': 'book', 'call': {%s, %s, %s, %s}}".formatted(id, berth, cranes, window);
      case 4, 5, 6 -> "{'op': 'amend', %s, 'set': {%s}}".formatted(id, field);
      case 7 -> "{'op': 'cancel', %s}".formatted(id);
      default ->
          "{'op': 'equip', '%s%s': [%s]}"
              .formatted(
                  oneOf(random, "add", "remove"), oneOf(random, "Berths", "Cranes"), aName(random));
    };
  }

  private static String aName(RandomGenerator random) {
    return oneOf(random, "'A'", "'B'", "'C'");
  }

  private static String oneOf(RandomGenerator random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
