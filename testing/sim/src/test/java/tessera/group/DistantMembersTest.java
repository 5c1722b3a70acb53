package tessera.group;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;
import static tessera.sim.fleet.SimulatedFleet.F;
import static tessera.sim.world.RarePath.REPLICAS_REBUILT;
import static tessera.sim.world.RarePath.TAIL_ENTRIES_FETCHED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;

/** Tests members so far apart that a hash comparison takes longer than it is given at first. */
class DistantMembersTest extends GroupScenario {
  @Test
  void aDistantMemberThatTheMajorityNeedsStopsFetchingThoughItsMemoryIsSpent() {
    begin(THREE.withSmallSettings());
    for (int millis = 20; millis <= 240; millis += 20) {
      network.delay(E, D, ofMillis(millis).toNanos());
      fleet.runFor(ofMillis(200));
    }
    fleet.pause(E);
    sendSteadily(200);
    fleet.resume(E);
    fleet.crash(F);
    sendSteadily(1_000);
    long fetched = count(E, TAIL_ENTRIES_FETCHED);
    long seq = board.on(D).seq();

    sendSteadily(600);

    assertThat(board.on(D).seq()).isGreaterThan(seq);
    assertThat(count(E, TAIL_ENTRIES_FETCHED)).isEqualTo(fetched);
    recover();
  }

  private void sendSteadily(int edits) {
    for (int edit = 0; edit < edits; edit++) {
      attemptVia(edit % 2 == 0 ? D : E);
      fleet.runFor(ofMillis(5));
    }
  }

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
