package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;

/** Tests a second server that is given the name of a running one by mistake. */
final class NamesakeTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);

  private final Machines machines = new Machines();

  @Test
  void aServerThatIsCutOffFromTheDirectoryKeepsItsNameIfItsNamesakeReachesIt() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4);
    machines.get(1).init();
    machines.awaitReady(4);
    machines.route(
        (from, to) -> Math.max(from, to) == 4 && Math.min(from, to) < 4 ? Machines.NOWHERE : to);

    machines.startNamesake(SEEDS, 5, 4);
    machines.runSeconds(10);
    machines.heal();
    machines.runSeconds(10);

    assertThat(machines.get(4).lastWords).isEmpty();
    assertThat(machines.get(5).lastWords).singleElement().asString().contains("s4 is running");
    assertThat(machines.get(4).create("north", 1, 2, 4)).isInstanceOf(Answer.Created.class);
  }
}
