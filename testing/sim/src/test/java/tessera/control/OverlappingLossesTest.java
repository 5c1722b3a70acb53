package tessera.control;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.fleet.SimulatedFleet.G;
import static tessera.sim.fleet.SimulatedFleet.H;
import static tessera.sim.fleet.SimulatedFleet.I;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.group.api.Group;
import tessera.sim.fleet.FleetLayout;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.Submission;

/** Tests one true {@code accept-loss} that is given through two servers at once. */
class OverlappingLossesTest extends TwoSidesScenario {
  private static final Command REBUILD =
      new Command.AcceptLoss(List.of(A, B, C), DirectoryApp.NAME, true);

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 300, 1_000})
  void onlyOneServerRebuildsTheDirectory(int gapMillis) {
    beginWithoutADirectory();

    Submission first = fleet.order(REBUILD, G, 1);
    fleet.runFor(Duration.ofMillis(gapMillis));
    Submission second = fleet.order(REBUILD, E, 1);
    fleet.runUntil(() -> first.isAnswered() && second.isAnswered());
    fleet.runFor(NOTICED);

    assertThat(Stream.of(first, second)).anyMatch(it -> it.lastAnswer() instanceof Report);
    assertThat(Stream.of(G, E).flatMap(id -> fleet.server(id).replica(DirectoryApp.GROUP).stream()))
        .extracting(replica -> replica.group().roster().decree())
        .doesNotContainNull()
        .satisfies(decrees -> assertThat(decrees.stream().distinct()).hasSize(1));
    assertThat(Stream.of(first, second).filter(it -> it.lastAnswer() instanceof Report)).hasSize(1);
    await(() -> fleet.directory().roster().size() == 3);
  }

  @Test
  void onlyOneServerRebuildsItIfOneCommandAlsoNamesAServerThatRuns() {
    beginWithoutADirectory();

    List<Submission> both =
        List.of(
            fleet.order(REBUILD, G, 1),
            fleet.order(
                new Command.AcceptLoss(List.of(A, B, C, D), DirectoryApp.NAME, true), E, 1));
    fleet.runUntil(() -> both.stream().allMatch(Submission::isAnswered));

    assertThat(both).filteredOn(it -> it.lastAnswer() instanceof Report).hasSize(1);
  }

  /** G was down while H joined, so only the others can tell it of H's command. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyOneServerRebuildsItIfOneDoesNotKnowTheOther(boolean isNewcomerFirst) {
    beginUnchecked(FleetLayout.of(7));
    fleet.runFor(NOTICED);
    fleet.crash(G);
    fleet.addServer();
    fleet.runFor(NOTICED);
    fleet.crash(A, B, C);
    fleet.restart(G);
    fleet.runFor(AGES);

    Submission first = fleet.order(REBUILD, isNewcomerFirst ? H : G, 1);
    fleet.runFor(Duration.ofMillis(1));
    Submission second = fleet.order(REBUILD, isNewcomerFirst ? G : H, 1);
    fleet.runUntil(() -> first.isAnswered() && second.isAnswered());

    assertThat(Stream.of(first, second).filter(it -> it.lastAnswer() instanceof Report)).hasSize(1);
  }

  @Test
  void aClaimThatHasFailedIsInNobodysWay() {
    beginWithoutADirectory();
    fleet.network().cut(E, G);
    fleet.runFor(NOTICED);
    for (ServerId via : List.of(E, G)) {
      assertTurnedDown(REBUILD, via, Answer.Invalid.Reason.NOT_POSSIBLE, "has not said");
    }

    order(REBUILD, F);
  }

  @Test
  void anotherServerRebuildsTheDirectoryIfTheFirstIsLostAtOnce() {
    beginWithoutADirectory();
    fleet.order(REBUILD, G, 1);
    fleet.runUntil(() -> fleet.server(G).replica(DirectoryApp.GROUP).isPresent());
    fleet.crash(G);
    fleet.runFor(NOTICED);

    order(new Command.AcceptLoss(List.of(A, B, C, G), DirectoryApp.NAME, true), E);
  }

  /** Each survivor is forced before it hears of the other, and their clocks differ. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void survivorsThatAreForcedAtOnceGoOnTogether(int count) {
    beginUnchecked(FleetLayout.of(9));
    SimulatedBoard north = fleet.createBoard("north", D, E, F, G, H, I);
    assertThat(add("before", D)).isInstanceOf(Answer.Confirmed.class);
    List<ServerId> survivors = List.of(D, E, F).subList(0, count);
    Stream.of(F, G, H, I).filter(id -> !survivors.contains(id)).forEach(fleet::crash);
    fleet.server(E).setClock(20);
    fleet.runFor(NOTICED);

    for (ServerId survivor : List.of(D, E)) {
      Group group = north.on(survivor).replica().group();
      fleet.server(survivor).inNextTurn(() -> group.acceptLoss(survivors, 0));
    }
    fleet.runFor(NOTICED);

    assertThat(add("after", D)).isInstanceOf(Answer.Confirmed.class);
    assertThat(stateVia(E)).contains("before", "after");
    survivors.forEach(id -> assertThat(fleet.server(id).metric("set_aside_lost_copies")).isZero());
  }

  private void beginWithoutADirectory() {
    beginUnchecked(FleetLayout.of(7));
    fleet.runFor(NOTICED);
    fleet.crash(A, B, C);
    fleet.runFor(NOTICED);
  }
}
