package tessera.group;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.base.ServerId;
import tessera.log.FoundHistories;
import tessera.log.Log;
import tessera.sim.world.OfflineLog;

/** An area of the log is unreadable on all of a board's servers, and recovers later. */
final class RecoveredHistoryTest extends HistoryScenario {
  private static final List<ServerId> MEMBERS = List.of(D, E, F);

  @ParameterizedTest
  @CsvSource({
    "false, 0, 0.1", "false, 0, 0.5", "false, 0, 0.9", "false, 0.3, 0.6", "false, 0.5, 1",
    "true, 0, 0.1", "true, 0, 0.5", "true, 0, 0.9", "true, 0.3, 0.6", "true, 0.5, 1"
  })
  void theWholeHistoryComesBack(boolean hasOrdinaryLog, double from, double to) {
    begin(hasOrdinaryLog ? THREE.withSmallSettings().withOrdinaryLog() : THREE.withSmallSettings());
    makeHistory();
    MEMBERS.forEach(fleet::crash);
    MEMBERS.forEach(server -> fleet.server(server).disk().spoilContent(from, to));
    MEMBERS.forEach(fleet::restart);
    fleet.runFor(ofMinutes(1));
    attemptVia(D);
    fleet.runFor(ofMinutes(1));

    MEMBERS.forEach(fleet::crash);
    MEMBERS.forEach(server -> fleet.server(server).disk().recoverSectors());
    MEMBERS.forEach(fleet::restart);
    fleet.runFor(ofMinutes(1));

    assertThat(status().lostHistory()).isEmpty();
    assertThat(wholeCopies()).isEqualTo(3);
  }

  @Test
  void editsThatWereMadeMeanwhileStayAndNoSecondCopyIsLeft() {
    begin(THREE.withSmallSettings().withOrdinaryLog());
    makeHistory();
    MEMBERS.forEach(fleet::crash);
    MEMBERS.forEach(server -> fleet.server(server).disk().spoilContent(0.01, 0.5));
    MEMBERS.forEach(fleet::restart);
    makeHistory();
    fleet.runFor(ofMinutes(1));
    assertThat(status().lostHistory()).isNotEmpty();

    fleet.crash(F);
    fleet.server(F).disk().recoverSectors();
    fleet.restart(F);
    fleet.runFor(ofMinutes(5));

    assertThat(status().lostHistory()).isEmpty();
    assertThat(wholeCopies()).isEqualTo(3);
    Log log = OfflineLog.of(fleet.server(F));
    assertThat(new FoundHistories(log).all()).isEmpty();
  }
}
