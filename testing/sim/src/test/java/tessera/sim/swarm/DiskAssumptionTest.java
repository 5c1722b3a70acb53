package tessera.sim.swarm;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;
import static tessera.sim.fleet.SimulatedFleet.D;
import static tessera.sim.fleet.SimulatedFleet.E;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.base.ServerId;
import tessera.group.api.Configuration;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.sim.check.ReplicaId;

final class DiskAssumptionTest {
  private static final List<ServerId> FIVE = List.of(A, B, C, D, E);
  private static final GroupId DIRECTORY = new GroupId(0);

  private final DiskAssumption disks = new DiskAssumption(FIVE, group -> true);

  @Test
  void aMinorityOfDisksMayBeLostAndNoMore() {
    flush(1, A, B, C, D, E);

    assertThat(disks.allowsLosing(A)).isTrue();
    assertThat(disks.allowsAgeing(B)).isTrue();
    assertThat(disks.allowsLosing(C)).isFalse();
    assertThat(disks.allowsLosing(A)).as("the same one again").isTrue();
  }

  @Test
  void onlyOneDiskMayBeOld() {
    flush(1, A, B, C, D, E);

    assertThat(disks.allowsAgeing(A)).isTrue();
    assertThat(disks.allowsAgeing(B)).isFalse();
    assertThat(disks.allowsLosing(B)).isTrue();
  }

  @Test
  void damageCountsAsLossButDoesNotMakeAnOldDiskNew() {
    flush(1, A, B, C, D, E);

    assertThat(disks.allowsAgeing(A)).isTrue();
    assertThat(disks.allowsDamaging(A)).isTrue();
    assertThat(disks.allowsAgeing(B)).isFalse();
    assertThat(disks.allowsDamaging(B)).isTrue();
  }

  @Test
  void damageLeavesADiskOldOnlyInTheGroupsThatItHasNotRejoined() {
    flush(1, A, B, C, D, E);
    disks.onOpened(new ReplicaId(A, 1, new GroupId(1), new Roster(1, List.of(A, C, D), false)));
    assertThat(disks.allowsAgeing(A)).isTrue();
    flush(2, A);

    assertThat(disks.allowsDamaging(A)).isTrue();
    assertThat(disks.allowsAgeing(B)).isTrue();
  }

  @Test
  void aDiskCountsUntilALaterLifeHasBeenFlushed() {
    flush(1, A, B, C, D, E);
    assertThat(disks.allowsAgeing(A)).isTrue();

    flush(1, A);
    disks.onStarted(A, 2);
    assertThat(disks.allowsAgeing(B)).isFalse();

    flush(2, A);
    assertThat(disks.allowsAgeing(B)).isTrue();
  }

  @Test
  void aReplicaThatNeverTookPartCountsAsLost() {
    flush(1, A, B, C);

    assertThat(disks.allowsLosing(A)).isFalse();
    assertThat(disks.allowsLosing(D)).isTrue();
  }

  @Test
  void everyGroupOnTheDiskMustBearIt() {
    flush(1, A, B, C, D, E);
    for (ServerId server : List.of(A, B, C)) {
      var copy = new ReplicaId(server, 1, new GroupId(1), new Roster(List.of(A, B, C)));
      disks.onOpened(copy);
      disks.onFlushed(copy);
    }

    assertThat(disks.allowsLosing(A)).isTrue();
    assertThat(disks.allowsLosing(B)).isFalse();
    assertThat(disks.allowsLosing(D)).isTrue();
  }

  @Test
  void aFormerRosterCountsUntilAllItsServersRememberThatItIsOver() {
    flush(1, A, B, C, D, E);
    Roster four = install(new Roster(FIVE), new Roster(FIVE).without(E));
    Roster three = install(four, four.without(D));
    remember(three.epoch(), A, B, C);

    assertThat(disks.allowsLosing(D)).isTrue();
    assertThat(disks.allowsLosing(A)).as("half of the four").isFalse();

    disks.onStarted(D, 2);
    disks.onRemembers(new ReplicaId(D, 2, DIRECTORY, four), three.epoch());
    assertThat(disks.allowsLosing(A)).isTrue();
  }

  @Test
  void anIntendedRosterCounts() {
    flush(1, A, B, C, D, E);
    disks.onIntended(new ReplicaId(A, 1, DIRECTORY, new Roster(FIVE)), new Roster(FIVE).without(E));

    assertThat(disks.allowsLosing(A)).isTrue();
    assertThat(disks.allowsLosing(B)).isFalse();
  }

  @Test
  void anOldDiskCountsOnAServerThatHasLeft() {
    flush(1, A, B, C, D, E);
    remember(install(new Roster(FIVE), new Roster(FIVE).without(E)).epoch(), A, B, C, D, E);

    assertThat(disks.allowsAgeing(E)).isTrue();
    assertThat(disks.allowsAgeing(A)).isFalse();
    assertThat(disks.allowsLosing(A)).isTrue();
  }

  /** Seed 5028657. No view has brought in the forced roster yet. */
  @Test
  void aSoleSurvivorIsSoundButCannotOutvoteAWrongState() {
    flush(1, A, B, C, D, E);
    assertThat(disks.canOutvote(DIRECTORY)).isTrue();

    var forced = new Roster(7, List.of(A), true);
    disks.onBelieves(new ReplicaId(A, 1, DIRECTORY, new Roster(FIVE)), forced);
    remember(forced.epoch(), A, B, C, D, E);

    assertThat(disks.isSound(DIRECTORY)).isTrue();
    assertThat(disks.canOutvote(DIRECTORY)).isFalse();
  }

  private Roster install(Roster former, Roster next) {
    disks.onView(
        new ReplicaId(A, 1, DIRECTORY, former),
        1,
        new View(2, List.of(), new Configuration(former, next)));
    return next;
  }

  private void remember(long epoch, ServerId... servers) {
    for (ServerId server : servers) {
      disks.onRemembers(new ReplicaId(server, 1, DIRECTORY, new Roster(FIVE)), epoch);
    }
  }

  private void flush(int incarnation, ServerId... servers) {
    for (ServerId server : servers) {
      disks.onFlushed(new ReplicaId(server, incarnation, DIRECTORY, new Roster(FIVE)));
    }
  }
}
