package tessera.group;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.ServerId;

/** Shows how far the harm goes if another program destroys files that the server cannot save. */
final class DestroyedCopiesTest extends HistoryScenario {
  @Test
  void oneServerThatCrashesBeforeItHasRewrittenItsLogIsRefilledWithTheHistory() {
    beginWithALongHistory();

    emptyLogAndCrash(F);
    recover();

    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void ifMostDoSoTheirBoardStopsAndIsReported() {
    beginWithALongHistory();

    List.of(E, F).forEach(this::emptyLogAndCrash);

    assertStuck(D, E, F);
    assertThat(status().troubles()).singleElement().asString().contains(board.name());
  }

  @Test
  void oneThatLosesItsLogOnAFullDiskCostsNothingEither() {
    beginWithALongHistory();
    var disk = fleet.server(F).disk();
    disk.setFull(true);
    confirmManyVia(D, 5); // Their history is in no file of that server yet.
    fleet.crash(F);
    List.copyOf(disk.segments()).forEach(disk::lose);
    fleet.restart(F);
    fleet.runFor(ofMinutes(1));
    confirmVia(D);

    disk.setFull(false);
    recover();

    assertThat(status().lostHistory()).isEmpty();
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void aHistoryThatIsGoneEverywhereIsReportedAndTheBoardGoesOn() {
    beginWithALongHistory();
    fleet.crash(D, E, F);
    List.of(D, E, F).forEach(this::deleteHistoryFiles);
    fleet.restart(D, E, F);
    fleet.runFor(ofMinutes(2));

    confirmVia(D);

    assertThat(board.seq()).isEqualTo(EDITS + 1);
    assertThat(status().lostHistory()).isNotEmpty();
    assertThat(read(D, 0)).hasFieldOrPropertyWithValue("reason", Answer.Invalid.Reason.GONE);
    assertThat(read(D, EDITS)).isInstanceOf(Answer.Edits.class);
  }

  private void emptyLogAndCrash(ServerId server) {
    var disk = fleet.server(server).disk();
    disk.segments().forEach(segment -> disk.destroy(segment, 0));
    fleet.crash(server);
    fleet.restart(server);
  }
}
