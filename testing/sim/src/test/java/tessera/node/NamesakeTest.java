package tessera.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.sim.check.Violation;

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

  /** Each is out of reach in turn, and they never reach each other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoThatHaveDisplacedEachOtherRepeatedlyLeaveOneThatWorks(boolean isDirectoryDown) {
    machines.startEmpty(SEEDS, 1, 2, 3, 4, 6, 7);
    machines.get(1).init();
    machines.awaitReady(4, 6, 7);
    machines.get(4).create("north", 4, 6, 7);
    if (isDirectoryDown) {
      List.of(1, 2).forEach(seed -> machines.get(seed).kill());
    }
    long before = sessionsOf(3);
    machines.startNamesake(SEEDS, 5, 4);
    machines.cutOff(4);
    machines.await("the namesake has found the seed", () -> sessionsOf(3) > before);
    for (int turn = 0; turn < 10; turn++) {
      machines.cutOff(4 + turn % 2);
      machines.runSeconds(2);
    }
    assertThat(sessionsOf(3)).isGreaterThan(before + 1);

    machines.route(
        (from, to) -> Set.of(4, 5).containsAll(List.of(from, to)) ? Machines.NOWHERE : to);
    machines.runSeconds(20);
    long sessions = sessionsOf(3);
    machines.runSeconds(20);
    assertThat(sessionsOf(3)).isEqualTo(sessions);

    machines.restart(1, 2);
    machines.runSeconds(20);
    assertThat(List.of(machines.get(4), machines.get(5)))
        .filteredOn(machine -> machine.lastWords.isEmpty())
        .singleElement()
        .satisfies(one -> assertThat(one.read("north")).isInstanceOf(Answer.Found.class));
  }

  @Test
  @ExpectedToFail(
      value = "a process at the same address counts as its successor",
      withExceptions = Violation.class)
  void aPausedServerGoesOnOnceANamesakeAtItsAddressIsGone() {
    machines.startEmpty(SEEDS, 1, 2, 3, 4);
    machines.get(1).init();
    machines.awaitReady(4);
    Machines.Machine first = machines.get(4);
    machines.startEmpty(SEEDS, 4);
    machines.awaitReady(4);
    machines.get(4).kill();
    machines.runSeconds(30);

    machines.resume(first);
    machines.runSeconds(30);

    Violation.require(first.lastWords.isEmpty(), "a pause costs only time", "%s", first.lastWords);
  }

  private long sessionsOf(int number) {
    return machines.get(number).node.metrics().all().stream()
        .filter(metric -> metric.name().equals("sessions_total"))
        .findAny()
        .orElseThrow()
        .value()
        .getAsLong();
  }
}
