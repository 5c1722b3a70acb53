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
import tessera.group.GroupId;
import tessera.group.Roster;
import tessera.sim.check.Copy;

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
      var copy = new Copy(server, 1, new GroupId(1), new Roster(List.of(A, B, C)));
      disks.onOpened(copy);
      disks.onFlushed(copy);
    }

    assertThat(disks.allowsLosing(A)).isTrue();
    assertThat(disks.allowsLosing(B)).isFalse();
    assertThat(disks.allowsLosing(D)).isTrue();
  }

  private void flush(int life, ServerId... servers) {
    for (ServerId server : servers) {
      disks.onFlushed(new Copy(server, life, DIRECTORY, new Roster(FIVE)));
    }
  }
}
