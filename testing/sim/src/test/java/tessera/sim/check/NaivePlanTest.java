package tessera.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.addBerth;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;
import static tessera.sim.fleet.Ops.ifVersion;
import static tessera.sim.fleet.Ops.move;
import static tessera.sim.fleet.Ops.removeBerth;

import java.util.Set;
import org.junit.jupiter.api.Test;

final class NaivePlanTest {
  private final NaivePlan plan =
      NaivePlan.parse("{\"berths\":[\"B1\",\"B2\"],\"cranes\":[\"C1\"]}".getBytes(UTF_8))
          .apply(ops(book("a", "B1", 0, 10, "C1"), book("b", "B2", 0, 10)), 1)
          .plan();

  @Test
  void namesEveryObjection() {
    assertThat(objections(book("c", "B1", 9, 12))).containsExactly("overlap");
    assertThat(objections(book("c", "B9", 9, 12, "C1"))).containsExactly("overlap", "unequipped");
    assertThat(objections(book("c", "B1", 20, 20))).containsExactly("bad_window");
    assertThat(objections(book("a", "B1", 20, 30))).containsExactly("exists");
    assertThat(objections(cancel("c"))).containsExactly("missing");
    assertThat(objections(ifVersion(7, cancel("a")))).containsExactly("changed");
    assertThat(objections(addBerth("B1"))).containsExactly("exists");
    assertThat(objections(removeBerth("B1"))).containsExactly("unequipped");
  }

  @Test
  void judgesAnEditByItsResult() {
    assertThat(objections(book("c", "B1", 10, 12))).isEmpty();
    assertThat(objections(move("a", "B2", 0, 10), move("b", "B1", 0, 10))).isEmpty();
    assertThat(objections(move("a", "B1", 0, 5), ifVersion(1, cancel("a")))).isEmpty();
  }

  private Set<String> objections(String... ops) {
    return plan.apply(ops(ops), 2).objections();
  }

  private static byte[] ops(String... ops) {
    return ("[" + String.join(",", ops) + "]").getBytes(UTF_8);
  }
}
