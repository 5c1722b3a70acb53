package tessera.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.CLOSED_PORTS;
import static tessera.sim.world.RarePath.VIEWS_PROPOSED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.sim.world.NetworkConditions;

/** Tests the reports that a datagram met a closed port, both true and false ones. */
final class ClosedPortTest extends GroupScenario {
  /** A quarter of the failure detector's shortest timeout. */
  private static final Duration NO_TIMEOUT = ofMillis(50);

  @Test
  void aKilledSequencerIsReplacedWithoutATimeout() {
    begin(FIVE);
    fleet.server(D).stayBooted(true);

    fleet.crash(D);

    assertThat(timeOf(() -> confirmVia(F))).isLessThan(NO_TIMEOUT);
    recover();
  }

  @Test
  void aServerThatIsKilledAgainIsFoundAsSoon() {
    begin(THREE);
    fleet.server(D).stayBooted(true);
    fleet.crash(D);
    confirmVia(E);
    fleet.server(D).start();
    fleet.runUntil(() -> board.hasSequencer(D));
    fleet.runFor(AGES);

    fleet.crash(D);

    assertThat(timeOf(() -> confirmVia(E))).isLessThan(NO_TIMEOUT);
    recover();
  }

  @Test
  void aFilterThatRejectsSomeDatagramsIsBelievedOnlyOnce() {
    begin(THREE);
    network.rejectInsteadOfDropping();
    network.setConditions(NetworkConditions.losing(0.05));
    fleet.runFor(ofSeconds(60));
    long believed = count(CLOSED_PORTS);
    long views = count(VIEWS_PROPOSED);

    fleet.runFor(ofSeconds(60));

    assertThat(count(CLOSED_PORTS)).isPositive().isEqualTo(believed);
    assertThat(count(VIEWS_PROPOSED)).isEqualTo(views);
    recover();
  }

  @Test
  void aFilterThatRejectsOneMembersDatagramsChangesNoView() {
    begin(THREE);
    network.rejectInsteadOfDropping();

    network.cutOneWay(E, D);
    fleet.runFor(AGES);

    assertThat(count(E, CLOSED_PORTS)).isOne();
    assertThat(fleet.server(E).metric("suspicions_total")).isOne();
    assertThat(count(VIEWS_PROPOSED)).isZero();
    confirmVia(F);
    recover();
  }

  @Test
  void aReportFromBeforeARestartIsIgnored() {
    begin(THREE);
    fleet.server(F).stayBooted(true);
    List.of(D, E).forEach(peer -> network.delay(F, peer, AGES.toNanos()));
    fleet.crash(F);
    fleet.runFor(ofSeconds(1));

    network.heal();
    fleet.server(F).start();
    fleet.runFor(AGES.multipliedBy(2));

    assertThat(count(CLOSED_PORTS)).isZero();
    assertThat(fleet.server(D).metric("suspicions_total")).isOne();
    recover();
  }
}
