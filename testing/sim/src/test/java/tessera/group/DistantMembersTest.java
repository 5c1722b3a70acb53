package tessera.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.REPLICAS_REBUILT;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;

/** Tests members so far apart that a hash comparison takes longer than it is given at first. */
class DistantMembersTest extends GroupScenario {
  @Test
  void aWrongStateIsRebuiltThoughItsClientsNeverPause() {
    begin(THREE);
    separateBy(ofMillis(350));

    for (int i = 0; i < 400; i++) {
      if (i == 100) {
        board.on(F).replica().tamper();
      }
      fleet.planner("ines").via(F).withAttempts(1).submit(board);
      fleet.runFor(ofMillis(50));
    }

    assertThat(count(F, REPLICAS_REBUILT)).isOne();
  }

  /** The delay grows slowly, as behind a queue that fills, so that nobody is suspected. */
  private void separateBy(Duration oneWay) {
    List<ServerId> members = List.of(D, E, F);
    for (long millis = 50; millis <= oneWay.toMillis(); millis += 50) {
      for (ServerId from : members) {
        for (ServerId to : members) {
          if (!from.equals(to)) {
            network.delay(from, to, ofMillis(millis).toNanos());
          }
        }
      }
      fleet.runFor(ofMillis(500));
    }
  }
}
