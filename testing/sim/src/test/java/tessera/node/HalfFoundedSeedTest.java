package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.node.Machines.NOWHERE;
import static tessera.node.Machines.name;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.directory.DirectoryApp;

/** Tests a seed that died in the founding, and so still stands ready to found the directory. */
final class HalfFoundedSeedTest {
  private static final List<Integer> SEEDS = List.of(1, 2, 3);

  private final Machines machines = new Machines();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itFoundsNoSecondClusterWithTwoWipedSeeds(boolean isRescuedFirst) {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 5, 6);
    machines.route((from, to) -> to == 3 && hasFirstView() ? NOWHERE : to);
    machines.get(1).init();
    machines.get(3).kill();
    machines.heal();
    machines.awaitReady(4, 5, 6);
    assertThat(machines.get(4).create("north", 4, 5, 6)).isInstanceOf(Answer.Created.class);
    machines.runSeconds(1);
    machines.get(1).kill();
    machines.get(2).kill();
    if (isRescuedFirst) {
      rescue();
    }

    machines.restart(3);
    machines.startEmpty(SEEDS, 1, 2);

    machines.get(3).init();

    SEEDS.forEach(
        seed -> assertThat(machines.get(seed).cluster()).isIn(0L, machines.get(4).cluster()));
    if (!isRescuedFirst) {
      rescue();
    }
    machines.awaitReady(1, 2, 3, 4, 5, 6);
    SEEDS.forEach(
        seed -> assertThat(machines.get(seed).read("north")).isInstanceOf(Answer.Found.class));
  }

  private boolean hasFirstView() {
    return machines.get(1).node.metrics().all().stream()
        .anyMatch(it -> it.name().equals("views_installed_total") && it.value().getAsLong() > 0);
  }

  private void rescue() {
    var loss = new Command.AcceptLoss(List.of(name(1), name(2), name(3)), DirectoryApp.NAME, true);
    assertThat(machines.get(4).ask(loss)).isInstanceOf(Report.Rescue.class);
  }
}
